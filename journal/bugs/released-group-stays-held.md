# A released group was reported as held (S11)

- **Found by** reading the code; the simulator confirmed it.
- **Showed** as `write_restriction: held` on a released `strict` group, for which the advised `mirror pause` is refused.
- **Cause.** The policy stays in effect after a release, so that held writes are not acknowledged, and the status reported the policy.
- **Fix.** Only an active group has a restriction.
- **Test.** `StrictPolicyTest.acknowledgesNoHeldWriteAtARelease`.
