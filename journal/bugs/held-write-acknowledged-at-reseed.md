# A reseed acknowledged an isolated region's held write

- **Found by** a model tester of 0.4.0: `reseed_acknowledges_isolated_write`.
- **Showed as** a write that north held under `on_isolation: hold`, and acknowledged at its seal, after south had taken over.
- **Cause.** `WriteLease` asked the layouts whether the write had needed a lease, and the seal had replaced them.
- **Fix.** A standby acknowledges no write, whatever its spec. That needs no memory, so it also covers a write that is resent to a new primary. Remembering the old requirement, the first idea, would not have.
- **Test.** `WitnessScenarioTest.reseedFailsHeldWrites`.
- **Cost.** In any group, a logged write whose reply is lost just before the seal now fails when it is resent, although the backup holds it.
