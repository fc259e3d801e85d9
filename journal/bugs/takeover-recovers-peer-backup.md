# A forced takeover in a reseed recovered from the peer's older backup

- **Found by** an independent, model-run test of custody and resync.
- **Symptom.** After one request ID had reseeded each region, `takeover --force` went back to the data of the first reseed.
- **Cause.** The backup was looked up by request ID and highest epoch. A reseeded standby's backup has the epoch that it followed, so its
  copy tied.
- **Fix.** The resync's state stores the backup's ID, and the takeover's entry names the backup that it recovers from. An entry or a state
  of an earlier release keeps the old lookup, so that it replays with the same effect.
- **Cost.** Three new stored fields.
- **Tests.** `TakeoverBackupTest.recoversFromOwnBackupAlthoughCopyHasSameRequestIdAndEpoch`.
