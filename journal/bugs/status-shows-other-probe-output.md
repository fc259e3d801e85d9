# A status showed another team's probe output

- **Found by** a model tester of 0.4.0, with `team_status_shows_other_probe_output`.
- **Symptom.** A blocked group's message quoted a password from a group that the token could not read.
- **Cause.** The message has the whole `start_after` chain and its cause, and is copied to jobs, timelines and events.
- **Fix.** Every JSON response to a limited token cuts the chain at the first forbidden group (`DependencyRedaction`). Removing the cause at its source would have taken it from unlimited operators too, and left stored messages.
- **Cost.** One search of each string in such a response.
- **Test.** `LimitedTokenTest.cutsDependencyMessageAtAnotherTeamsGroup`.
