# Leads: recovery points, backups, resyncs' space, exports and comparisons

| Lead | Result |
|---|---|
| An overwrite of over 24 hours loses the last clean point to thinning | [Fixed](../bugs/long-overwrite-thins-clean-point.md) if it raises the rate of change. Otherwise open: `PointThinningTest.keepsTheLastPointBeforeALongOverwriteAtTheOrdinaryRate` |
| One group's overwrite gives a busy one `ENOSPC` | [Open](../bugs/overwrite-stops-other-groups.md): `PointThinningTest.letsABusyGroupUseTheSpaceThatAnotherHasLeft` |
| A full standby does not stage a freeing delta with over 512 MiB of data | [Open](../bugs/full-standby-blocks-purge.md): `StandbyReserveTest.trimOfMirroredDataEndsTheShortageWhateverTheUnmirroredData` |
| A resync counts the space of points that are being read | [Fixed](../bugs/resync-counts-points-in-use.md) |
| A point that is read continually does not expire | Refuted by reading: the manual promises that |
| SQLite's `NAME_stat` and `NAME_docsize`; `PRAGMA user_version` | [Fixed](../bugs/sqlite-shadow-names-and-header.md), with commented contentless indexes |
| `--files` omits changes beyond a file system's end | [Fixed](../bugs/changes-beyond-file-system.md) |
| A `--purge` that a stand-down abandons deletes the points | [Fixed](../bugs/abandoned-purge-deletes-points.md) |
| One blocked copy of a point blocks the others | [Fixed](../bugs/refused-point-blocks-other-copies.md) |
| An apply that removes the daily entry and lowers another shortens the daily points | [Fixed](../bugs/removed-entry-shortened-with-another.md) |
| The standby alone shortens points after two applies in one delta; a shorter schedule after a removed one shortens its points | [Fixed](../bugs/standby-shortens-unlisted-keep.md) |
| A delta's first apply extends a point, and its second removes that entry and lowers the point's former `keep` | Not reproduced. By reading, only the standby shortens that point, and the second dry run lists it |
| `--files` omits changes beyond a shrunk file system, and warns after NTFS has grown | [Fixed](../bugs/resized-file-system-hides-changes.md) |
| A stand-down cancels a purge that precedes another deletion | [Fixed](../bugs/stand-down-cancels-earlier-purge.md) with a common snapshot. Open without one: `PointRetentionTest.continuesAPurgeThatPrecedesAnotherDeletionAfterAReseedWithoutCommonSnapshot` |
| A deleted group's thinning is not reported | [Fixed](../bugs/deleted-group-is-thinned-silently.md) for the alert and `status`. Open for the console: `GroupRoutesTest.namesDeletedGroupWithThinnedPointsToTheConsole` |
| A takeover does not name an incomplete disk that it removes | [Fixed](../bugs/takeover-hides-removed-disk.md) |
| `PointSpace.estimateRecentBytes` counts up to 8 days | [Fixed](../bugs/long-period-counts-as-recent-writes.md) |
| A resync's size is counted from the oldest snapshot after an adopted branch | [Fixed](../bugs/resync-count-includes-adopted-data.md) |
| A `from:` copy can fill the standby | Reproduced, and not changed: it does so like any write, and the status says `standby_full`. In one simulator run, removing the incomplete disk protected the group again |
| A point was gone at 39.9 s of a `keep` of 40 s | Not reproduced, and the record was not examined. By reading, `keep` starts at a clock entry after the point's successor, and a change of primary only loses time. `PointOracle` checks that |
| Retained log in bulk files can refuse a resync | [Fixed](../bugs/retained-bulk-files-refuse-resync.md) |
| A standby checks no byte limit for mirrored points, which could refuse a stand-down | Not reproduced. By reading the check is absent, but the sender stops at 8 MiB, and a stand-down has 24 |
| A status says `protected` above its RPO | [Fixed earlier](../bugs/protected-status-exceeds-rpo.md) |
| Points stay in one region for 10 to 26 s of `protected` | Refuted by reading: they are copied one at a time, and `group show` counts them |
| A takeover during a reseed loses the lineage | [Fixed earlier](../bugs/takeover-during-reseed-forgets-points.md) |
| A deleted group that is restored under its name has no lineage | Fixed earlier, by `RecoveryPoints.continueLineage` |
| `backup keep-branch` keeps an earlier split's branch | Not examined. Its message says so |
| A seal reverts to the fork's shorter `keep` | [Fixed earlier](../point-retention.md) |
| ZooKeeper once logged a digest mismatch after a copy of the data directories | Not examined |
| A repeated import answers done for the peer's incomplete group | [Fixed earlier](../bugs/repeated-import-reports-incomplete-group.md) |
| The oldest point's change grows with later writes | [Fixed earlier](../bugs/first-point-includes-later-writes.md) |
| Earlier shortages, a new primary or a standby's catch-up select the wrong clean point | [Fixed earlier](../bugs/earlier-shortage-thins-clean-point.md) |
| An attach succeeds while the point's expiry is uncommitted | [Fixed earlier](../bugs/attach-succeeds-on-expiring-point.md) |
| A standby at its limit drops a mirrored point | [Fixed earlier](../bugs/standby-at-limit-drops-point.md) |
| `group restore --at --as-group` takes the first region whose dry run passes | Fixed earlier, by reading: `chooseHolder` prefers the region with custody |
| A lost directory block makes `--files` omit files | Fixed earlier: `ChangedFileListTest.failsWhenDirectoryBlockIsDamaged` |
| `--files --since` on a copy lists the survivor's files too | [Fixed earlier](../bugs/reseed-invents-modified-files.md), by reading: the content decides |
| A failure of partx or blkid makes every file `added` | [Fixed earlier](../bugs/node-failure-empties-file-list.md) |
| A full `TMPDIR` truncates a side's rows | [Fixed earlier](../bugs/full-output-volume-truncates-rows.md) |
| An FTS5 table's external `NAME_content` is omitted | Fixed earlier: `SqliteRowChangesTest.listsSchemaChangesAndExternalContentOfFullTextIndex` |
| A prepared transaction blocks the dump | [Fixed earlier](../bugs/postgresql-large-objects-are-omitted.md) |
| `ALTER DATABASE SET` invents or hides updates | [Fixed earlier](../bugs/postgresql-json-null-hides-update.md) |
| `backup delete --region` deletes the only fork | Fixed earlier, by reading: `CopyStatus.lacksIntactFork` |
| A verification's checkpoint survives a rebuild or a reseed | [Fixed earlier](../bugs/checkpoint-skips-replaced-disk.md) |
| An import recreates a deleted group empty | [Fixed earlier](../bugs/import-recreates-deleted-group-empty.md) |
| An import needs the original's hosts or dependencies, or keeps its labels | Fixed earlier: [hosts](../bugs/import-needs-original-hosts.md), [dependencies](../bugs/import-needs-original-dependency.md), [labels](../bugs/import-keeps-original-labels.md) |
| A repeated export accepts a damaged file | [Fixed earlier](../bugs/repeated-export-keeps-damaged-file.md) |
| An incomplete import is served | [Fixed earlier](../bugs/incomplete-import-is-served.md) |
| A bitmap's base expires under its reader | [Fixed earlier](../bugs/bitmap-base-expires-under-reader.md) |
| Imports of exports by 0.1.0 to 0.3.0 or during a split; node kills during increments; diverged specs of managed servers | Not examined |
