# A repeated server command acts in the surviving region (open)

A model developer found it by reading. North runs a server command and is lost. Repeated with its request ID after the takeover, the command acts in south.

**Cause.** Only north has the request's record.

**No fix is possible** while server commands work during a cut. Take two runs in which the link is cut, the operator sends request R to north and gets no answer, north is lost, south takes over, and R is sent to south.
In the first, north has carried R out. In the second, R never reached it. South and the client see the same in both, so they act alike: either R acts twice in the first run, or it never acts in the second.
Refusing every ID that south does not know would refuse new requests too. Waiting for south to store the ID first would block restarts and handovers while the standby is unreachable.
Mirroring the records would only narrow the window, and was not tried.

**Test.** `MovedRequestTest.serverChangeDoesNotActAgainAfterItsRegionIsLost`, expected to fail, and seen to fail at its last assertion.

**Cost.** None.
