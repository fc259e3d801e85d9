# Limits for each group

Fair queues share a resource equally, but an operator could not cap a group. `limits` adds two token buckets, for requests and for bytes.

| Option | Judgement |
|---|---|
| Buckets on the primary | Chosen. It sees every gateway's requests, so the limit needs no coordination |
| Buckets on each gateway | Rejected by reasoning: gateways would have to divide the rate, and divide it again when the load moves |
| Charging a write when it is offered | Rejected by reasoning: small writes have no offer, so a large one could overtake them and be refused as a gap |

A write waits in the group's admission queue, which keeps its order and can give its memory back. While a bucket is overdrawn, the group gets only 2 MiB of credit, so the rest waits at the gateways.
Reads have their own queue, because a paced write must not block them, and the two queues take turns. A request may overdraw a bucket, so no size is too large.

With a writer and a reader on two nodes of a local cluster, `fio` measured 101.6 requests per second at a limit of 100, and 10.25 MB/s at 10 MB (one run of 6 s each).

A new primary starts with empty buckets.

The rates in `group list` are counted where the buckets are charged, so they can be compared with a limit. Eleven counters of one second each hold them.
`RateEstimator` was rejected by reasoning: it allocates for each request, and keeps up to 1,000 samples for each group and rate.
