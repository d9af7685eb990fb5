# Knex's socket died while idle behind nginx

An independent test of the real clients found it. After a minute without a query, every query failed.

**Cause.** nginx closes a silent socket, and Knex's driver never reconnects.

**Fix.** The gateway pings every 20 s.

**Cost.** A timer for each socket.

**Test.** `gateway::transactions::a_silent_socket_is_pinged`.
