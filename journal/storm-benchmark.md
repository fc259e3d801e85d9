# Storm benchmark

## Problem

The time to protection is the figure that versions are compared by. It must be impossible to improve by reporting
`protected` early or by losing data, and measuring it must not slow the run.

## Decisions

- **The link is cut the moment the last group is reported protected.** The simpler order (stop the writers, wait for a
  lag of 0, then cut) would give a standby that was reported too early the time to catch up.
- **Ongoing writers keep one write outstanding per group.** With pipelined writes, a legal snapshot is any subset that
  respects acknowledgement order. With serial writes it is a prefix, and the last write that is visible identifies it.
- **The standby must hold all the divergence**, although the definition of `protected` would let it lack writes younger
  than 60 s. Otherwise a short cut could score without moving any data.
- **The model stores no data.** A block is a function of its write's seed and its address.
- **Protection is polled, and the error is reported.** Times recorded by the nodes would be more precise, but would
  trust the system under test and would not exist in older versions. The error was 0.1 to 0.3 s on the mean, which
  matters against a mean limit of 0.2 s and not against one of several seconds.

## Wrong guess

Database pages were meant to compress like the SQLite order table measured earlier, 2.07:1 with zstd level 1. A test
with the JDK's deflate gave 1.69:1, so 20% free space was added to each page, and deflate rose to 2.10:1. But zstd 1
then gave 2.60:1, which would have flattered any later compression result. The full pages had been right, at 2.09:1 with
zstd 1; the test had used the wrong codec as its yardstick. The free space was removed.
