# What the fixes cost

Each bug's file says what its own fix costs. Most of those costs were read from the code, and not measured. This is their sum on the commit path.

73f3dc6 and 33f5194 ran in turn, three times each, on an idle 32-core AMD EPYC machine. The figures are medians, with their ranges.

```sh
tidewell-load --tidewell target/release/tidewell versus --only tidewell --seconds 2 --cases update1,update256
```

| | 73f3dc6 | 33f5194 |
| --- | --- | --- |
| one client's commit, p50 in ms | 0.55 (0.51 to 0.58) | 0.53 (0.51 to 0.68) |
| 256 clients, commits a second | 31,900 (28,300 to 32,200) | 29,900 (27,400 to 33,100) |

The ranges overlap, so a loss of a tenth is neither shown nor excluded.

A cold wake and a first page have not been compared. The same runs tried both: the storm was given too few databases to start, and the line for the first page wasn't kept.
