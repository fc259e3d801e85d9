# Metrics and logs

## Series

A label per group would give 4,000 series for each gauge, which move between nodes with each failover. The gauges are
counts and maxima instead, computed from the primaries' status during a scrape. A node served 94 samples to Prometheus, the
JVM's included.

Only the gateway's request counters touch the I/O path. A loop of 3 million calls on a loaded machine took 17 to 33 ns of
CPU a call without them and 161 to 235 ns with them, in five alternating rounds. A latency histogram was left out; the total
duration and a count of requests over 1 s take its place.

## A stalled resync

"No progress" cannot be judged for a group or a node, because the link scheduler makes most groups wait on purpose. Nor can it
be "the remaining bytes are unchanged", since a new delta raises them. The rule fires when no node of the region has
seen them fall.

## Logs

A cut logs nothing per group, which a test with 2,000 groups now checks. Other faults do, such as a rebuild or a driver
that fails. Auditing each call site would not hold for later code, and one limit for the whole log would let a frequent
message hide the reason for a halt. Each message template therefore has its own token bucket.
