# A retired node that came back was listed as healthy

Found by an independent test of the operator's tools.

**How it showed.** It took no work, yet `nodes list` showed nothing amiss and `nodes undrain` said that it took work again. With four log nodes, the next drain then stopped every wake.

**Cause.** `healthy` left out retirement, and the command printed a fixed sentence.

**Fix.** A node on a retired disk isn't healthy. `nodes list` says why, and names draining nodes too. Lifting its drain gives 409.

**Cost.** None.

**Test.** `log_faults::missing_copies::a_node_that_is_retired_while_it_runs_is_not_healthy_until_it_starts_anew`.
