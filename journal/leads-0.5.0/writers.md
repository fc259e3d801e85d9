# Leads on NBD clients, handovers, managed servers, hooks and start order

| Lead | Result |
|---|---|
| A disk that is added during a handover is not fenced | Fixed: [added-disk-escaped-handover](../bugs/added-disk-escaped-handover.md) |
| A lost region's guest without `@EPOCH` writes to a new group of the same name | Open: `StaleClientsTest`, [replacement-reissues-first-epoch](../bugs/replacement-reissues-first-epoch.md) |
| A migration's target dies while the outcome is logged | Open: `MigrationFaultTest`, [dead-migration-target-killed-its-source](../bugs/dead-migration-target-killed-its-source.md) |
| A guest without disks is renamed during its migration, and loses its memory | Refuted by reading: every rename stops the guest. It is killed without the ACPI button, and has no disk to flush to |
| A paused primary's hook ends after the new primary's | Fixed: [paused-primary-hook-ends-last](../bugs/paused-primary-hook-ends-last.md) |
| A libvirt template's floppy shares the boot index of the server's disk | Fixed: [floppy-shares-boot-index](../bugs/floppy-shares-boot-index.md) |
| A write hold begins just before a migration's last phase | Fixed: [migration-outran-its-cancellation](../bugs/migration-outran-its-cancellation.md). A window in a primary's first 5 s is still suspected: four simulator runs did not reproduce it |
| A host's shutdown ignores an order through a group on another host | Fixed unless both chains leave the host, which is open (`ShutdownOrderTest`): [shutdown-ignores-indirect-dependency](../bugs/shutdown-ignores-indirect-dependency.md) |
| A dependency is refused in a takeover, and its dependants wait for 5 minutes | Fixed: [refused-takeover-delays-dependants](../bugs/refused-takeover-delays-dependants.md) |
| The same after a cancelled takeover | Refuted by reading: dependencies are dispatched first. A cancelled failover has that wait, as the manual says |
| A restore brings back a host that the other region has removed | Fixed: [restore-revives-removed-standby-host](../bugs/restore-revives-removed-standby-host.md) |
| A group that stalls in a full gateway's overflow blocks others | Open: `SpillablePayloadTest`. Nothing new was built: [unspillable-writes-block-large-requests](../bugs/unspillable-writes-block-large-requests.md) shows that bounded memory cannot solve it without failing a held write |
| A backup's read starves beside large live reads | Fixed: [backup-read-starves-beside-live-reads](../bugs/backup-read-starves-beside-live-reads.md) |
| The all-zero instance ID writes after a recovery with data loss | Fixed earlier, by reading: `DiskOwners.isFenced` refuses that ID. It has no journal file, and no test was found |
| A repeated cancellation, declaration or migration acts again | Fixed earlier: [repeated-complete-ends-next-handover](../bugs/repeated-complete-ends-next-handover.md), [repeated-restart-request-acts-twice](../bugs/repeated-restart-request-acts-twice.md) |
| A target that reconnects during a pending handover claims the disk | Fixed earlier: [cancelled-target-takes-disk](../bugs/cancelled-target-takes-disk.md) |
| `--complete --if-detached` takes any sole connection for the target | Fixed earlier: [closed-connection-counts-as-target](../bugs/closed-connection-counts-as-target.md) |
| The admissions of reads and writes share one limit | Fixed: [read-admission-waits-behind-writes](../bugs/read-admission-waits-behind-writes.md) |
| A large write took 15 s beside 24 limited groups, where the manual says about 5 s each time | Not examined |
| `NO_HOLE` reserves nothing | Open, with `NoHoleTest`: [no-hole-reserves-nothing](../bugs/no-hole-reserves-nothing.md) |
| A paused guest in a hung migration can be neither restarted nor killed | Fixed earlier: [silent-target-pauses-guest](../bugs/silent-target-pauses-guest.md) |
| An edited driver command shifts the disks in a migration | Fixed earlier: [migration-swaps-disks](../bugs/migration-swaps-disks.md) |
| A target dies between its report and the commit, and the source is killed | Fixed earlier: [dead-migration-target-killed-its-source](../bugs/dead-migration-target-killed-its-source.md) |
| A restart just after a cancelled migration kills the source | Fixed earlier: [restart-killed-guest-of-cancelled-migration](../bugs/restart-killed-guest-of-cancelled-migration.md) |
| A move accepts a host that is shutting down | Fixed earlier: [failover-accepted-host-in-shutdown](../bugs/failover-accepted-host-in-shutdown.md) |
| `node stop-servers` skips a silent or migrating machine | Fixed earlier: [host-shutdown-ignores-order](../bugs/host-shutdown-ignores-order.md), [host-shutdown-skipped-migrating-guest](../bugs/host-shutdown-skipped-migrating-guest.md) |
| A killed primary's hook outlives its timeout | Fixed earlier: [orphaned-hook-overwrote-later-run](../bugs/orphaned-hook-overwrote-later-run.md) |
| A raised `stop_grace` reverts when its driver is removed | Fixed: [removed-driver-reverts-stop-grace](../bugs/removed-driver-reverts-stop-grace.md) |
| A deleted dependency that the same file creates again counts as deleted | Fixed: [new-group-skips-recreated-dependency](../bugs/new-group-skips-recreated-dependency.md) |
| A takeover by the older side of a split does not wait for its restarted servers | Open: `OrderedRecoveryTest`, [older-side-takeover-awaits-no-server](../bugs/older-side-takeover-awaits-no-server.md) |
| A failover during a disk removal does not wait for the target's servers | Fixed earlier: [suspended-server-counts-as-removed](../bugs/suspended-server-counts-as-removed.md) |
| A guest that is paused through its monitor during a transfer is resumed | Fixed: [migration-resumes-paused-guest](../bugs/migration-resumes-paused-guest.md) |
| A dry run cannot predict a failed freeze | Fixed earlier, as far as it can without freezing: [quiesce-dry-run-reports-done](../bugs/quiesce-dry-run-reports-done.md) |
| A node's NBD credential covers all groups | Fixed earlier: [managed-server-reads-other-group](../bugs/managed-server-reads-other-group.md) |
| Reading a server's logs is not audited | Not examined |
| A process that leaves its session escapes a stop | Fixed earlier: [detached-child-escapes-stop](../bugs/detached-child-escapes-stop.md) |
| A cleaner of `/tmp` deletes a libvirt guest's gateway link | Fixed earlier: [cleaned-link-hangs-libvirt-guest](../bugs/cleaned-link-hangs-libvirt-guest.md), and an adoption creates it again (`ProcessDriverTest.recreatesTheGatewayLinkOfAnAdoptedMachine`) |
| Restarts after a power loss ignore `start_after` | Fixed earlier: [power-loss-ignored-start-after](../bugs/power-loss-ignored-start-after.md) |
| `--remove-disks` just after a migration's declaration leaves it pending | Refuted by test: `MigrationFaultTest.removalOfADiskEndsAMigrationThatHasJustBeenDeclared` |
| `--remove-disks` fences a server without waiting while its node is down | That is the manual's behaviour. The result omitted it, which is fixed: [removal-hides-unstopped-server](../bugs/removal-hides-unstopped-server.md) |
| A failed failover omits its killed servers | Fixed: [failed-failover-omits-killed-server](../bugs/failed-failover-omits-killed-server.md) |
| A managed migration failed four times after its source's node had restarted | Fixed: [source-reconnect-cancelled-managed-migration](../bugs/source-reconnect-cancelled-managed-migration.md) |
| `node stop-servers` names a migration's target as killed | Fixed: [shutdown-names-migration-target-as-killed](../bugs/shutdown-names-migration-target-as-killed.md) |
| An exported `TMOUT` ends a hook | Fixed: [exported-tmout-kills-hook](../bugs/exported-tmout-kills-hook.md) |
| After a second wipe, a process record holds only the first CA | Refuted by reading, for a server that reads its credentials at its start or at each connection: both are trusted. One that reads them once between the wipes is refused until it reads them again |
| A restore's result does not name the hosts that it fences | Fixed: [restore-omits-fenced-hosts](../bugs/restore-omits-fenced-hosts.md) |
| The reuse of a deleted name does not name the hosts that it fences | Not examined |
