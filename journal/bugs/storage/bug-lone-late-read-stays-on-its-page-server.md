# A lone late read stayed on a slow page server

Found by runs of the scenes on further seeds, where a request now and then waited 3 or 4 s for a page server with a slow way to the store.

**Cause.** A compute left a page server only once reads of two of its databases were late there together, and only if another server had lately answered it four times.

**Fix.** One read is enough if it has waited twice as long, at least 600 ms, and the server has answered no read from the store meanwhile. One answer of another server is enough to compare with. While that took four, 2 of 40 seeds still waited over 1.5 s.

**Cost.** When the whole store turned slow, a database could move for nothing, which [a witness](bug-slow-store-moves-lone-reads.md) now prevents.

**Tests.** The scene `detours::a_lone_late_read_leaves_its_page_server`, which waited 6.1 s without the fix. The two older scenes of a slow page server keep within 1.5 s on 80 and 60 seeds.
