# Incremental exports and imports

**Problem.** An export wrote 414 MiB for 69 MiB of changes, a backup program had to read whole disks, and a file with 7 altered bytes was brought back unnoticed.

**Ranges.** The store already lists the ranges that differ between any two retained layers, so the export, the dirty bitmap and `backup changes --since`
add one optional backup ID to two existing requests. Two backups can number their disks differently, after a restore in place or a split in which both sides added disks.
Such a disk counts as changed everywhere, and its increment states its holes as zeroes. A restore can also shrink or drop a disk, so an import clips each file to the smallest later size.

| Format of an increment | Verdict |
|---|---|
| A sparse `DISK.raw` and a list of ranges | Rejected: it looks like a full image, and a hole cannot mean both "zero" and "unchanged" |
| qcow2 with a backing file | Not built. `qemu-img` alone could restore it, but it needs a writer of our own, and 64 KiB clusters inflate scattered 4 KiB changes up to 16 times |
| The API's sparse stream with one more frame type | Chosen: its reader, writer and checksums existed |

| Path of an import | Verdict |
|---|---|
| An HTTP upload | Rejected: a paused node could attach and write its request after the import has ended and a server has started |
| NBD | Chosen: a connection attaches before it carries data, so the existing writer fence covers a repeated batch |
| A hidden staging group and a restore from it | Not built: it is atomic, but copies everything twice. A label marks the incomplete group instead |

**Measured,** one run each on a shared machine, 3+3 nodes with TLS: ext4 on 1 TiB and XFS on 8 GiB, with 837 MiB of data.

| Step | Seconds |
|---|---|
| Full export; increment of 9 MiB | 3.8; 1.9 |
| Import's check; whole import, in a JVM without the optimizing compiler | 10.4; 43.6 |
| The same with it, for its SHA-256 and AES intrinsics | 4.4; 15.2 |
| Whole import while each node is killed and started in turn | 21.1, with equal digests |
