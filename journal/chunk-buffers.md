# One native buffer for each chunk

## Problem

One 5 GB group cost the losing region 17 CPU-seconds per GB, where the roofline is 2.8. In a 600-group storm each losing node had
40 collections of 95 ms on average, because the chunks in flight were heap arrays that survived them.

`perf` of one group of 1 GB with TLS, on a disk, in new JVMs, at a load average above 100. One run; the losing region took 32 CPU-seconds:

| Threads | CPU-s | Of those |
|---|---|---|
| Compilers | 9.5 | |
| Bulk loops | 8.8 | Kernel 2.9; allocating and filling the arrays 1.2, two thirds of it page faults; the frame's CRC 0.6 |
| Background | 5.8 | Kernel 2.5; the second verification 0.3; the copy for `O_DIRECT` 0.3; opening files 0.5 |
| Shards | 4.6 | No item above 0.7, which is the interpreter |
| Collector | 1.8 | |

## Who frees a buffer

| Option | Verdict |
|---|---|
| Reference counts on every path | Not built. The sequencer, the joiner and two caches drop chunks in many places, and each omission would leak |
| Only the garbage collector | Not built. Without chunks on the heap it seldom runs, and only a full collection can be requested |
| Humongous heap arrays, which are never copied | Not built. It keeps the zeroing and both copies, and takes two regions for each chunk |
| **Explicit release on the normal path, the collector for the rest** | Chosen |

A batch is released when it has been sent, scrubbed or applied. Frames and bulk writes have references of their own. A late access
throws, so it halts a node and cannot return another chunk's data. Reading the code found one: an inline entry for a joiner waits in
the outbox while the others commit it. `LogSender` therefore moves such entries to the heap.

The simulated network passes messages as shared objects, so at first it exercised no receiver's release, which only a planted bug showed. It
now sends detached blocks through the real framing.

## Formats

The data follows its frame, so the decoder copies each decrypted record straight into the buffer. A bulk record's padding moved
from its end to its start. That aligns its data, and `pwritev` takes the header and the buffer. Locations are byte positions, so
older files read as before. A job opens its file once, not three times.

Netty's `SslHandler` decrypts each 16 KiB record into a buffer that it allocates, so one copy from the processor's cache remains. This
kernel has no TLS offload. Compressed chunks, and deltas that go through the log, are still heap arrays.

## Figures

```sh
./custody bench storm --groups 1 --mirrored-bytes 10MB --survivor-bytes 5GB --loser-bytes 1MB --link-rate 10gbit --rtt 80ms \
    --tls --write-sizes 1MiB --no-split-mirroring --dir TMPFS_DIRECTORY
```

Three verified runs on an idle 32-vCPU machine. **Both targets are missed.** The earlier 17 CPU-s per GB and 7.3 to 7.5 s had smaller writes
and another machine, and chunks then entered only at the primary. The alternating runs of an earlier build failed on an unknown option, so
this change's own gain is not known.

| Figure | Target | Runs |
|---|---|---|
| Protected, s | 5.9 | 7.04, 7.02, 6.80 |
| CPU-s per GB, losing region | 6 | 12.6, 13.2, 12.5 |
| The same, surviving region | | 3.7, 3.8, 3.6 |

| Losing region, first run, CPU-s per GB | User | Kernel |
|---|---|---|
| Bulk loops | 3.7 | 1.6 |
| Background, which writes three copies to the tmpfs | 0.6 | 2.1 |
| Shards | 1.2 | 0.3 |
| Compiler threads that had not exited | 1.5 | 0.1 |
| Collector | 0.1 | 0 |
| Other and exited threads | 1.4 | |

One warm thread without sockets, on a loaded machine, needs 0.35 CPU-s per GB to frame and encrypt, 0.35 to decrypt and fill a buffer, and
0.08 to decode and verify. That makes 2.0 for the region, against the bulk loops' 3.7; the difference was not profiled. Those 2.0 and the
kernel's 4.0 already reach the target, so on a tmpfs it needs cheaper TLS or fewer socket copies too.

## What gained nothing

- In that one-thread program: `-Dio.netty.noUnsafe=false`, and a higher threshold for glibc's `rep movsb`.
- JVM options, with the default write sizes and before receivers used the buffers. These are single runs that ended before reporting their
  verification and CPU time, and the defaults' 10.8 s was the machine's first run. None was adopted.

| Option | Resync, s |
|---|---|
| Ten times the optimizing compiler's thresholds | 7.5 |
| No speculative traps | 7.2 |
| Transparent huge pages | 7.4 |
| No tiered compilation | 8.2 |
| No optimizing compiler | Over 10, unfinished |
