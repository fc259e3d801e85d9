# A probe and a freeze got the parameters of the next start

Found by a model tester of 0.4.0 (`probe_gets_future_parameters`). After a change of `port`, a healthy server was `failed` once its node had restarted.

**Cause.** The instance did not record its parameters.

**Fix.** Both get the recorded ones. An instance of 0.4.0 has none, and gets the present ones until it restarts.

**Test.** `InstanceDefinitionTest.probesAdoptedInstanceWithTheParametersOfItsStart`.

**Cost.** None.
