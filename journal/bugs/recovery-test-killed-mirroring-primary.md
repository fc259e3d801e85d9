# `RecoveryIT` sometimes killed a primary with an uncommitted entry

- **Found by** CI, on a machine that ran the process tests 1.7 times slower than usual.
- **Symptom.** In `regionRestartsWithoutLostNodeOnlyOnOperatorsOrder`, north-1 never rejoined the two groups that it had led. Its log said that it kept those copies.
- **Cause.** The test was wrong. The mirror logs a snapshot 5 s after the set-up's writes, and on that machine the kill came at that moment. Only north-1 had the entry.
  A disk cannot tell an uncommitted entry from an acknowledged write, so the manual promises [a kept copy](../../docs/operating/maintenance.md#kept-copies), as in 0.4.0.
  Pausing the other two nodes for 6 s before the kill reproduced the failure, in the same two groups and at the same line.
- **Fix.** The test first waits until the groups are mirrored. Its faults and assertions are unchanged, so a needlessly kept copy still fails it.
  A trace of the applied commands showed no entry in the 57 s after that wait, and the kill follows two commands later.
- **Wrong guess.** This release's additions to `CopyGuard` were the first suspect. The rule that applied is 0.4.0's.
- **Rejected.** Letting the test give up whatever is kept: it would then pass with needlessly kept copies.
