# A status claimed contact without the peer's current record

- **Found by** an independent, model-run test: with a slow follower, a split group was `catching_up` without its flag for up to 15 s, and `resync --split` left it out with exit code 0.
- **Cause.** Contact counted when an answer arrived, and the flag when its record committed.
- **Fix.** A status waits up to 1.5 s for that commit, or for the first answer after a heal, and otherwise shows an unreachable peer.
  A job that selects by `split` reports a group as failed if its link is up and it lacks that record. `resync --split` also names the groups that only the other region has flagged, and is then incomplete.
- **During a cut,** the API still ended such a job as `done` without the unflagged groups; only the command line named them. They are now failed too (`JobRoutesTest`).
  Refusing the job would make a release wait for the link. A match of only such groups remains an error, so that the request ID is still usable after the heal.
- **Rejected.** The flag from proposed state, which a crash could take back. Waiting for the commit without a limit, which makes a group with one slow disk look unavailable.
- **A second cause,** for the 0.1 s of `protected` after a heal: an answer from before the cut arrived after it, and counted as contact. The simulator reproduced it with a delayed duplicate. After an interruption, only the answer to a newer query counts.
- **`epoch_changed` after a finished takeover** has the first cause as one explanation: a job without the client's epochs expects the epoch of a reachable peer, and the status showed a reachable peer at its previous epoch.
  The refusal remains possible while the peer's report is still on the link. It changes nothing.
- **Tests.** `PeerRecordStatusTest`. Each case failed on 0.3.0.
