# Baseline

The tag `baseline` is commit `cfef3f82ed9f4dd7985a6ea3e29c2cd40ad580a1`: the first that runs the incident from start to
finish. It reports lag without enforcing it, compresses nothing, and keeps a fixed 16 MiB in flight per shard.

## Storm

Measured on an otherwise idle 32-vCPU AMD EPYC virtual machine, three runs of each command. Every run was verified. The
payload is 1,073.7 MB of incompressible data.

```sh
./custody bench storm --groups 4000 --split 600 --disks-per-group 8 --mirrored-bytes 1GiB --survivor-bytes 1GiB \
    --loser-bytes 512MiB --seed 1
./custody bench storm --groups 600 --mirrored-bytes 1GiB --survivor-bytes 1GiB --loser-bytes 512MiB \
    --link-rate 4gbit --rtt 80ms --seed 2
```

| Storm | Stand-down, s | Mean, s (limit) | p50, s | p99, s | Last, s (limit) | Link MB |
|---|---|---|---|---|---|---|
| 600 of 4,000, 400 Mb/s, 40 ms | 1.26, 1.00, 1.06 | 3.47, 3.43, 3.43 (1.77) | 1.59, 1.61, 1.59 | 17.4, 17.1, 17.8 | 22.3, 22.3, 22.1 (21.5) | 1,078.1 to 1,078.2 |
| 600 of 600, 4 Gb/s, 80 ms | 1.71, 1.70, 1.86 | 1.73, 1.71, 1.60 (0.21) | 1.36, 1.38, 1.33 | 5.6, 5.8, 3.2 | 6.8, 8.3, 3.7 (2.15) | 1,077.9 |

The commit that added lag enforcement and the window that follows the delivery rate ran alternately with these. At 400 Mb/s
its mean was 3.02, 2.90 and 2.93 s, presumably because a shorter queue lets small groups pass large ones. At 4 Gb/s its last
group took 7.1, 7.6 and 8.9 s, which is no better and may be worse: the baseline's own runs range from 3.7 to 8.3 s.

## Other figures

Single runs on a 32-vCPU machine that other work shared.

| Case | Result |
|---|---|
| `./custody demo` after the build | 38 s; 61 s on 2 cores |
| Resync of 10 MiB on a 4 TiB disk that holds 1 GiB: link | 10.3 MiB from the survivor, 0.27 MiB back |
| The same: bytes read by all six nodes | 30.3 MiB until protected; 90.7 MiB once background folds had finished |
| A 4 TiB disk that holds 1 MiB | 1,024 KiB more per node |
| An idle node with 4,000 groups | 13 to 22% of a core, 720 to 870 MiB resident |
