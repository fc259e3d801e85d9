# An incident as one job

## Problem

A trial of the runbook with 703 groups recovered every order, but showed three gaps. A plan with mixed survivors was two jobs, and
both ended at the seal, while no group was protected yet. `--keep south` kept a side that had written nothing in 67 of 600 groups.
The 600 backups needed a shell loop of 10 minutes.

## Where protection is recorded

Only the last option was built, so the others have no numbers.

| Option | Objection |
|---|---|
| Keep a row `running` until its group is protected | `done` at the seal is documented, `--until stood-down` needs it, and a retry must return the first result unchanged |
| Join the job with the groups' present protection | A job whose rows were all refused looks complete once another plan has protected the groups, and next month's cut revives it |
| Record it in each group's log | A job list must ask every group of every old resync, and an unavailable group makes an old job unknown. Replaying an older log would invent superseded resyncs |
| The controller polls the awaited groups and records it in the job's log | Chosen. An ended job costs no call, and a stored completion without the new flag awaits nothing |

The results stay immutable, so the changing part is a separate map, `unprotected_groups`. A query asks the awaited groups itself, so
the controller's interval of 3 s delays no client. A long poll asks none, because one unavailable group would add 2 s to a resync.

Polling alone reports `superseded` if a takeover follows protection within one interval. The primary therefore remembers the last
resync that it saw protected; without that, `ReprotectionTest` fails. It does so in memory, so a change of primary in the same
interval can still give `superseded`, which is why that value says only that protection was not recorded.

No region knows the other's job. Each stores the plan's row count, so a client can tell a whole plan from the half that answered.

## Bulk backup jobs

A group acts once for each request ID, and a selector can match several backups of one group.

| Option | Objection |
|---|---|
| One job for each backup, sent concurrently | 4,000 jobs push every other job out of the list, and there is nothing to watch or cancel |
| One row for each group, with a list of backups | New log commands, and one held backup needs a partial result |
| One row for each backup, with a derived ID from a group's second row on | Chosen. The groups' code is unchanged. The audit trail strips the suffix |

- A region without a match stores an empty job. Otherwise a repeated `delete --empty` would delete a later backup there.
- The command makes a dry run first, so that a misspelt ID or request stores no job in either region.
- `verify` and `export` run in the client. An export has to, and both share one download path.
- The output's form follows the arguments, not the number of matches, so a script finds `DIR/ID/` also when one backup matches.

`bench fleet --runbook` measured the whole command, once, on a 32-core machine with a load average of 30 to 107:

| Backups | `list` | `hold` | `unhold` | `delete` |
|---|---|---|---|---|
| 600 | 2.3 s | 3.1 s | 3.1 s | 2.6 s |
| 4,000 | 2.6 s | 4.3 s | 3.0 s | 3.1 s |

## Files as people save them

Of 281 variants of nine sample input files, two were misread, for one cause: a label with a decomposed accent was a different
label, which no typed selector matched. Labels are now compared in composed form. Driver parameters are not, because they may be paths.
