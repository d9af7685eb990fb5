# Fragments between pongs escaped the limits

Found by an independent test of teams and limits. 32 sockets with no token made the gateway hold 1 GB.

**Cause.** A message's size, charge and pace were kept only until the library returned something, and it returns each pong.

**Fix.** The channel counts the bytes of the unfinished message itself, and stops reading at what has been paid for. The charge
and the pace last until a data message ends. Counting all bytes on the connection across pongs would have taken an idle socket's
pings for a slow message.

**Cost.** None.

**Test.** `isolation::gateway_shares::pongs_between_fragments_do_not_hide_a_messages_size`.
