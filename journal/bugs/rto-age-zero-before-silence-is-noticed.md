# `report rto` gives a snapshot age of 0 just after a cut or a pause (open)

- **Found by** a model tester of the unreleased fixes, with `rto_age_zero_before_silence_is_noticed`. Release 0.4.0 has it too.
- **Symptom.** North resumed from a pause, in which south had taken over and written, and took over at once. The report gave the age 0 without a note.
- **Cause.** A region that holds custody does not probe its peer before a takeover, and its record of the peer is outdated for some seconds.
- **Fix to try.** Decide the age from the peer's first answer after the takeover. A probe before it would delay the takeover that releases held writes. Nothing has been attempted.
- **Test.** `ReportedTimesTest.takeoverBeforeACutIsNoticedDoesNotClaimEveryWrite`, expected to fail.
