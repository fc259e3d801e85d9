# A write benchmark with TLS, a fleet and disks beyond the log

## Problem

The published write rates came from 128 MiB disks, which never leave a shard's log, at depth 32 and without TLS. Production has TLS on every
port, terabytes per node and mostly idle disks at depth 1. A study of 0.3.0 measured 101 MB/s on an 800 MiB disk where the documents said 340 to 600.

## Options for TLS

| Option | Result |
|---|---|
| fio with an `nbds://` URL | Its NBD engine refuses a URL that names a certificate directory, and libnbd's default directory for root is outside the cluster's |
| A TLS proxy in front of fio | Not built: it adds two hops to each latency |
| **A built-in client** | Chosen. The fleet row needs it anyway, for 1,410 paced connections. Its rates compare only with its own. |

Its blocks are slices of a 64 MiB random pool behind a label, so generating and verifying one is a copy and a comparison, and needs no model.

## The fleet row

The parameters come from the published summaries of the Alibaba and Tencent block traces, scaled to 30,000 servers on 64 nodes.

| Property | Published | Model |
|---|---|---|
| Requests per disk and second | 7.6 and 12.1 | 10.6 |
| Disks below 10 a second; above 100 | 82%; 1.9% | Log-normal with a deviation of 1.7: 79%; 1.5% (computed) |
| Mean request | 32 to 39 kB | 31 kB |
| 75th percentile of write sizes | 12 to 20 KiB | 16 KiB |
| Writes to the hottest tenth of a disk | At least 31% | 32% |
| Share of writes | Not published | Assumed: half of the requests, and 27% of the bytes |

A machine that holds six replicas cannot exceed its own memory with data, so the row evicts every file but the log from the page cache twice a second.
A real node's log is cached too. The disks are small, so a read finds a recently written block more often than in a real fleet; `device_read_bytes` shows how many missed.

## Sustained rows

Four groups of one shard exceed its log three times with 1.75 GiB, where groups on all shards would need 7 GiB in each of six replicas.
