# Wrong values that arise inside the drivers (open)

An independent tester found the first four, which no document listed. The manual had called every batch safe, and now says that one needs a mode. It had the others already.
Each has an expected failure in `clients::failures::defects` or `django`, with the real driver. Each has [a recorded twin](../../decisions/clients/twin-programs.md#shorter-pairs).

| defect | why the server can't mend it |
| --- | --- |
| A serverless `batch` without a mode commits half | It is the driver's documented script, whose error tells the caller which statements stand |
| The serverless `compat` entry binds names by position | It drops the names first, and a program may bind `:name` by position |
| Python's `rowcount` adds up | The driver is given the right count |
| Python's `fetchmany` gives no rows | The driver is given the rows |
| Python's `connection.executescript` hides errors | The driver is given the error, and a cursor's script, which raises it, is sent in the same way |
| Python sends large integers as floats | A program may send that float |
| The serverless driver rounds large integers | The driver is given every digit |
| `turso-serverless` commits nothing after a network error | Its `commit()` sends no request |
| Django's block commits before its first query | It sends what a whole block and a later query send |

Tidewell's packages have none of them, but for the JavaScript driver's rounding.
