# Downloading a backup

## Problem

A backup of a 4 TiB disk may hold 1 MiB, and the HTTP status is sent before a read can fail. A raw body would send the holes,
and a sparse one without an end marker would make a truncated download look like a disk that ends in a hole. So the body is a
sequence of checksummed frames with an explicit end or error frame.

## Read-ahead

A read of allocated data says where the next one starts, so the first version had only one read in flight. It took 0.4 to
0.9 s for 512 MiB through the group's primary, but 1.8 to 2.4 s through another node. The second version predicts four more
reads after a batch without holes, and discards them if the prediction is wrong.

Seconds for 512 MiB of random data through a node that is not the primary. The versions alternated, with three downloads
after each cluster restart, on a shared 32-core machine at a load average of about 40.

| Round | One read | Four reads |
|---|---|---|
| 1 | 3.52, 2.61, 2.90 | 1.72, 1.57, 1.22 |
| 2 | 3.88, 2.08, 1.65 | 1.87, 1.14, 0.98 |
| 3 | 3.46, 2.17, 2.05 | 2.11, 1.40, 1.14 |

Scattered data still has one read in flight. Export is not on the path to protection, so that was left alone.
