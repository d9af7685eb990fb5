# A recovery's options gave up late log nodes in the next one

An independent tester found it.

**It showed** when `--take-over-store` stayed among the members' options. At the next loss of the catalog's disks, log nodes that started ten seconds late were given up, with ten commits. `--rebuild-without` did the same to the nodes that it named, and did so at every restart of the members.

**Cause.** Each option was taken as the operator's word for the present start, and nothing showed that it had been used.

**Fix.** See [the decision](../../decisions/catalog/options-that-act-once.md).

**Tests.** The scenes in `left_options`.
