# A compute that lost full packets kept its work

Found by an independent test of the log and the catalog.

**How it showed.** Its link dropped packets over 1,400 bytes. None of its databases committed for 45 s, and it stayed healthy.

**Cause.** Pings on the side connection are small. They got through, and ended the silence of the connection that carries the work.

**Fix.** While the work has heard nothing for a second, one side ping carries 10,000 bytes each way. On such a path the side connection then falls silent too, and the usual witness and verdict follow.

**Cost.** 10 KB each way, once a second, on a link that waits for a slow answer.

**Test.** `links::tests::a_link_that_passes_pings_and_loses_the_works_full_packets_is_cut`, in `tidewell-node`.

Ignoring the side pings' answers was the other option. They are what keeps a peer with a long queue from looking cut.
