# The branch age metric was 0 during a cut

- **Found by** a model-run reading of the code.
- **Symptom.** `custody_peer_branch_max_age_seconds` fell to 0 when the peer of a split group stopped answering, as if the peer held every write.
- **Cause.** The status gives no branch age then, and the gauge took the missing value for 0.
- **Fix.** The gauge uses the age of the oldest write since the fork, which is an upper bound.
- **Limit.** After a restart of all replicas, that age is unknown too. The group then counts in `custody_rpo_breached_groups`, and in no age gauge.
- **Test.** `SampleGaugesTest`.
