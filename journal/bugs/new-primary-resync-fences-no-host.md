# A resync just after a change of the loser's primary fences none of its hosts (open)

- **Found by** a model tester, with `new_primary_resync_fences_no_host`.
- **Symptom.** Guests that had attached during a cut followed their address after the stand-down, and overwrote the survivor's blocks.
- **Cause.** `PeerClients.firstMillisByHost` is in the primary's memory, so a new primary reports every host as recent for 3 s. After the seal, no report fences a host.
- **Not built.** A new primary could count the hosts that already have an entry as lasting. That also fences a tool which is attached during the change and sends `DISC` just before a cut, which the 3 s are meant to prevent. It was found too late to test that on a flapping link. Logging each entry's time would be exact.
- **Test.** `StaleClientsTest.clientOfTheLoserIsFencedAfterAResyncJustAfterAChangeOfPrimary`, expected to fail.
