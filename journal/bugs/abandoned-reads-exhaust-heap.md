# Abandoned reads exhausted the primary's heap

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptom.** While reads waited for a lease, 250 connections each sent a 32 MiB read and closed. The primary ended with `OutOfMemoryError`.
- **Cause.** Closing a handle cancelled its reads and freed their budget, but the primary kept the calls and ran them all at once.
- **Fix.** A read that was sent is no longer cancelled. Like a write, it counts against the budget until the primary answers.
- **Cost.** A revoked connection closes only once its reads are answered.
- **Test.** `TransmissionTest.countsTheReadOfAClosedConnectionUntilThePrimaryAnswers`.
