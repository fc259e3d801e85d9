# A repeated server command acts in the surviving region (open)

A model developer found it by reading. North runs a server command and is lost. Repeated with its request ID after the takeover, the command acts in south.

**Cause.** Only north has the request's record.

**No fix is possible** while server commands work during a cut. Take two runs in which the link is cut, the operator sends request R to north and gets no answer, north is lost, south takes over, and R is sent to south.
In the first, north has carried R out. In the second, R never reached it. South and the client see the same in both, so they act alike: either R acts twice in the first run, or it never acts in the second.
Refusing every ID that south does not know would refuse new requests too. Waiting for south to store the ID first would block restarts and handovers while the standby is unreachable.

The argument does not depend on the kind of R. It holds for every request that one region must carry out while the other is unreachable: a restore with `--region`, `mirror pause`, a backup or an apply.
A record on the client does not help either: it knows that it sent R, and not whether R acted, and the repeat can come from another machine.

**What is possible,** and was not built: a best-effort reservation of the ID in a standby that answers at the first attempt, as the empty job is for jobs. It would close the case of the test, in which south answers, and leave that of the proof.
It needs a new route, delays each server command by the standby's timeout, and refuses the repeat of a request that had never acted.
That refusal would meet an unchanged script just after a disaster, when its restart is needed.

Two ways without a new route were rejected by reading. A dry run in the standby stores nothing. The request itself leaves a refused audit event there, but acts a second time if a failover
comes between the two calls, and its event looks like that of a request which was sent to the standby by mistake and must work later.

**Test.** `MovedRequestTest.serverChangeDoesNotActAgainAfterItsRegionIsLost`, expected to fail, and seen to fail at its last assertion.

**Cost.** None.
