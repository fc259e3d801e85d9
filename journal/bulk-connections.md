# Transfers' sockets off the shard's loop

## Problem

With TLS, the standby's primary decrypted each byte once and encrypted it twice on one event loop, which also serves writes.
That limits a transfer to 160 to 320 MB/s, whatever the machine has.

## Options

| Option | Verdict |
|---|---|
| All sockets on a pool | Not built. Each client write would gain four thread hand-offs of about 80 µs |
| Only the stripes that carry transfers | Chosen. A hand-off is small beside a 1 MiB chunk, and one transfer's stripes use several cores |
| One pooled direct buffer from socket to disk | Not built. Chunks are held by the sequencer, the entry cache and the log, and dropped on many paths, so each would need reference counts. The profile gives the copies that it would remove 2 of 50 CPU-seconds |

## Figures

One group of 3 GB on tmpfs, TLS, 10 Gb/s, 80 ms; the link needs 2.4 s. Single runs on a shared 32-vCPU machine at a load of 20 to 36.
Each row includes those above it.

| Build | Protected, s | CPU-s of the losing region | Of those, bulk loops |
|---|---|---|---|
| Before | 11.5 | 47.5 | |
| The link's stripes on bulk loops | 9.1, 6.8 | 51.8, 52.2 | 17.5 |
| 256 KiB for each TLS buffer, blocks verified as they are decoded, and concurrent bulk writes | 6.4 | 56.6 | 15.9 |

The second figure of the second row also has the faster link emulator. Moving the work saves no CPU; it adds wake-ups.

The profile has no large item left. Of 50 sampled CPU-seconds, the kernel takes 20 (5.5 to zero new tmpfs pages, 4.7 in wake-ups),
the compilers 6.6, TLS's own copies 1.7, Java's copies 2.0, CRC32C 2.1 and AES 1.4. We had guessed that the frame's CRC32C was worth
dropping under TLS. It is under 3% of the total, so it stays.

An uncompressed chunk's blocks were not verified before the standby logged them. They now are on the bulk loop, and a mismatch
closes the connection, so the chunk is sent again.
