# New directories were not synced, and a repeated export trusted truncated files

**Found by** reading the code (row S2), and reproduced by the tests below.

**How it showed.** No sync of the parent followed the creation of a data directory or an export's directory, so a power loss could take
the whole directory. A repeated export said "already in" for a directory whose disk file had been truncated.

**Cause.** `Files.createDirectories` syncs nothing. `hasIntactExport` checked only that the files exist.

**Fix.** `Directories.createDurably` creates data, shard, export and credential directories. A repeated export fails for a file of the wrong
size, and names it. It still reads no content.

**Tests.** `syncsParentOfEachNewDirectory` in `DataDirectoryTest` and `BackupExporterTest`, which record the JVM's syncs, and
`BackupExporterTest.doesNotTakeTruncatedFileForFinishedExport`.
