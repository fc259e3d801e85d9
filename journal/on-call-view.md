# Latency by group, capacity and the dashboard

## A group's latency

| Option | Result |
|---|---|
| At each gateway, merged by the API | It includes every wait, but listing 4,000 groups would ask all nodes. Not built |
| A Prometheus label for each group | 4,000 groups, 2 operations and 19 buckets are 152,000 series. Not built |
| At the primary, beside the request rates | Chosen. It travels in the status that every list already reads, and omits a write's wait for credit |

The gateway's histogram has the whole time, by node. It is 19 plain adders, exported by a collector, so that no library code runs for a request.

## Growth

A line for each node would be wrong whenever the controller moves replicas, and a new node's first hours would dominate their sum. So the history
is one series for the region, in one znode of at most 673 samples. A node that is down keeps its last figure; without that, each patched machine would look like a
drop of its 94 TB. The days left assume that the controller keeps the nodes evenly filled, so the report names the fullest node too.

No run was long enough to show a growth on real processes, which takes an hour. The arithmetic has unit tests.

## The dashboard

Grafana is in neither Debian nor conda-forge, so the file was never rendered. `OperationsIT` runs each of its queries on a Prometheus that scrapes real nodes, and requires a number.
