# A new third zone may not bind an awake database (open)

An independent reader found it on the simulator, while checking the promise's words "for 15 s". A database woke on two log nodes of zone a and one of b. Zone c's first node joined, and died a second later. A minute after that, with b silent, a commit was acknowledged by a alone. So it was if c lived, and the catalog stopped at that moment.

**Cause.** A segment gets its [anchor](commits-in-two-zones.md) only as it opens. An older one rolls over only if it could span more zones, which needs a working node in c, and the catalog.

**Not fixed.** Nothing was tried. The writer could require the anchor of its own accord as soon as zones bind, which needs neither. A roll-over to the same nodes would then record it.

**Tests.** In the scenes `zones`, `so_does_one_that_is_lost_at_once` and `so_does_one_that_is_named_just_before_the_catalog_stops` are expected to fail. `a_third_zone_binds_an_awake_database` is their control.
