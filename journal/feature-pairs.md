# Feature pairs

Almost every known fault was two features that had each been tested alone. The random simulator reaches a given pair only by
chance, and never combined full volumes, lost blocks, state limits or server moves with restores and deletions. `FeaturePairsTest`
enumerates 19 operations against each other and 9 faults, which makes 342 pairs, and each operation against a lost region. It reuses
the oracles of `OperationsSimulation`. One seed of all pairs took 13 s on four threads.

## What the first run found

Of 17 failures, 16 were assumptions of the oracles: that no write gets `ENOSPC`, and that a backup's label never gains lost ranges.

The other was group deletion with a lost peer. The standby received the deletion, the peer was lost, and the runbook's takeover made
the deleted group active. Its name could then not be used again, because that needs the peer's confirmation. A region that has
taken over may now create the group while no peer node is reachable, and keeps the flag if it has one.

## Wrong answers found by reading

- **Servers that do not start, and the audit trail.** The job failed, but the trail said only `done`, because the change is logged
  before its servers start. A `failed` event now follows, for every command that starts servers. Replacing the request's own entry
  was rejected: a failed entry is evaluated again, so a retry could act twice. The failure is an entry of its own.
- **A partly refused selection in the console.** The dialog submitted only the accepted groups, so Jobs showed a green result for a
  request that had mostly not happened. It now submits the selection, as the command line does. A plan's review still leaves out
  refused rows, because their takeovers would act although their figures were never shown.
- **Trimmed data beyond 20,000 ranges.** A plan showed 2 MiB for 4 KiB. A higher limit would block the event loop, so the status of a
  split group waits up to 750 ms for a scan in steps. A longer scan continues, and answers the next request.
- **Trimmed data in space checks.** A reseed of 4 KiB was refused for lack of 2 MiB. Counting in every report would slow each resync, so
  only a stand-down whose estimate does not fit asks the peer to count, for up to 4 s. The link's order still uses the estimate.

## Open: further seeds

Seeds 1 and 2 fail in 6 of the 361 cases. These causes are read from the traces, and not yet confirmed by a change.

| Features, seed | Probable cause |
|---|---|
| `PAUSE` and a lost region, 1 | The scenario never resumes the mirror |
| `SERVER_MOVE` and a lost region, 2 | The managed server keeps writing, so the scenario never sees a lag of 0 |
| `SERVER_MOVE`, `GROUP_RECOVERY`, 1 | The check expects a server that the restore made unmanaged |
| `SERVER_MOVE`, `RESTORE_IN_PLACE`, 2 | The restored spec gives the client's disks to a managed server, which fences the client |
| `GROUP_DELETION` or `GROUP_RECOVERY` and a lost region, 1 | The name is used 3 ms after the takeover, before a reachable replacement has confirmed it |
