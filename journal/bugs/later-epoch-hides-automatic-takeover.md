# A later epoch hid an automatic takeover from the other region

- **Found by** a tester (a model). An earlier fix had recorded the gap as its cost.
- **Showed** with `auto_takeover: 15s`. South took over automatically, and an operator ran `takeover --force` there during the same cut. After the resync, north took over at the next cut after the plain period.
- **Cause.** A region counted its peer's takeover only from the peer's current `CustodyRecord`, which the later epoch had replaced.
- **Fix.** `PeerReport` carries the sender's `TakeoverDamping`. The receiver merges it if its last epoch is later than its own. The count from the custody record remains for a peer with 0.4.0.
- **Rejected.** Merging at equal epochs: logged times are up to 10 minutes old, so the regions could renew each other's expired entries.
- **Cost.** Two fields in each report, and no stored one. A peer with 0.4.0 does not send them.
- **Test.** `AutomaticTakeoverTest.doublesThePeriodAfterATakeoverOfThePeerThatALaterEpochHasReplaced`.
