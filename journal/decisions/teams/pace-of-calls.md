# Pacing a team's management calls

**Problem.** One team's flood of calls queued at the catalog, and other teams' wakes waited behind it.

| option | verdict |
| --- | --- |
| A rate for each team | Any number is wrong for some catalog, and a team must be able to make 3,000 calls a second |
| A limit on calls under way | Most of a creation's time is the store's, and costs the catalog nothing |
| Fair lanes at the leader | Commands don't name their team, and reads don't pass through the lanes |
| **A window of commands, held for twice the catalog's time** | Built. The rate follows the catalog's pace |

One team asked for tokens on 3,000 connections, while another database was suspended and woken in a loop. Old and new ran alternately, on a busy machine.

| | the wake's median and worst, in ms | calls in 9 s |
| --- | --- | --- |
| no flood | 8 to 14, and 40 to 77 | |
| before | 195 and 271; 133 and 195 | 45,063; 45,142 |
| with the window | 25 and 78; 22 and 45 | 48,047; 47,823 |

**Limits.** The window is each gateway's own, so a flood through ten gateways queues ten times as much. It can't tell a busy catalog from a distant one: at 50 ms for each command, a team gets about 300 whole branches a second from a gateway.
The costs were counted from the code, and a list's is a guess.
