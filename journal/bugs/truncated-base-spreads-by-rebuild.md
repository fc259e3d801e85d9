# A base that was truncated before the upgrade spread to a wiped node

- **Found by** an independent, model-run tester of the fix in [base-truncated-before-upgrade.md](base-truncated-before-upgrade.md), in one of four groups.
- **Symptom.** The truncated primary rebuilt a wiped node, and was then rebuilt from it. 4 MiB read as zeroes, although the third replica was intact.
- **Cause.** The check kept the primary from serving, but not from exporting its image.
- **Fix.** An export waits for the check, unless every other member is damaged or empty.
- **Failed attempt.** The rule for serving stalled an intact primary beside a truncated and a wiped member, since neither can confirm it.
- **Cost.** Once after the upgrade, a rebuild waits for that check.
- **Test.** `UpgradeTest.rebuildsWipedReplicaFromIntactOne`.
