# A replaced region took over while the survivor was silent

- **Found by** a model tester of 0.4.0, with `replaced_region_takes_over_silent_survivor`.
- **Symptom.** With an old client configuration, `takeover` served a disk without 8 of 16 mirrored blocks.
- **Cause.** The survivor closed its connections without a reason, so only a client that reached both regions could tell.
- **Fix.** The survivor answers the handshake with the replacement. The replaced region stores it, and refuses custody commands and automatic takeovers. `--force` names the replacement and proceeds. A message from the peer deletes the record.
- **Cost.** A forced takeover makes one more request.
- **Test.** `TransportTest.tellsReplacedRegionOfItsReplacementWithoutConnecting`, `JobRoutesTest.refusesTakeoverInReplacedRegionUnlessForced`, `AutomaticTakeoverTest.neverActsInRegionThatKnowsOfItsReplacement`.
