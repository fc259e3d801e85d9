# `report rto` gave a snapshot age of 0 just after a cut or a pause

- **Found by** a model tester of the unreleased fixes, with `rto_age_zero_before_silence_is_noticed`. Release 0.4.0 has it too.
- **Symptom.** North resumed from a pause, in which south had taken over and written, and took over at once. The report gave the age 0 without a note.
- **Cause.** A region that holds custody does not probe its peer before a takeover, and its record of the peer is outdated for some seconds.
- **Fix.** Such a takeover logs an unknown age, and then queries the peer. Only an answer as a standby sets the age to 0. A probe before the takeover would delay the release of held writes.
- **Cost.** One query and one log entry. The age stays unknown if that answer takes over 4 s, or the primary fails first.
- **Test.** `ReportedTimesTest.takeoverBeforeACutIsNoticedDoesNotClaimEveryWrite`. Its `isNotEqualTo(0L)` also rejects null, so it could never have passed. It now expects null.
