# Leads: commands, reports and access

| Lead | Result |
|---|---|
| A standby with a final snapshot claims every write of a silent sender | Fixed earlier: [rto-snapshot-age-zero-after-release](../bugs/rto-snapshot-age-zero-after-release.md) |
| `report rto` denies a request whose region is silent | Fixed earlier: [rto-report-omits-silent-region](../bugs/rto-report-omits-silent-region.md) |
| A role job that missed the standby acts there after a failover | Fixed earlier while the first region answers: [repeated-request-follows-failover](../bugs/repeated-request-follows-failover.md) |
| The same, or a server command, after the first region is lost | Open, with a proof that no complete fix exists: `MovedRequestTest`, [repeated-server-command-acts-in-survivor](../bugs/repeated-server-command-acts-in-survivor.md) |
| `report rpo` omits deleted groups, and a reused name inherits their record | Fixed: [rpo-selector-omits-deleted-group](../bugs/rpo-selector-omits-deleted-group.md), [rpo-report-inherits-deleted-group](../bugs/rpo-report-inherits-deleted-group.md) |
| A takeover by the active region makes an idle group's record unknown | Refuted by test, for a change of primary 10 s later: `RpoHistoryRecordingTest.continuesTheRecordOfAnIdleGroupThatItsRegionHasTakenOverAgain` |
| An added or removed node counts as growth | Fixed earlier: [capacity-counts-lost-node](../bugs/capacity-counts-lost-node.md) |
| A lost node's rebuild counts as growth | Fixed: [capacity-counts-rebuild-as-growth](../bugs/capacity-counts-rebuild-as-growth.md) |
| `backup hold --until` asks before it selects | Fixed earlier: [lock-prompt-shows-no-backup](../bugs/lock-prompt-shows-no-backup.md) |
| A restore whose copy does not fit says `unknown_backup` | Fixed: [restore-without-space-says-unknown-backup](../bugs/restore-without-space-says-unknown-backup.md) |
| `stored_bytes` is 0 for a silent region; the breach gauge omits `no_common_snapshot` | Fixed earlier: [unknown-figures-reported-as-zero](../bugs/unknown-figures-reported-as-zero.md) |
| `job cancel` of an ordered failover waits 5 minutes for a dependant | Fixed earlier for a dependency that has begun: [refused-dependency-kept-dependant-down](../bugs/refused-dependency-kept-dependant-down.md). Not examined for a queued one |
| A dry run against a clone's shard limits | Open: `SharedStateBudgetTest`, [small-groups-fill-state-budget](../bugs/small-groups-fill-state-budget.md) |
| A deposed leader's job list behind a partition | Fixed, with a test that deposes no leader: [lists-confirmed-by-deposed-leader](../bugs/lists-confirmed-by-deposed-leader.md) |
| `backup delete` says "not found" while the group has no primary | Fixed: [backup-of-silent-group-not-found](../bugs/backup-of-silent-group-not-found.md) |
| A request without `X-Change-Count` that the network delays | Open, and no fix exists while the header is optional: `ChangeRequestsTest`, [delayed-request-without-count](../bugs/delayed-request-without-count.md) |
| The regions show different changes for a point after a split | Open: `PointChangeTest`, [point-change-differs-after-split](../bugs/point-change-differs-after-split.md) |
| A disk removal's polling gets `request_id_conflict` beside a large apply | Open: `RepeatedRequestsTest`, [large-apply-refuses-removal-poll](../bugs/large-apply-refuses-removal-poll.md) |
| A repeated `witness reset` or `group recover` is replayed after a later restart or a partial result | Refuted by reading: a repeat gets the first result by design, and the command warns of it |
| A restore with `--region` and `--request-id` is slow beside a frozen peer | Confirmed by reading, without a test, and unchanged. Up to four checks each wait for the peer, and each refuses a repeat or an unseen takeover if the peer answers |
| NBD's TLS key is never renewed | Open, after a failed attempt with the JDK's engine: `KeyUsageLimitTest`, [nbd-key-is-never-renewed](../bugs/nbd-key-is-never-renewed.md) |
| Any team's token can set priority 1 | Refuted as a broken promise, by reading: the manual says that teams share priorities, and they order only unprotected groups' deltas and copies, so no protected group's RPO depends on them |
| A limited token's restore in place brings back `start_after` without a check | Fixed earlier, because a restore keeps the present policy: [restore-shortens-retention](../bugs/restore-shortens-retention.md) |
| `backup restore --as-group` keeps its backup's `start_after`, which could close a cycle | Fixed: [restore-as-group-closes-cycle](../bugs/restore-as-group-closes-cycle.md) |
| That list can name another team's group | Confirmed by test, and intended: a limited token may keep such a dependency. The manual now says so |
| A limited token's `rebuild` supersedes maintenance | Fixed: [rebuild-supersedes-maintenance](../bugs/rebuild-supersedes-maintenance.md) |
| `request_id_conflict` tells of another team's job | Fixed earlier: [request-id-blocks-other-team](../bugs/request-id-blocks-other-team.md) |
| The audit trail omits a selector's key `parameters` | Fixed: [audit-omits-selector-named-parameters](../bugs/audit-omits-selector-named-parameters.md) |
| Parameters' values are in audit events | Fixed earlier: [parameters-in-audit-events](../bugs/parameters-in-audit-events.md) |
| A refused apply's audit event has no reason | Fixed: [refused-apply-audited-without-reason](../bugs/refused-apply-audited-without-reason.md) |
| A request stays `started` if its node fails, and `region recover` can be missing | Open: `ZooKeeperAuditTrailTest`, [audit-event-stays-started](../bugs/audit-event-stays-started.md). A recovery runs without the quorum that stores events |
| One token floods the audit trail | Bounded earlier: [one-token-erases-audit-trail](../bugs/one-token-erases-audit-trail.md). The rest is open, with `ZooKeeperAuditTrailTest`. A full trail of fixed size must refuse a new actor's changes, which could block a takeover, or take space from a larger actor |
| One token creates many small groups | Open: `SharedStateBudgetTest`, [small-groups-fill-state-budget](../bugs/small-groups-fill-state-budget.md) |
| Exports have mode 0644 | Fixed: [exports-readable-by-all](../bugs/exports-readable-by-all.md) |
| Tokens with unknown keys use up the key source's rate limit | Fixed: [unknown-keys-delay-rotated-key](../bugs/unknown-keys-delay-rotated-key.md) |
| The discovery document and `ca_file` are read once | Fixed: [provider-settings-read-once](../bugs/provider-settings-read-once.md) |
| A refresh response without an ID token discards the refresh token | Fixed earlier: [rotated-refresh-token-discarded](../bugs/rotated-refresh-token-discarded.md) |
| An invalid region name halts the witness | Fixed: [invalid-region-name-halts-witness](../bugs/invalid-region-name-halts-witness.md) |
| A viewer that polls a point's changes keeps it from expiring | Confirmed by reading, without a test, and unchanged: each request renews a lease of 10 s, as any reader's does |
| No revocation of one certificate; phishing of device codes | Not examined. The manual states the first |
| A second retried resync yields to a later takeover | Fixed: [second-retry-yields-to-later-takeover](../bugs/second-retry-yields-to-later-takeover.md) |
| `report rpo` drops a recreated group's record during an upgrade | Fixed: [rpo-report-drops-record-during-upgrade](../bugs/rpo-report-drops-record-during-upgrade.md) |
| A repeated hold extends its lock, or selects other backups | Fixed: [repeated-hold-extends-lock](../bugs/repeated-hold-extends-lock.md) |
| A repeated unhold is refused needlessly | Fixed for a locked copy. Fixed over a working link. Kept, for safety, during a cut: [repeated-hold-extends-lock](../bugs/repeated-hold-extends-lock.md) |
| A repeated apply undoes a later one on the other side of a split | Fixed: [repeated-apply-reverts-after-takeover](../bugs/repeated-apply-reverts-after-takeover.md) |
