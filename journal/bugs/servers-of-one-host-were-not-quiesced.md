# Two servers of one host were never quiesced, and a wipe prevented the thaw

- **Found by** an independent, model-run tester, whose managed servers mark the record after which they froze.
- **Symptoms.** With default hosts, every quiesced point of a group with two servers was only crash-consistent, and one server stayed frozen for 8 s.
  A server whose host was killed and wiped during a freeze stayed frozen.
- **Cause.** The lock that orders one server's freezes was in the group's directory, and the test had one server. The script thawed only while that file existed.
- **Fix.** Each server has its own lock and log. The first thaw always runs.
- **Test.** `QuiesceIT`.
