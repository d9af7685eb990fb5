# A lost zone at full count, a third time

## The questions for real machines

1. With 300 storage machines and 400,000 databases, does a zone's loss at the peak of a storm leave no database waiting over 5 s?
2. Do some 280 new log nodes join such a cluster cleanly?
3. Does that cluster make 1,000 branches a second for one team, with a p99 of 2 s to the first write?

[The last answer](count-again.md) to the first was 15 to 34 s, and its cure for the second was confirmed only for restarts. [The leader has been rebuilt](../decisions/catalog/a-leader-that-keeps-up.md) since, against a pretended fleet.
That fleet has no gateways' retries, no log nodes' polls and no network, and it shares its cores with the members. The third question needs the same machines for two more minutes.
