# A large commit was sent many times

Found by an independent test of the log and the catalog.

**How it showed.** A 12 MB commit over 200 Mbit/s sent four times its three copies.

**Cause.** A late answer made the writer send the whole last record again, into a link that was still sending the first copy.

**Fix.** It sends `Probe`, which has no record, and sends the record again only on `Behind`, `Busy` or a broken link.

**Cost.** A lost append takes one more round trip.

**Test.** The scene `slow_logs::a_large_record_crosses_a_slow_link_once`.

One run of the first case still sent 2.7 times the copies. The machine's disk was full during it, so the log nodes probably refused the record. Later runs sent 1.0 times.
