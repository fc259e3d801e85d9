# A changed spec could not be traced to its group

One group of a large file got `rpo: 24h`. The only record was the request's event, with the file's first 1,000 characters.

The primary now compares the specs with `SpecDifference`, and puts the audit event into the entry that changes the spec. An
apply's response uses the same comparison. Entries of earlier releases have no event, and replay as before.

| Option | Verdict |
|---|---|
| The API node records an event for each group after the apply | Lost if that node fails in between, and its old spec can be outdated |
| Each replica derives the text when it applies the entry | Replicas of different releases could then hold different state |
| Keep the changes in the list of custody changes | Frequent applies would evict takeovers and stand-downs |
| The event is in the entry, and the history has its own bounded list | Chosen |

The group's own keys come first in an event, so long labels or parameters cannot push a changed `rpo` past the length limit. The trail
batched 1,000 events by count alone, which long details would have taken past a znode's limit. It now also splits by length.

Three simulator oracles recognized a creation by its empty request ID, and now use its action. The new log entries also shifted every
schedule, after which none of 30 seeds reached a refused stale write, and the coverage guard failed. That event was rare: 11 of 150
seeds reached it before this change, and 9 after it.
