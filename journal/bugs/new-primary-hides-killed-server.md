# A change of primary hid a killed server

- **Found by** an independent, model-run tester.
- **Symptom.** The primary failed during a stand-down's second stage of stops. A server of that stage was killed after its `stop_grace`, and the result did not name it.
- **Cause.** The new primary begins with the first stage, and only observes the later ones. The host counted a kill only while the latest directive asked for that stop.
- **Fix.** While a group is being stopped, the host names every server whose last instance it killed.
- **Cost.** That includes an instance that was killed for a restart just before, and had no successor yet.
- **Test.** `ServerStopTest.namesAServerThatIsKilledWhileANewPrimaryRepeatsAnEarlierStage`.
