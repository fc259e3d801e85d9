# An invalid region name halted the witness

- **Found by** a model tester of 0.4.0, by reading. A model developer reproduced it with the test.
- **Symptom.** A request with a node's certificate and a malformed region name raised an unchecked exception, on which the witness halts.
- **Cause.** `PeerRule.requireNodeOf` validated the name while it built the message of its refusal.
- **Fix.** The message takes the name as it is.
- **Cost.** None.
- **Test.** `PeerRuleTest`, which checks the exception's type. The halt itself was not run.
