# Why storms were slower on busy cores

## Problem

With [payloads before references](payloads-before-references.md), a storm of 1 GB with one slow node took 20 s on 8 vCPUs, where 0.3.0 took 12.
The losing region's CPU time had nearly doubled, and its profile was flat: every part of the protocol cost more.

A trace of each chunk and fetch showed why. **The median chunk had 16 KiB for the first 10 s.** A follower's window shrank with every fetch that took over 25 ms, and busy
event loops delayed most by 30 to 130 ms. Chunks are half of that window, so they shrank, and their number kept the loops busy.

## Changes

| Change | Reason |
|---|---|
| The window is at least what the fastest payload of the last 3 s proves | A busy loop delays most payloads, and a slow network all |
| A burst is at most eight chunks | A transfer that was told to send small chunks sent 256 of them at once |
| A transfer without a receipt uses its path's latest credit | All 600 had copied the initial credit when they were queued |
| A new stripe's window limits a chunk's link bytes, up to half the region's chunk size | It had limited the uncompressed bytes, to 128 KiB |

The first two took the storm from 20.0 to 15.3 s, and from 128 to 95 CPU-s. The last two took a PostgreSQL storm of 1.8 GB from 11.0 to 8.1 s, and from 149 to 127 CPU-s.
Those are single runs on a shared machine, at load averages of 40 to 110.

The larger window exposed two faults at 32 kb/s in the simulator. Replies to the repeated requests of 25 queued payloads filled the path, and one source's payload
timed out while another's arrived. Repetitions now back off, and any arrival counts as progress.

## What failed

- **A window of the highest delivery rate times the target delay,** as in BBR, in place of the whole rule. It is shorter, and took 34 s in place of 43 behind 100 Mb/s.
  But it grows by only a quarter in each round trip behind another sender's queue of seconds, and failed five simulated cases. The benchmark's queue at that rate holds two loopback
  packets, so both figures mostly count retransmission timeouts.
- **Scaling the region's chunk size by the compression ratio too.** With slow base reads, 16 larger chunks wait for the encoder, and the link idles for 0.8 s.
- **Folds during the storm** were the first guess for the database storm. They had 1.4 of 107 CPU-s in its profile.
