# Quotas, usage and shared resources

- [A rebuild's blind pins filled another team's quota](bug-blind-pins-fill-another-teams-quota.md)
- [A blocked team filled the trash](bug-blocked-team-fills-the-trash.md)
- [A blocked team was shown as not blocked](bug-blocked-team-is-shown-as-not-blocked.md)
- [A few followers that caught up froze a gateway](bug-catching-up-freezes-a-gateway.md)
- [A compute's pools added up to more than its memory](bug-computes-pools-add-up-to-more-than-its-memory.md)
- [Databases with no team refused each other](bug-databases-with-no-team-refuse-each-other.md)
- [A drain gave a database's place in the `awake` quota away](bug-drain-gives-away-an-awake-slot.md)
- [Endless calls stopped a compute](bug-endless-calls-stop-a-compute.md)
- [An erased branch and its parent still filled the quota](bug-erased-branch-and-parent-still-fill-the-quota.md)
- [An erased database still filled the quota](bug-erased-database-still-fills-the-quota.md)
- [An erasure that met a suspend dropped that wake's usage](bug-erasure-beside-a-suspend-drops-usage.md)
- [Escaped text filled a compute's memory](bug-escaped-text-fills-a-computes-memory.md)
- [An outage of the catalog broke the admin's export](bug-export-breaks-in-a-catalog-outage.md)
- [Feeds and shapes waited for the room that they held](bug-feeds-wait-for-the-room-that-they-hold.md)
- [A first quota overlooked recent growth](bug-first-quota-overlooks-recent-growth.md)
- [Followers of a sleeping database kept the catalog busy](bug-followers-of-a-sleeping-database-flood-the-catalog.md)
- [Fragments between pongs escaped the limits](bug-fragments-between-pongs-escape-the-limits.md)
- [Idle sockets held memory that no team paid for](bug-idle-sockets-hold-memory-that-no-team-pays-for.md)
- [Followers that timed out filled a gateway](bug-impatient-followers-fill-a-gateway.md)
- [An invoice's lines didn't add up](bug-invoice-lines-miss-erased-bytes.md)
- [Kept streams held uncounted SQL](bug-kept-streams-hold-uncounted-sql.md)
- [A statement's keys, and gathering for an insert, filled a compute's memory](bug-keys-and-gathering-fill-a-computes-memory.md)
- [A large row took several times its share of a gateway](bug-large-row-passes-its-share.md)
- [Large values skipped the teams' turns](bug-large-values-skip-the-teams-turns.md)
- [A lowered quota didn't hold](bug-lowered-quota-does-not-hold.md)
- [Many calls in one expression escaped the time limit](bug-many-calls-escape-the-time-limit.md)
- [A request of many steps filled a node's memory](bug-many-steps-fill-a-nodes-memory.md)
- [A database that ran computes out of memory was never set aside](bug-memory-killer-blames-nobody.md)
- [A new transaction committed under a block](bug-new-transaction-commits-under-a-block.md)
- [One team took all of a compute's SQL memory](bug-one-team-takes-all-sql-memory.md)
- [One team could take all of a compute's places and kept streams](bug-one-team-takes-every-place-on-a-compute.md)
- [One team could take all of a compute's spill disk](bug-one-team-takes-the-spill-disk.md)
- [One team took the whole budget for requests](bug-one-team-takes-the-whole-request-budget.md)
- [A quota call aborted a transaction](bug-quota-call-aborts-a-transaction.md)
- [A quota that was set during a wake was missed](bug-quota-set-during-a-wake-is-missed.md)
- [Refused large commits filled the store](bug-refused-large-commits-fill-the-store.md)
- [Refused requests held up the owner's wake](bug-refused-requests-hold-up-anothers-wake.md)
- [A replayed transaction paid twice for its CPU](bug-replayed-transaction-pays-twice-for-its-cpu.md)
- [A rollback under a block kept the write lock](bug-rollback-under-a-block-keeps-the-lock.md)
- [A block just after a lift had no grace](bug-second-block-has-no-grace.md)
- [A shape's scans escaped every budget](bug-shapes-scan-for-free.md)
- [A short replay made a costly query free](bug-short-replay-makes-a-query-free.md)
- [A team's sleeping databases were followed only two at a time](bug-sleeping-screens-are-refused.md)
- [Slow schemas stalled other teams' transfers](bug-slow-schemas-stall-others-transfers.md)
- [Idle streams took four times the limit for sockets](bug-socket-streams-pass-their-limit.md)
- [Spending one team's budget stalled the catalog](bug-spending-a-budget-stalls-the-catalog.md)
- [Stored rows, and the rows of searches, escaped the meter](bug-stored-rows-escape-the-budget.md)
- [Translated requests filled the gateway](bug-translated-requests-fill-the-gateway.md)
- [An undelete was refused to a team with nothing](bug-undelete-is-refused-to-a-team-with-nothing.md)
- [Unread answers in plain JSON were charged to nobody](bug-unread-answers-are-not-charged.md)
- [Usage by database slowed every team's wakes](bug-usage-by-database-is-quadratic.md)
- [Usage counted a commit that was lost](bug-usage-counts-a-lost-commit.md)
- [A UTF-16 blob escaped the limit on NEAR](bug-utf16-blob-escapes-the-near-limit.md)
- [Waiting statements used up a compute's mappings](bug-waiting-statements-use-up-a-computes-mappings.md)
- [A team's quota was told to other teams](bug-wake-quota-is-told-to-other-teams.md)
- [WebSocket pings filled the gateway](bug-websocket-pings-fill-the-gateway.md)
- [A year's usage held only 92 days](bug-years-usage-holds-a-quarter.md)
