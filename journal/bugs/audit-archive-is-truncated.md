# The documented archive of the audit trail held only 100 events

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** `audit list --since TIME --json` returned the newest 100 events of a region, with no sign of the others.
- **Cause.** The default `--limit` also applied with `--since`, and reaching it was not reported.
- **Fix.** `--since` has no default limit, and any limit that omits events prints a warning.
- **Test.** `AuditListCommandTest`.
