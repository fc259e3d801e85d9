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

## Further seeds

Seeds 1 and 2 failed in 6 of the 361 cases. Two had a cause in the product, and four in the scenario.

| Features | Cause | Change |
|---|---|---|
| `GROUP_DELETION` or `GROUP_RECOVERY`, and a lost region | Product. Just after the takeover, the name was refused with `group_exists` on the lost peer's last record | The region queries the peer first, for up to 4 s |
| `PAUSE` and a lost region | A pause outlasts a takeover and a replacement, and the scenario never resumed the mirror | It requires `paused`, and resumes |
| `SERVER_MOVE` and a lost region | Under the managed server's continuous writes, no sample had a lag of 0 | The first wait uses the age. The server stops writing before the last |
| `SERVER_MOVE`, `GROUP_RECOVERY` | A restore without `--start-servers` removes the driver, as documented | Only then may the driver be absent, and the server must run nowhere |
| `SERVER_MOVE`, `RESTORE_IN_PLACE` | The restored spec gave the client's disks to a managed server, so its writes got `WRITER_FENCED` | The client's server is unmanaged from the start in these runs |

The guess for the first row was a replacement that had not answered yet. That was half of it: one run had no replacement, and its
peer had been lost 2.7 s earlier, while a node counts as reachable for 3 s. Retrying in the scenario would have hidden both.

Afterwards seeds 0 to 25 of all pairs passed, seeds 0 to 59 of the lost-region cases, and `SimulationTest` with
`simulator.seedCount=1500`, all under the [stricter checks](correctness-review.md#review-of-the-oracles-changed-for-feature-pairs).

## A lost quorum and `--timeout`

With two of three nodes killed, commands with `--timeout 5s` took 19 to 27 s: every job lookup waited 15 s for an election, and
each step started the timeout again. With one deadline for the command, `takeover`, `mirror resume` and `job watch` take 6.2 s, and
`backup hold --request-id`, which makes two lookups, 12.6 s (one run each, on a loaded machine). A call in flight is still awaited,
because `--timeout 0s` must submit its job and print it.
