# Plans and planned failover

## Problem

Both operations span two regions that share no quorum, must survive any crash, and have two clients: the CLI and a browser.

## Failover

Only the last option was built, so the first two have no numbers.

| Option | Objection |
|---|---|
| The client runs a release job, then a takeover job | Every group is down until the slowest has released, and for as long as the client is dead |
| Both jobs at once, with the takeover waiting for the final snapshot | The waiting groups fill one job's window while the other works on different ones. A refused release leaves a takeover waiting |
| The release record asks the peer to take over | Chosen. One job, no new message, and each group proceeds at its own pace |

The standby reads the peer's record afresh before it acts, which costs one round trip of downtime. Without that, a standby that
crashed after the final snapshot would take over on its return, although the operator had taken custody back meanwhile.

`protected` is too weak a precondition: with an RPO of 24 hours, it allows hours of backlog to drain while the servers are down.
The limit is 30 s whatever the RPO. A release also ends enforcement, which would have put the final snapshot behind every
protected group on the link; it now goes first.

When failovers joined the simulator's random steps, its client reported newer data than it had written. That was the oracle: it
knew only `release` as a way to inherit the peer's writes.

## Plans

- **The stand-down names the takeover, not its epoch.** The raised epoch is predictable, but anyone else's takeover reaches the
  same number. The peer's record carries its request ID, so the check uses that.
- **`takeover_pending` is retryable.** A job fixes its groups at submission. If the stand-down job held only the rows whose
  takeover was done, a repeat after an interrupted takeover would be a different job. With `no_newer_custody` the row would be final.
- **The plan has a random ID.** A request ID derived from the rows alone would make a new plan join the old job, and repeat an
  `insufficient_space` for ever.
- **Each row describes both choices.** Columns for the chosen side only would go stale with an edit, and formulas would not
  survive CSV.
- **One key cell instead of repairing values.** `007`, `7` and `7.0` are three valid names, and a spreadsheet saves all as `7`.
  No reader can undo that, and the operator would already have chosen by the wrong name. Such names get brackets, so the
  reader can also demand that `group` matches `key`, which catches a sort of only some columns.

## Measured

The times in journal/performance-0.1.0.md come from a machine with four to six runnable threads per core. During the failover of 4,000
groups the six nodes used 101 CPU-seconds, which is 25 ms a group with their idle work. A profile of one node had 704 samples and no
dominant method; the largest part was the primaries' periodic `advance`, at 16%. Nothing was tuned.

With 512 groups in flight and the CPU saturated, a group's downtime is mostly queueing. A smaller window would shorten it, but
would slow a fleet whose servers take seconds to stop. That was not measured.

- The progress line first followed one region's job until it ended, so a mixed plan looked sequential. It now merges both.
- `not_protected` was final at first. But a repeat after a crash can meet a mirror that is still catching up, and must be able
  to finish later under the same ID.
- A plan of 600 rows went through LibreOffice Calc with German number detection, to XLSX, and back as quoted semicolon CSV and as
  UTF-16 with tabs. Both gave the original request ID.
