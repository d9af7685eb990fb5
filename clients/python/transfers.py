"""Four transfers, each in its client's usual kind of transaction and a plain retry loop. The argument names the client.
The first try of each pauses, so that the test can kill the gateway, and pauses again once it has failed."""

import sys

from connect import connect

transaction = connect(sys.argv[1])
for pause_after in (1, 1, 2, 2):
    for tries in range(1, 6):
        try:
            with transaction() as run:
                run("UPDATE accounts SET n = n - 10 WHERE id = 1")
                if tries == 1 and pause_after == 1:
                    input("pause\n")
                run("UPDATE accounts SET n = n + 10 WHERE id = 2")
                if tries == 1 and pause_after == 2:
                    input("pause\n")
            break
        except Exception:
            if tries == 5:
                raise
            if tries == 1:
                input("pause\n")
