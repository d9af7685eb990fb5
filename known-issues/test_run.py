"""Which endings of a script the runner accepts."""

import unittest

from run import Issue, judge

STEADY = Issue("steady", "a fault")
RACY = Issue("racy", "a fault", depends_on_timing=True)


class Endings(unittest.TestCase):
    def test_a_fault_is_expected(self) -> None:
        for issue in STEADY, RACY:
            self.assertTrue(judge(issue, 1, "starting\nFAULT: rows are gone\n")[0])

    def test_only_a_script_that_depends_on_timing_may_pass(self) -> None:
        self.assertFalse(judge(STEADY, 0, "OK: all there\n")[0])
        self.assertTrue(judge(RACY, 0, "OK: all there\n")[0])

    def test_no_script_may_break(self) -> None:
        for issue in STEADY, RACY:
            for status, output in (2, "BROKEN: no cluster\n"), (1, "ImportError: lab\n"), (0, ""), (-9, ""):
                self.assertFalse(judge(issue, status, output)[0])
