# Missed leaves cost more now and then (open)

`a_missed_leaf_costs_little_more_than_itself` allows 10,240 bytes a row. It counted 15,440 in one whole check of three, and 10,831 in one of 14 runs side by side.

**Cause.** It is not known. The count includes every read of the store, so a check of seals or a late fill of the tier would add to it. On 0.4.0 all of 14 such runs passed. The test's limit is unchanged.
