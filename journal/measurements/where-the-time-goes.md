# Where the time goes

## The questions for real machines

[The last runs](where-the-time-went-in-0.4.0.md) missed every goal for hot writers and idle first pages once each storage machine carried its whole share of the brief.

1. With whole shares and no fault, is an idle first page's p99 within a second, and a hot commit's within 500 ms from a minute after the writers' start? What do the slowest wait for?
2. What happens to both when a zone is killed or paused? Three shares are the fewest that can lose a zone.
3. At full count, with footholds on, how far are a wake, a first page and a commit from the least time that the hardware allows? No run at that count has had footholds.

One machine can answer none of them, since its nodes share their cores, their disk and a network that costs nothing.
