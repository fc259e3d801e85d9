# From a heal until both regions show the split

## Problem

On 32 + 32 machines with 4,600 groups, the storm benchmark gave 3.8 to 14.7 s. The target is 1.5 s.

## What it waits for

One instrumented storm ran on 6 + 6 processes, with TLS, 80 ms and 300 groups, at a load average of about 76 on 32 cores. Times are seconds from the heal.

| Step | Time |
|---|---|
| Control connections begin their TLS handshakes | 0.31 to 0.68; the last at 1.07 |
| A group has its peer's record | Median 0.68, last 1.36 |
| The benchmark's first query returns, with 231 of 300 split | 1.60 |
| Its second query of that region, and its first of the other | 2.11, 2.45 |
| Two more queries, for the placements | 3.19, the reported figure |

So over half of the figure was the benchmark's serial queries, which run beside the peer branches. The guess had been report periods or commits for each group.
Neither shows: a reconnection advances all primaries at once, and the records follow the handshakes by about 0.2 s.

| Change | Gain |
|---|---|
| The benchmark asks both regions at once, and takes the placements from those answers | Three queries, about 1 s here. **The product is no faster**, and earlier figures from the heal are not comparable |
| A node that accepts a connection does not dial again while its own TLS handshake runs | At most one handshake in five, calculated. The time was not measured |
| Pause branches of 1 MiB or more until 1 s after the last reconnection | Built, and **not kept** without a measurement on machines. There, branches fill the CPUs from 1.5 s on, but their bytes are also the busiest replica's work, which sets the end |
| Batch the custody reports | Not built. A node of 32 sends about 150, against over 500 TLS handshakes |

A node redials every 0.5 s, and a connection with one query takes four round trips, so the floor at 80 ms is about 0.9 s.
