# Recording RPO compliance

Nothing showed a breach of 84 s half a minute after it. An auditor needs 35 days for each of 4,000 groups, across failovers.

| Option | Why not, or why |
|---|---|
| A metric for each group | It needs a Prometheus with that retention, and a gap between two scrapes hides a breach |
| Samples in ZooKeeper | It puts a steady load of writes on the ensemble, and the record stops whenever that has no quorum |
| Derive it from the times in existing log entries | It costs no entry, but an idle group would be compliant while its whole region is down, and it knows no cause |
| **The primary logs periods in the group's log** | Replication, repair and failover come with the log |

## Cheap for idle groups

A heartbeat entry each minute would be 67 entries a second for 4,000 groups (calculated), and each change of primary would still leave up to
a minute unknown. Instead the primary logs a change of verdict at once, and otherwise every 15 minutes, which is 4.5 entries a second (calculated; the
simulator counts the entries of one group). A group with writes logs each minute, beside its twelve snapshots.

A new primary claims the time since the last entry. That is sound because its predecessor would have logged a breach's start, a breach cannot
end without a primary, and every replica knows the age of the oldest unmirrored write. After a restart of all replicas the ages are estimates, so
that time is unknown, unless even the estimate exceeds the RPO.

## What counts

The verdict follows the age, not the status. `peer_unreachable` during a cut of 10 s is no breach. But an idle group whose standby is silent has an age
of 0 for ever, although that standby may be destroyed, so after one RPO of silence the time is unknown.

The peak between two samples is the last age plus the time until the next sample, so it is not understated.

Retention counts recorded time. Counting the wall clock would let one step of a year erase the history, and a step is left unrecorded for the same reason.

Lag is kept as three series of maxima, for minutes, hours and days, with 148 numbers in all. A record for each sample would have been about
eight times as large (estimated), in a state that every checkpoint writes.

## Recovery times

The job's result was the first candidate. An automatic takeover has no job, and a group that becomes ready after an override does so after its
job has failed. So each group keeps its last 32 timelines, as a field of the entry that changes custody, and the client merges both regions'.

## Not done

The history is not mirrored, so a lost region's part is unknown. A planned stop of a region does not log the open period first, and loses up to 15 minutes.
