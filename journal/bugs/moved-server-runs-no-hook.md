# No hook ran when a server moved to another host

- **Found by** an independent, model-run test of the start order, and confirmed on real processes by another.
- **Symptom.** After a change of `hosts`, the server ran on the new node, and DNS still named the former one. A migration, the removal of the home node and
  an added server were not announced either.
- **Cause.** The hooks ran once for each activation, although their variables name each server's host.
- **Fix.** The timeline records a digest of the servers and their hosts. When all servers are ready and the digest differs, every hook is pending again. The first
  readiness is the same rule, from no digest.
- **Tests.** `OrderedRecoveryTest.runsTheHooksAgainOnceAServerIsReadyOnAnotherHost`.
