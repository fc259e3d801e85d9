# A resync just after a change of the loser's primary fences none of its hosts

- **Found by** a model tester, with `new_primary_resync_fences_no_host`.
- **Symptom.** Guests that had attached during a cut followed their address after the stand-down, and overwrote the survivor's blocks.
- **Cause.** `PeerClients.firstMillisByHost` is in the primary's memory, so a new primary reports every host as recent for 3 s. After the seal, no report fences a host.
- **Fix.** A new primary counts the hosts that already have an entry as lasting.
- **Cost.** A tool that is attached during the change is reported at once, so a cut just after its `DISC` can leave its host fenced until the link returns. Logging each entry's time would be exact, and needs a new stored field.
- **Test.** `StaleClientsTest.clientOfTheLoserIsFencedAfterAResyncJustAfterAChangeOfPrimary` failed before the fix.
