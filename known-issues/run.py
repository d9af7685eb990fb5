"""Runs the script of each open bug in issues.toml, and expects it to show its fault.

A script that breaks fails the run. So does one that passes, unless it depends on timing.
"""

import argparse
import subprocess
import sys
import time
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SECONDS_MAX = 900


@dataclass(frozen=True)
class Issue:
    name: str
    shows: str
    cases: Sequence[str] = ()
    depends_on_timing: bool = False


def judge(issue: Issue, status: int, output: str) -> tuple[bool, str]:
    """Whether the script ended as expected, and how. Python itself can exit with 1, so the last line must agree."""
    result = output.rstrip().rpartition("\n")[2]
    if status == 1 and result.startswith("FAULT: "):
        return True, f"fails as expected. {result}"
    if status == 0 and result.startswith("OK: "):
        if issue.depends_on_timing:
            return True, f"missed its fault this time. {result}"
        return False, f"PASSES. If the bug is fixed, replace its script with a test beside the code. {result}"
    return False, f"BROKE, with status {status}:\n{output}"


def run(issue: Issue, binary: Path) -> bool:
    began = time.monotonic()
    command = [sys.executable, "-B", f"{issue.name}.py", "--binary", str(binary), *issue.cases]
    with subprocess.Popen(
        command,
        cwd=HERE,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as script:
        try:
            output = script.communicate(timeout=SECONDS_MAX)[0]
        except subprocess.TimeoutExpired:
            script.terminate()  # It then ends its own cluster.
            output = script.communicate()[0]
    is_expected, verdict = judge(issue, script.returncode, output)
    print(f"{issue.name} ({time.monotonic() - began:.0f} s) {verdict}", flush=True)
    return is_expected


def main() -> int:
    issues = {
        name: Issue(name, **rest) for name, rest in tomllib.loads((HERE / "issues.toml").read_text()).items()
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="only these scripts")
    parser.add_argument("--binary", required=True, type=Path, help="the tidewell binary")
    parser.add_argument("--jobs", type=int, default=4, help="how many run at once (default: 4)")
    options = parser.parse_args()

    scripts = {path.stem for path in HERE.glob("*.py")} - {"run", "test_run"}
    if strays := (scripts ^ issues.keys()) | (set(options.names) - issues.keys()):
        parser.error(
            f"each of these needs both a script and a table in issues.toml: {', '.join(sorted(strays))}"
        )
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(
            pool.map(lambda name: run(issues[name], options.binary.resolve()), options.names or issues)
        )
    print(f"{sum(results)} of {len(results)} known issues are as listed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
