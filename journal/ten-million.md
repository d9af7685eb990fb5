# Ten million databases in one Raft group

## The question for real machines

How many creations and wakes does the catalog take over a real network, and does it still at ten million databases?

One machine has shown 1,000 branches a second for 15 s, with no slack, since every role shared its cores. The catalog alone took about 3,200 wakes a second on two cores a member.
Its disk can't hold ten million heads beside three catalogs, and its packets are nearly free. A fifth of the leader's CPU is system calls even there.

The smallest cluster that answers it has three members of eight cores, and enough of each other role that none of them is the limit at 3,000 cold wakes a second, which take about 25 cores.
