# A shape's scans escaped every budget

An independent tester found it. One client scanned 4.8 million rows on a budget of one million, and the usage had none.

**Cause.** A gateway's meter counted only bytes.

**Fix.** Each job counts its CPU, and each shape the rows that it tests. `CountUsed` reports them once the cluster's version is 10. It is `CountSent` with more figures: the same code applies both, under the same number for each report, so a repeat still counts for nothing. An import counts no CPU, since it has no row to count it in.

**Cost.** Teams pay for CPU and rows that were free. Until the upgrade is final, those are dropped.

**Tests.** `gateway_work::a_shapes_scans_count_as_rows_and_cpu_and_spend_the_budget`.
