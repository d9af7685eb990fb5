# A team's window grows while the catalog is quick

**Problem.** One team's 1,000 branches a second had a p99 of 6 to 12 s. A branch's life costs 16 of the team's window of 512, and holds that for twice a command's time. At 30 ms that allows 530 a second, however idle the catalog is.

| option | outcome |
| --- | --- |
| A larger fixed window | Not built. A flood would put eight times as much in front of other teams' calls on a slow catalog |
| A call counts for less while recent calls were quick | Chosen. It takes one to eight eighths of its cost, by the gateway's running mean over 200 ms. The mean starts slow, and lapses after a second |
| Fix that weight as the call arrives | My first version. A burst that came in a quick moment kept its light weight for all 5 s of its wait, so the weight is now set as its turn comes |

A flood slows the catalog, which shrinks the window again. By calculation, a catalog that carries 3,000 commands a second then answers in 130 ms where it took 85, and one that carries 20,000 in 50 ms.

**Audit entries share calls.** A gateway sends those that gather in one `Commands`, and waits 2 ms for more only while over four such calls are unanswered. Each call still runs only once the catalog has applied its entry.
I didn't add a command for many entries. It would save little in applying, and each reader of the backup would have to know it. So a restore, a rebuild and an erasure meet the same commands as before.

**Result.** In a test on a paused clock, calls that cost as much as 1,000 branches a second aren't held back at 30 ms, and are at 200 ms.
[On 300 storage machines](../../measurements/count-a-third-time.md#1000-branches-a-second-are-still-too-many) 400 a second had a p99 of 1.8 s, and **1,000 a second still fell behind**, because the leader's network was full. Neither change was measured by itself.
