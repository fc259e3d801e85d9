# Workflows that finish without their client

## Problem

A resync plan (takeovers, then stand-downs) and a restore of the peer's backup (a copy, then the restore) were sequenced by their clients. The plan existed in Java and
in JavaScript, and the runbook said to keep the tab open. A closed tab left raised epochs without stand-downs, and a timeout during a copy of hours left no restore.
Every stand-down also waited for the slowest takeover.

## Options

| Option | For | Against |
|---|---|---|
| A coordinator job in one region that submits jobs in the other | One request | A channel between controllers, which does not exist. A token of one region could stand the other down. The loss of the coordinating region strands the steps |
| The command waits inside the group | Few lines | The row is `running`, so each change of controller or primary interrupts it. That is likely during a copy of hours |
| **A queued row waits for its step in the peer** | The job runner already asks each queued row's group for its term, survives failovers there, and cancels such rows for free | A plan still needs one request to each region |

We chose the last. `AwaitPeerStep` replaces that first question. It decides nothing: when the step has happened, has failed or has timed out, the ordinary command makes
all its checks. So no custody rule changed, and the job's stored format did not.

- **Plan.** A region stores its takeovers and its stand-downs from one request. Each stand-down follows its own group's takeover.
- **Restore.** The waiting primary asks the peer's primary to copy, under the request ID that the CLI used to derive. A copy changes no custody, so the peer
  accepts that on the link's credentials, and audits it under the operator's name. The console could not restore across regions, and now can.

## What we found

- The CLI checked both regions again after the copy. A job cannot, so a restore that follows a copy now always needs the peer's fresh answer.
- `restore-checks.js` is no second workflow, as we had assumed. It tells the operator what a region cannot know during a cut, and stays.
- A first draft had the client submit the copy and the restore together. A failed copy then left a queued restore that a later, unrelated copy could have started.

The actions themselves were restructured later: see [one class for each job action](job-actions.md).
