# A restore in place ended the 60 s bound

- **Found by** an independent, model-run test of the core: with no fault, a takeover lacked 75 s of writes after a restore of 96 MiB on a slow link.
- **Cause.** Applying `RestoreInPlace` turned enforcement off until the group was protected again.
- **Fix.** Enforcement goes on. The command has a flag for that, so that 0.2.0's entries replay as before.
- **Cost.** After a restore that takes longer than the RPO to mirror, the group's writes are held until it has, or until `mirror pause`.
- **Test.** `StrictPolicyTest.defaultPolicyHoldsWritesWhileARestoreInPlaceIsNotMirrored`.
