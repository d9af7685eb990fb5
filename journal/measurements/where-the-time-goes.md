# Where the time goes

## The questions for real machines

1. At full count, how far are a wake, a first page and a commit from the least time that the hardware allows, and what do the typical one and the slowest 1% wait for? No run at that count has had hot writers, or has measured what its machines did.
2. What gives first at two and four times the brief's wakes, and when a zone is lost at such a rate?
3. Do three storage machines that each carry their whole share of the brief keep the goals of `peak`, in all its phases? Do nine carry three times as much?

One machine can answer none of them, since its nodes share their cores, their disk and a network that costs nothing.
