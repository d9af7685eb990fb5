# A conflict over protobuf lacked its code

An independent test of clients' records under faults found it. It looked like a wait for the lock that had timed out.

**Cause.** The protocol's error has no field for an extended code.

**Fix.** A third field carries it. Other decoders skip that, so a conflict's message names it too.

**Test.** `protobuf::tests::a_conflict_keeps_its_extended_code`, in the `hrana` crate.
