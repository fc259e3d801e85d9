# A new group's writers could outrun the link before enforcement began

- **Found by** reading the code against the rule that only a split ends the 60 s bound; the simulator confirmed it.
- **Cause.** Enforcement began with `protected`, which needs the first delta. That delta holds whatever was written before it, and may take longer than the RPO.
- **Fix.** A group that was created empty and whose first snapshot is still on its way enters enforcement under the same margins as a protected one.
- **Regression,** found by an independent, model-run test: the first fix also enforced a restored group, whose writes then stopped until all its content had crossed the link
  (`defaultPolicyKeepsWritingWhileARestoredGroupIsSeeded`).
- **Cost.** An import that starts at once is paced from its first seconds. `mirror pause` lifts that, as before.
- **Not changed.** After `mirror resume`, a reseed or a region's replacement, and for a restored group, the lag is already beyond
  the bound by the operator's order. Holding would stop the servers for the whole copy, which is days for 2 PB. Writers are paced until the group has caught up, and `strict` holds them
  during a reseed or a replacement. A pause that ends within half of the RPO returns to enforcement at once.
- **Test.** `StrictPolicyTest.defaultPolicyHoldsWritesOfANewGroupBeforeItsFirstDelta`.
