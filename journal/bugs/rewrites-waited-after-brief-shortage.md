# Rewrites waited 30 s after a brief shortage of space

**How it showed.** After the [second manifest file](../two-manifest-files.md) was added, `BranchSpaceTest.resyncsOnVolumeTooSmallForBranch` failed: the resync completed, but the standby
stayed full for over two minutes. The first guess was that the file's space caused that. It only exposed it: with one manifest, two nodes were still nearly full after 100 s.

**Cause.** On a nearly full volume, the first rewrites take the usable space until a checkpoint frees their inputs. All those queued behind them were refused, and each then waited
30 s, although the space was back within seconds.

**Fix.** A refused rewrite is retried as soon as the usable space has grown by a checkpoint's size. The test is unchanged.

| Simulated seconds until `protected`, seeds 1 to 12 | Least | Median | Most |
|---|---|---|---|
| Before | 27 | 96 | Over 120 |
| After | 19 | 30 | 40 |
