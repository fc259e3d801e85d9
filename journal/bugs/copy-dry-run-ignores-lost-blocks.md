# The dry run of `backup copy` ignored known lost blocks

- **Found by** an independent, model-run test. The dry run exited with 0, and the command with 1 and `blocks_lost`.
- **Cause.** The dry run looked at neither copy's lost ranges.
- **Fix.** Reports name the damaged backups. The dry run fails if the peer's copy is damaged, or if the peer has none and the source is.
  A first version used the last report, which still listed a copy that had just been deleted; it now asks the peer.
- **Test.** `LostBackupBlockTest.predictsKnownLossInDryRunOfCopy`.
