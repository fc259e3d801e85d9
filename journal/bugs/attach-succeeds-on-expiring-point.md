# An attach succeeded on an expiring point

A model tester of 0.4.0 found it, with the script `attach_succeeds_on_expiring_point`. The attach succeeded, and every read got `EIO`.

**Cause.** It checked only the committed state.

**Fix.** The attach and the claim check the proposed state.

**Cost.** None.

**Tests.** `ReaderClaimTest.refusesAnAttachWhileTheExpiryIsUncommitted`.
