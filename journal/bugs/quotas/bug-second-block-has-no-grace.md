# A block just after a lift had no grace

An independent tester found it. It rolled open transactions back at once. The same tester saw `"monthly": [1, 2]` accepted, and a request that a budget cut off blame a fail-over.

**Cause.** The compute looks at its allowance twice a second, and missed the lift. Serde takes a list for a struct's fields.

**Fix.** A lift is noted as its row arrives. Lists are refused, and the message names every cause.

**Test.** `gateway::blocks::a_block_just_after_a_lift_has_its_own_grace` and `a_list_is_no_budget`.
