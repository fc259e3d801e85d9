# The journal

Each entry records one design decision: the problem, every option with its numbers, and the wrong guesses. An entry describes the code of
its time; [the manual](../docs/README.md) describes the present. [`bugs/`](bugs/) has one entry for each bug, named after its effect.

[Testing the fixes of 0.5.0](testing-0.5.0.md) has the testers' loads, the fixes' cost and the untried leads. [`leads-0.5.0/`](leads-0.5.0/) has the result of each lead.

## Custody, the recovery point and jobs

- [The audit trail](audit-trail.md)
- [Automatic takeover](automatic-takeover.md)
- [When a log entry takes effect](group-state-machine.md)
- [An incident as one job](incident-as-one-job.md)
- [The remaining time of a resync](job-estimate.md)
- [Jobs as append-only logs](jobs.md)
- [Holding the recovery point](lag-enforcement.md)
- [Recovering when the survivor is lost](lost-peer.md)
- [Peer branches](peer-branches.md)
- [Plans and planned failover](plans-and-failover.md)
- [What `done` means for a release, and whose request an entry is](release-results.md)
- [The RPO applies unless it is suspended](rpo-suspension.md)
- [The strict RPO policy](strict-rpo.md)
- [Recording RPO compliance](rpo-history.md)
- [Starting groups in order](start-order.md)
- [The witness](witness.md)
- [Workflows that finish without their client](workflows-in-jobs.md)
- [One class for each job action](job-actions.md)

## Backups

- [Deleting backups and groups](backup-deletion.md)
- [Downloading a backup](backup-download.md)
- [Restores, drills and deletion](clones.md)
- [Folding under backups: undo runs](folding-under-backups.md)
- [One hold record for each backup](hold-records.md)
- [Lost blocks in backups](lost-blocks.md)
- [Reading the fork](reading-the-fork.md)
- [Naming the files that a backup changed](changed-files.md)
- [Incremental exports and imports](incremental-exports.md)
- [Freezing servers for a recovery point](quiesced-points.md)
- [Scheduled recovery points](recovery-points.md)
- [What a point remembers, and what thinning spares](point-retention.md)
- [Removing disks, and creating them from backups](removed-disks.md)

## Clients and servers

- [Knowing which clients are attached](attached-clients.md)
- [Attachments after a recovery that loses entries](attachments-after-lossy-recovery.md)
- [Disk owners and server health](disk-owners.md)
- [Stops and kills of servers are in the group's log](logged-server-stops.md)
- [Server supervision](server-supervision.md)
- [Writer sessions in the gateway](writer-sessions.md)
- [The libvirt driver](libvirt-driver.md)
- [Live migration](live-migration.md)

## The link and flow control

- [Transfers' sockets off the shard's loop](bulk-connections.md)
- [A large delta enters at all three replicas](bulk-entry-nodes.md)
- [Merging the indexes of a large delta](bulk-index-merge.md)
- [The bulk path, from the survivor's disk to the standby's replicas](bulk-path.md)
- [Replicating bulk entries: references, payloads and scattering](bulk-replication.md)
- [Writing a bulk delta concurrently, and only once](bulk-writer.md)
- [One native buffer for each chunk](chunk-buffers.md)
- [Disabling each chunk-side and job-side mechanism](chunk-flow-control.md)
- [Compression against the base](compression-against-base.md)
- [One write queue, and no pacing of a backlog that drains](flow-control.md)
- [Limits for each group](group-limits.md)
- [Scheduling by the load of each node](link-bottlenecks.md)
- [Link scheduler](link-scheduler.md)
- [Trade-offs of the transfer order and content](link-trade-offs.md)
- [Windows that follow the measured delay and rate](link-windows.md)
- [Limits on request memory and descriptors](request-limits.md)
- [Write latency and spread in a storm](storm-latency.md)
- [Write latency in a storm at 10 Gb/s: time slices and collectors](storm-scheduling.md)
- [Traffic classes and one fair queue](traffic-classes.md)
- [Node-to-node transport](transport.md)
- [Credit for reads and writes](write-credit.md)
- [Zeroes in estimates](zeroed-ranges.md)
- [Encoding chunks: segments, references and a budget](chunk-encoding.md)
- [Why storms were slower on busy cores](chunk-size-collapse.md)
- [The link coordinator at 100 Gb/s](coordinator-load.md)
- [Replicas that decode for themselves](encoded-payloads.md)
- [Payloads before references, under the receiver's credit](payloads-before-references.md)
- [Credit that follows the standby's commits](commit-credit.md)
- [From a heal until both regions show the split](split-detection.md)

## Replication and placement

- [One full node](full-replica.md)
- [Repairing a replica by its changes](incremental-repair.md)
- [One heartbeat connection for each pair of nodes](node-heartbeats.md)
- [Placement by bytes](placement-by-bytes.md)
- [The placement catalog and the controller's policy](placement-catalog.md)
- [Planned restarts](planned-restart.md)
- [Reporting a region without a quorum, and stalled groups](region-health.md)
- [The protocol inside a region](replication-protocol.md)
- [Restarting a region without one machine](restart-without-one-machine.md)
- [Returning nodes and maintenance](returning-nodes.md)
- [Restarting ZooKeeper members whose disks may be old or empty](zookeeper-restarts.md)
- [A catalog that went back](catalog-rollback.md)
- [Background work on a node with 94 TB](background-work-at-94-tb.md)
- [A failing disk, and what remains of one view of health](failure-detection.md)
- [Repairing a damaged index or checksum page by its range](range-repair.md)
- [Stopping a region](region-stop.md)
- [Request records](request-records.md)
- [One space ledger for each node](space-ledger.md)

## Storage and formats

- [Disk faults: what a review and tests on real processes found](disk-faults.md)
- [The feature level](feature-level.md)
- [Overlay layouts: sparse, packed and sorted](overlay-layouts.md)
- [A limit on the space of overwritten blocks](space-limit.md)
- [Limits on replicated state](state-limits.md)
- [Damaged blocks: copy them unchanged, repair them in place](storage-damage.md)
- [Storage layout: shared log, runs and a sparse base](storage-layout.md)
- [The write path: the log is the data file](storage-write-path.md)
- [Two files for the manifest](two-manifest-files.md)
- [Explicit wire and stored formats](wire-format.md)
- [The path from the NBD socket to the log](write-path.md)
- [Folding from the log, and admission by cost](folding-from-the-log.md)
- [Combined entries and pooled buffers for clients' writes](write-buffers.md)

## Tests and measurements

- [The storm after the fixes and write credit](storm-after-write-credit.md)
- [Baseline](baseline.md)
- [Verifying peer branches](branch-verification.md)
- [Are the tests that changed for 0.4.0 as strict as before?](changed-tests-0.4.0.md)
- [An independent review of correctness](correctness-review.md)
- [Fault scenarios: the flapping link, the crashed resync and the field reports](fault-scenarios.md)
- [Feature pairs](feature-pairs.md)
- [The cost of thousands of groups](fleet.md)
- [The history checker](history-checker.md)
- [Link emulator](link-emulator.md)
- [Measurements on an idle machine](measurements.md)
- [Checking restores, drills and failovers](operations-check.md)
- [Figures of release 0.1.0](performance-0.1.0.md)
- [How the figures of 0.2.0 were taken](performance-0.2.0.md)
- [Figures of 0.2.0, 0.3.0 and early builds of 0.4.0](performance-before-0.4.0.md)
- [Power loss on real machines](power-loss.md)
- [Checking the promises about late writes, releases and request IDs](promise-check.md)
- [Runs on real machines](real-machines.md)
- [Storm benchmark](storm-benchmark.md)
- [Measurements of 0.4.0](performance-0.4.0.md)
- [Storm data that behaves like a database's changes](storm-data.md)
- [A write benchmark with TLS, a fleet and disks beyond the log](write-benchmark.md)
- [Testing the features of 0.4.0 that no tester had run](feature-check-0.4.0.md)
- [Upgrading to 0.4.0 under load, and rolling on from it](upgrade-check-0.4.0.md)
- [The reproduction scripts and planted bugs on 0.4.0](script-check-0.4.0.md)

## Interfaces and operation

- [Start-up time of a command](cli-start-up.md)
- [How a command survives a node failure](client-failover.md)
- [Silent regions, prompts and selections](silence-prompts-and-selections.md)
- [What the console may state](console-knowledge.md)
- [The console](console.md)
- [The demo on two cores](demo.md)
- [Metrics and logs](monitoring.md)
- [Native libraries and system calls](native-libraries.md)
- [TLS and credentials](tls.md)
- [Tokens that are limited to groups](limited-tokens.md)
- [Latency by group, capacity and the dashboard](on-call-view.md)
- [Single sign-on](single-sign-on.md)
- [Verifying a fleet](verifying-a-fleet.md)
