# `group recover --lost A,B --accept-data-loss` left A's kept copy without saying so

- **Found by** a model tester, by reading. The simulator reproduced it.
- **Cause.** If B is a member and two intact copies remain, the command only removes B.
- **Fix.** Its plan and result say that the kept copy remains, and that a second command gives it up.
- **Cost.** None is known.
- **Rejected.** Giving it up at once: the group has not resumed from the remaining copies yet, and the prompt says that nothing is lost.
- **Test.** `RecoveryTest.removalOfLostMemberSaysThatKeptCopyRemains`.
