# Verifying a fleet

## Problem

`group verify` took one group at a time, and an interruption lost everything. 0.3.0's 96 to 134 MB/s extrapolated to half a year for 2 PB.

## Decision

The command runs four groups on each node, one for each shard on average, and records a position for each group in a file.

| Option | Verdict |
|---|---|
| A job in the service, with the position in the group's log | Not built, although it would finish without its client. Digests would have to cross the link, so it could not compare during a cut, which the command can. A read-only check would also gain replicated state |
| Keep the snapshot pinned until a run resumes | No. An abandoned run would retain overwritten blocks indefinitely. A resumed run uses the current snapshot, and reports the earlier bytes separately |
| Store results in the file | No. A position advances only while all replicas answer and agree, so a resumed run cannot hide a difference or an absent replica |
| Always write a file, in a default location | No. A later run would skip data without being asked to |

## Results

Measured on 3 + 3 nodes of one machine, with 8 groups of 64 MiB that had just been written, at a load average of about 130. The five rounds alternated.

| Seconds, with the command's start | |
|---|---|
| `group list`, as an estimate of that start | 1.98, 0.77, 0.71, 0.70, 0.59 |
| One group | 1.30, 1.08, 0.96, 0.97, 0.90 |
| All groups | 1.98, 1.65, 1.36, 1.46, 1.29 |

Without the start and the first round, that is 220 to 270 MB/s for one group, and 610 to 830 MB/s for each node; the target was 500. The input is small, and was
probably cached. Extrapolated, 94 TB a node take 1.3 to 1.8 days, and a group of 40 TB takes about 2. The limit of 64 groups allows three on each of 64 nodes,
and fewer in a larger region.
