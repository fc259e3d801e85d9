# On XFS, the holes of a base took space

**How it showed.** With 4 KiB written in every 64 KiB, 16 MiB of data took 260 MiB, and a volume of 1 GiB refused writes at 64 MiB of data. No test ran on XFS,
although the deployment page recommends it.

**Cause.** XFS preallocates after each buffered write that extends a file, and later frees only what is still beyond the end. A fold writes in ascending order with
gaps, so each preallocation ended up inside the file.

| Option | Verdict |
|---|---|
| Require the mount option `allocsize=4k` | No. The default would stay wrong, and logs and runs gain from preallocation |
| Give a base file its full 1 TiB at creation | No. The checksum file's length is evidence of truncation, and tools that ignore holes would copy 1 TiB |
| `ftruncate` to the end of each write that would extend a base file | Chosen. The files keep their lengths. It costs one `fstat` per write |

Space that an earlier release wasted stays allocated until the range is written or the replica is rebuilt.

**Tests.** `FileVolumeTest.allocatesNoSpaceBetweenAscendingWritesToBase`, whose 4 MiB take 64 MiB on XFS without the fix. `XfsFileVolumeTest` and `XfsConcurrentStoreTest` run the tests of the real volume on a loop mount.
