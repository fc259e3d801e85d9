# Pages of 0.4.0 that disagreed

A model listed these from 0.4.0's manual. Each was compared with the code by reading. Where the pages described two behaviours, the stronger one was built, or the row says why it was not.

| Disagreement | Result |
|---|---|
| A deletion removes both copies or neither, but a failure could leave one | Fixed in the code: the region that has deleted its copy tells the other |
| Thinning removed scheduled points without the 24 hours' delay | Fixed in the code: it spares every point of the last day |
| A team's token reached all groups through a managed server's certificate | Fixed in the code: a server's certificate names its group |
| A range that an early release lost on all members reads as zero | No fix is possible in that region, because 0.3.0 recorded such a range as a hole. `group verify` finds it from the other region |
| Clients of a region from old media | Partly fixed in the code. The rest is a known issue, with a test |
| Stalled groups delay others on a full gateway | A known issue, with a test |
| Index damage on every in-sync replica needs a manual reseed | It needs three faults, so it is outside the failure model. The procedure stands in `replication.md` |
| A refusal changes nothing, but can follow the stop of servers | The peer must answer after the stop, so no order avoids it. Both pages now say that the servers restart |
| A retry gets the recorded answer, but some refusals can be retried | The page now names that exception |
| A final answer never changes, but an attempt beyond 256 requests fails | The job keeps its stored answer. The page now says so |
| The seal leaves the region at the fork, or at the branch | The page now names both |
| Points are stored in both regions, but some wait | The introduction now links to the conditions |
| `--purge` and scheduled points | Both pages now give the 24 hours |
| Exit codes 3 and 4, and those of `job cancel` | The pages now agree with `cli.md`. A deletion of a singly held backup keeps exit code 2, on which scripts may rely |
| Troubleshooting omitted writes that are held by isolation or `strict` | Added |
| Writes wait for three replicas, or for two; a drain in a region of three | Corrected |
| Maintenance commands are safe to repeat | They are. The page now gives the two that answer differently |
| `--reseed` of a standby needs no newer epoch | The page now says why |
| Clock rates of 10% and 25% | No conflict: the witness tolerates more than the failure model allows. Reworded |
| `CAN_MULTI_CONN` | The code sets it on every read-only name. The table was wrong |
| Nothing waits indefinitely, but a kill waits for the primary | The sentence concerned the order of servers, and now says so |
| The console and maintenance, migration and restarts | Its table was incomplete |
| Which settings a node rereads | `local-cluster.md` omitted `drivers` and `hooks` |
| Readiness without a probe | Both are true: the next `boot_order` starts at once, and other groups after 2 s |
| `done` of a resync in the API and in the console | Both pages state the difference. Changing the API's would break its clients |
| A drill's name can exceed 63 characters | It can have 69. Stated |
| No rolling upgrade led to 0.4.0 | True. One leads to 0.5.0 |
| The command refuses 0.3.0 too | Corrected |
| The witness cannot be installed as a node | The page now says which lines to run |
| Generating again does not reissue an added NBD client's certificate | The page now names `credentials renew` |
