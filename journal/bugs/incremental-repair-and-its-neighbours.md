# Three bugs where incremental repair meets other mechanisms

All three were found by reading, and then shown on a local cluster. None was released. A fuzzer that interrupted repairs and then compared every
byte on the repaired replica found nothing: the images were right, and the bugs were in the decisions around them.

## A rebuild was skipped

`group rebuild` logs one entry, and each named replica marks itself as damaged when it applies that. An incremental image takes a replica past
entries without applying them. So a node that was down during the command, and returned after 300 overwrites of 1 MiB, rejoined with its wrong
block. It served that block once it was the primary.

| Option | Result |
|---|---|
| Refuse the command while a named node is down | The node can still fail just after the check |
| Keep the names in the group's state until they are rebuilt | Needs a second command to clear them, and misses a partial image that came from a wrong replica |
| Every replica restarts its tracked changes at that entry | Chosen. No older copy is a basis any more |

The cost is that an absent replica which was not named gets a full image too, unless the log repairs it.
`ReplicaVerificationTest.rebuildsReplicaThatWasDownAndIsBeyondTheRetainedLog` failed before the fix.

## A full node discarded a copy for nothing

A replica that has waited 30 s for space discards its copy if that makes room for its repair. The primary sent the size of the incremental
repair, which the discard itself makes impossible. With another file filling the volume for 50 s, one of two 64 MiB replicas was discarded, in
both runs; 0.3.0 kept both. The request now carries the size of a full image.

The first version of `FullReplicaTest.keepsOutdatedCopyUnlessAFullImageWouldFitWithoutIt` passed without the fix. The primary knows a waiting
follower's index only if that follower has rejected a session, as after a restart, and otherwise assumes a full image.

## The pacer counted entries

A joiner replayed 400 entries of 1 MiB at 80 Mb/s, while a client wrote single blocks, at under 2% of that rate. The joiner gained in bytes but
not in entries, so the client fell from about 30 writes a second to 6.4. With the same backlog in entries of 32 KiB it was not slowed.
`CatchUpPacer` now measures both rates, and its limit, in bytes. Its existing test passes one byte for each entry, and keeps its assertions.
