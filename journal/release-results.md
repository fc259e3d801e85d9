# What `done` means for a release, and whose request an entry is

## Release

A release was logged as `done` at once, and its answer was delayed while "the mirror can send". That condition is false on a new
primary, which has no report from the peer yet, and with a full standby. A kill of the primary during the transfer therefore gave
exit code 0, and the takeover that followed lacked acknowledged writes.

| Option | Result |
|---|---|
| Also delay the answer until the first report | Closes the race, but a cut and a full standby still report success |
| Compute the answer from the current state each time | After a later custody change, nothing says whether the snapshot had arrived |
| Run until the peer confirms, as a failover does | A release is also how a side is stopped during a cut, and would never return |
| **Log `running`, then `done` or `failed`** | Chosen. It costs one more log entry, and 4 s for a release that fails |

The timeout counts from the release, the start of the term or the end of a pause of the process, whichever is latest. The existing
measure of the peer's silence does not fit: just after a heal it still includes the whole cut.

Other code read "no report yet" as "unreachable": a backup copy was refused on a new primary; a takeover on a process that had just
started skipped its probe and split the group without `--force`; and a status said `peer_unreachable` after 1.5 s.

## Request IDs

A failover's takeover is logged in the target region under the failover's ID, as a takeover, so a later takeover job with that ID
joined it. An abort did not compare actions at all, so after a change of controller a job of any action could get that `done`.

A new field or a derived ID would leave the stored entries unmarked. Their message already identifies them, so that is the mark.
No quorum spans the link, so the regions cannot share one set of IDs; the CLI asks both, with a timeout.

## The age that a takeover reports

An idle group takes no snapshots, so its snapshot's age says nothing about loss. Empty snapshots, or an entry for each routine
exchange, would cost about 120 entries a second at 4,000 groups (calculated). Instead the answer to the standby's own query carries
the sender's age. The standby subtracts that from the time at which it asked, and logs the result only when contact is lost. The
peer's queries are no evidence, because a deposed primary sends them without a lease.
