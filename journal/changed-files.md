# Naming the files that a backup changed

**Problem.** Turning 24 ranges into 46 paths took an export, `e2fsck`, `jq` and two `debugfs` commands, and could not show a deletion.

| Option | Verdict |
|---|---|
| libguestfs | Not built. It replays every journal, opens LVM and isolates the parsers, but installs about 100 packages and a kernel, and has no supported call for a file's extents. Times alone miss an overwrite whose inode was not yet journalled |
| Mounting in the operator's kernel | Rejected: it needs root, and that kernel would parse a guest's data |
| Export, then tools | Rejected: it transfers all the data |
| The Sleuth Kit for everything | 64,000 ext4 entries in 2.2 s (measured), but it has no XFS, and stopped listing a file's extents at a hole of 1 GiB. Used for NTFS only, where the times cover that case |
| `debugfs` and `xfs_db` over `nbdfuse`, one run for each directory level | Chosen |

Both snapshots are listed, so deletions appear. If a file's attributes are equal and its extents meet a changed range, its content decides.

**Measured** on a shared machine, with ext4 and XFS mounted by Linux over NBD, 21,000 entries each, and eight changes after which only `sync` ran: 20 s for the four listings.
ext4 gave exactly the eight. XFS gave one, because the rest was only in its journal, and all eight after a freeze. A journal that holds changes therefore makes the command fail.

**Wrong guess.** The first version passed URLs to `nbdfuse`, and worked only without TLS: that program takes no credentials from a URL. QEMU now makes the connection.
