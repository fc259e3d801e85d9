# What the console may state

## Problem

Directed use of the console found ten false statements, which one scripted incident had not. They have four causes.

| Cause | Example |
|---|---|
| Success was inferred from something other than the request's own result | The tab whose plan was refused saw a green "Protected now", because the opposite plan had protected the groups. `0 of 0` groups was "Transfer complete" |
| No answer was read as an empty or unchanged one | "The group has no backup" with the backup's region dead; a green overview with both dead |
| A fact was read once and used later | The review's figures; "The other region keeps its copy" |
| A record was derived from something that can be deleted | Forks and restores were drawn from their backups |

## Decisions

The options were compared by reasoning. Only the chosen ones were built.

**Old answers.** Dropping them would empty the split table, and its selection, whenever the tab had been hidden for 15 s.
They are kept, and each poll has one flag, `isCurrent`, which a failure or a timer clears. Before, only the age badge knew of
the 15 s limit, and each page tested for an error by itself. A final job result stays valid without it.

**A node without a quorum.** Its answer could be shown field by field, with the cached fields marked. Treating the whole
answer as a failure needs no code in the pages, and makes the client move on to a node that has a quorum. The cost is that
groups which still serve in such a region are shown from the other region's view.

**A reload during Apply.** The browser submits a plan's takeovers and then its stand-downs. Resuming after a reload would
stand regions down at a later sign-in, on figures that nobody has reviewed. Instead a choice outlives the one takeover that it
needed, and the operator reviews the remainder. Epochs alone do not identify that case: north 1 and south 2 also become 3 and 2
if north stands down and takes over in a later cut. The choice therefore records the survivor's fork when it is applied.

**A partly refused selection.** Submitting all selected groups would put the refusals into the job, but could change a group of
which the dialog had said that it would not. The job still gets only the accepted groups, and the page follows it beside the
refusals instead of moving to the job's page.

**Refusals in the audit trail.** The job controller sees every result, but would lose events at a crash. A group already logs
each refusal, so the existing outbox carries it. Results that no group logs remain only in the job. `submit_job` is turned from
`done` into `accepted` when it is read, which also corrects the events that are already stored.

**Labels with spaces.** Quoting would need explaining. The filter joins the longest run of words that is an existing label.

## Mistakes

- A fork without a time was first drawn just before the takeover. After a release that the peer never received, the fork is
  older than the release. An existing model test showed the extra point.
- The audit summary read a key that was cut before its colon as the previous key's value. Cutting one body at every character
  found it.
