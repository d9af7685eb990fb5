# A clustered search missed new subjects

An independent tester found it. It missed a tenth of the nearest rows on rare and new subjects.

**Cause.** One row in 50 became a stray. If more than that were near no centre, the line fell among chance matches, and such rows landed in arbitrary clusters.

**Fix.** A row joins a cluster only if its gap is five deviations below an unrelated centre's. Stored entries depend on their stored line, so a search reads every cluster of an index whose line is above that.

**Cost.** Such an index is as slow as one without clusters until it is created again. A new one may have more strays. WordNet's figures were not measured again.

**Test.** `sample::tests::no_row_is_in_a_cluster_by_chance`, in `tidewell-vector`.
