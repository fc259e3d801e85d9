# A failed migration was audited as `done`

- **Found by** a model tester of 0.4.0, with `failed_migration_is_audited_as_done`.
- **Symptom.** The request's only event said `done`.
- **Cause.** A request that only starts work defaulted to `done`, and the migration's end had no event.
- **Fix.** Such requests are `accepted`. From feature level 2 the entry that ends a migration adds `migrate_server`.
- **Cost.** A migration that a spec change or a takeover cancels has only that change's event.
- **Test.** `ServerHandoverTest.auditsTheResultOfEachMigration`.
