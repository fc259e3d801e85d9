# A node deleted the only copy of a group that the catalog had forgotten

- **Found by** a model tester of 0.4.0, with `forgotten_group_loses_only_copy`.
- **Symptom.** The group was placed anew, and a returning node deleted its copy with unmirrored writes.
- **Cause.** Both histories began in term 1, so the old copy looked like an ancestor.
- **Fix.** A random first term, and gaps that are never dropped; see [the design](../catalog-rollback.md).
- **Cost.** A copy from before the last 8 restarts of its group is kept until an operator gives it up. So is a replaced copy of 0.4.0 whose group had never restarted.
- **Test.** `ForgottenHistoryTest`, `CatalogRollbackScenario`.
