# The demo on two cores

## Problem

`custody demo` should take about a minute. It took 38 s with 32 cores available, but 110 s under `taskset -c 0,1`. The
first guess was the load from other jobs on the machine (load average 55). The run's 208 CPU-seconds showed that two idle
cores could not have been much faster.

## Measurements

Single runs under `taskset -c 0,1` on a 32-vCPU VM with a load average of 50 to 80. CPU time is the sum of the threads'
`/proc` counters, sampled every 3 s.

| Variant | Wall time | CPU time | Of which the nodes' C2 compiler |
|---|---|---|---|
| Default JIT, 50 orders/s per client at most | 97 s | 184 s | 46 s |
| C1 only in every JVM | 61 s | 102 s | 0 |
| C1 only in the nodes, 25 orders/s per client at most | 61 s | 98 s | 0 |

Six nodes each compile the same code, and the run ends before that pays back. Without C2, the shard threads also used
less time (39 s against 51 s), probably because C1 code then carries no profiling counters.

## Decision

A local cluster starts its nodes with `-XX:TieredStopAtLevel=1` when the machine has fewer than 4 processors. Larger
machines, where benchmarks run, keep C2. The lower order rate gained no wall time, and stays because it leaves CPU free.

The demo waits for order counts and states, never for fixed times, so a slow machine changes only its duration.
`group wait --for split` turned out to be the wrong wait after healing the link: a group is already split during the cut.
The demo waits until `resync --dry-run` is accepted instead.
