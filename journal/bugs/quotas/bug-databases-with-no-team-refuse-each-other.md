# Databases with no team refused each other

An independent tester found it. Twenty slow pulls of one such database made another's pull wait 20 s and get 429.

**Cause.** `TeamId::of` took an `Option`, so about 30 callers each decided what a missing team meant. Most put all such databases in one share.

**Fix.** `TeamId::of` takes only a name. `Row::tenant` and `Grant::tenant` give the one answer, on gateways, computes and page servers. The wake queue is the exception: a database has only one wake at a time, so those with no team share a line there, and a page server adds their backlogs up when it is asked for room.

**Cost.** Such a database's exports were exempt from any share, and have a team's eight turns.

**Tests.** `gateway_work::unread_pulls_of_a_database_with_no_team_refuse_no_other`.
