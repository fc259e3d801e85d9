# One class for each job action

## Problem

What an action selects, accepts and orders was listed in about ten sets and switches, in the API, the job runner, the groups and the CLI. Most had a `default`,
so a forgotten entry compiled. Fifteen actions shared one class of 517 lines. Each callback repeated its action's checks by hand, and a restore in place passed
them, and the wrapper that names a stop's effects, through five methods.

## Options

| Option | Result |
|---|---|
| A stored type for each action's parameters, in place of `JobTarget` | Not built. `JobTarget` is the API's body and the stored form of 0.2.0's and 0.3.0's jobs, so it would stay beside the new types, with a conversion each way |
| One class for each action that also selects groups and validates requests | Not built. The API would depend on the primary's classes, or the model on both |
| A pure function from the state and all answers to a log entry, with logged phases | Not built. The peer's answer decides which question follows, and phases in the log would change its format |
| Traits in `JobAction`, and one file for each `GroupAction` | Built first: 229 lines **more** than before, mostly imports, fields and constructors |
| **The same, with each action in the file of the part that completes it** | Chosen. 11 lines fewer, including the dry run's new question |

I had expected the classes to save lines. They cost about 20 each. The savings came from what they exposed:

| Step | Lines in the service, against the start |
|---|---|
| Traits, action classes, and preconditions that the attempt rechecks | +229 |
| One completion for releases, deletions and failovers; one factory for entries of the request table | +109 |
| Stand-downs, releases and the request table's answers move into their parts | +42 |
| `JobTarget`'s copies, the restore after a copy, and small repetitions | -11 |

| Measured | Before | After |
|---|---|---|
| Files of the service that name an individual action | 26 | 17 |
| Lines that call or define `answerIfClosed` | 18 | 7 |
| Copies of "stop the servers, check again, name the stop's effects" | 3 | 1 |
| Lines that test an attempt for a dry run | 32 | 30 |
| Files for a command like `backup unhold`, which has its own log entry | 20 | 17 |

A command that needs no new log entry takes 14 files, of which 3 are the service's Java. The review's estimate of half was wrong: the CLI, the console, the history checker and
the manual each need their own words for a command. The remaining tests for a dry run choose a message, skip an effect, or predict what a command learns only afterwards.

`DeleteAction` has no preconditions, because a refusal to delete all copies is also a vote, which must be logged.

## Evidence

120 seeded runs of three simulations had the same traces before and after the first three steps.

`DryRunAgreementTest` runs random commands, each after its dry run. The 1,600 pairs of 40 seeds agreed after one fix, which was found by reading:
the dry run of a restore from the peer's backup never asked the peer, and answered `done` although that was unreachable or lacked the backup.
The CLI hid this with a second dry run in the other region, but the API and the console did not. The peer now evaluates the copy's own preconditions.

A dry run still cannot predict that a server fails to start or to freeze. Nor can it check the limits of a clone's shard before the clone has a placement.
