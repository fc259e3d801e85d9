# Tokens that are limited to groups

**Problem.** Every operator's token could delete every group, in a firm with many teams.

| Option | Verdict |
|---|---|
| Limit by label | Rejected: an operator can change labels, and a group that does not answer has none |
| Limit by name pattern, as NBD certificates do | Chosen. A backup's ID and a drill's name contain their group's, so no lookup is needed, and a refusal does not reveal whether the group exists |
| Pass the caller to every route's helpers | Rejected: a route that forgets it is open |
| Bind the patterns to the request's thread | Chosen. The selection of groups filters by them, each call to a group checks them again, and a route that is not listed is closed |

**A trap.** A known request ID joins its job if the parameters are equal. An administrator's `--all` would have joined a team's smaller `--all`,
and reported success for a part of the fleet. A selection without names now includes the patterns in its digest, so the two conflict.
