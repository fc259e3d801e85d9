# A strict group held no write beside a full standby after a takeover

- **Found by** an independent, model-run tester of the fix in [new-epoch-escaped-bound-of-full-standby.md](new-epoch-escaped-bound-of-full-standby.md).
- **Symptom.** The lag reached 102 s. Until it passed the RPO, the idle group's primary used a whole core and logged 35 MiB/s, which that fix had caused.
- **Cause.** The takeover's `split_brain_risk` stays while the standby is full. Under `strict`, every entry with that flag ended enforcement, including the one that started it, so the primary logged that again.
- **Fix.** The flag ends enforcement only when it becomes set. Until it is cleared, the group behaves as under `enforce`.
- **Rejected.** Ignoring a new flag too: replicas that replay a log of 0.2.0 would then differ from those that had checkpointed it.
- **Test.** `StrictPolicyTest.holdsWritesForAFullStandbyAfterATakeoverButNotDuringACut`.
