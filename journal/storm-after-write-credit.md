# The storm after the fixes and write credit

**Question.** Did traffic classes, write credit, logged suspensions and the copies of forks slow the main job?

```sh
./custody bench storm --tls --rtt 80ms --link-rate 10gbit --mirrored-bytes 10MB --groups 600 --disks-per-group 1 --survivor-bytes 2GB \
    --loser-bytes 100MB --write-sizes 16KiB,64KiB,512KiB --write-rate 20MB --reference-duration 5s --cut-duration 1s
```

The builds ran alternately on a 32-vCPU AMD EPYC virtual machine, on tmpfs. Every run was verified. The link limit is 1.61 s.

| Figure | 0.3.0 | 11ff7af2 |
|---|---|---|
| Last group, s | 5.99, 3.79, 3.90 | 3.04, 3.29, 3.88 |
| Stand-down, s | 2.72, 1.76, 1.97 | 2.01, 1.50, 2.03 |
| Servers' p99 before the cut, ms | 27.7, 16.9, 22.9 | 23.4, 42.0, 24.8 |
| During the storm, ms | 113, 124, 123 | 104, 107, 107 |

This shows no regression, and no gain either: the times overlap, and the runs of 0.3.0 waited longer for the host's processors.

**Failed attempt.** With 4 GB and 4 KiB writes too, on the disk, all six runs of both builds exceeded a limit of 130 s that had been guessed.
