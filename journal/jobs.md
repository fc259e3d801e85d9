# Jobs as append-only logs

## Problem

A job of up to 40,000 groups must survive any crash, act once per request ID, and be submitted, retried and cancelled on
any node while the controller runs it. A znode holds at most 1 MB.

## Options

Only the last was built, so the first two have no numbers.

| Option | Objection |
|---|---|
| One znode per group | 40,000 creations cannot be one transaction, and every reader pays 40,000 reads. |
| Mutable chunks of results | A retry or cancel spans chunks, so it is not atomic and races with the controller in each. |
| A definition and an append-only log | Chosen. Creating znode N is the compare-and-set, and the state is a pure fold. |

The log settled three other questions. A retry and a cancel are one small event each. A dispatch cannot follow a cancel
that the controller has not read, so queued groups are cancelled without an abort record. And after a write with an unknown
outcome, the runner just reads the log again.

## Decisions

- **The term comes from the primary.** The first plan took it from the placement. But a dead controller is usually also the
  primary of a third of the groups. Its successor would dispatch those queued groups in the old term, and they would end as
  `interrupted` although they never started. Asking for the status first keeps them queued until they have a primary. This
  was found by reasoning, before the first plan was built.
- **A retry names its attempt.** With a `retry` flag, a client whose node fails cannot resend safely: with the flag it may
  retry twice, and without it the retry may be lost.
- **A window slot expires after 2 s.** Otherwise 512 unavailable groups stop the job.
- **A command times out after 10 minutes.** It was 60 s at first. A timeout aborts the attempt, so a release whose servers
  take longer than that to stop could never have succeeded.
- **Polling, not watches.** The controller polls every 50 ms, which keeps the store to six blocking methods that a
  simulator can replace. It adds 25 ms to a job on average (computed).
- **Jobs are never deleted.** A forgotten `--split` request would resolve to new groups if it were sent again. The records
  are gzipped instead. ZooKeeper's heap therefore grows with the job history.

The last two decisions and the slot timeout were revised later: see [the fleet](fleet.md).

## Measured

Single runs, 3+3 local nodes, a 40 ms link, empty groups, and a shared 32-core machine at a load average of about 20. From
submission to the last result: 600 stand-downs took 0.59 s, and 3,400 took 1.33 s. 4,000 takeovers just after a silent cut
took 4.87 s, probably because the first two windows each waited out the primaries' 2 s probe of the peer.

## Do the tests notice defects?

Each defect was planted alone, against the 219 cases of `JobControllerTest` and `JobSubmitterTest`.

| Defect | Failing cases |
|---|---|
| A new controller resends instead of aborting | 184 |
| Cancel reports a running group at once | 41 |
| A retry ignores the attempt number | 2 |
| A later answer replaces the recorded peer takeover ID | 1 |
| Window slots never expire | 1 |

## Failures

- Curator refuses a sequential path that ends in `/`, so the first version could store no job. The simulated tests passed;
  the test against a real ZooKeeper found it.
- The cache of folded jobs assumed that a log never shrinks, which `region recover` breaks. An entry is now checked against
  the creation zxid of its last znode.
