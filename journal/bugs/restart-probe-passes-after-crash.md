# The restart probe passed just after a replica had crashed

- **Found by** a model tester of 0.4.0, with `restart_probe_passes_after_crash`.
- **Symptom.** It answered 200 half a second after a SIGKILL.
- **Cause.** A ZooKeeper session outlasts its process by 5 s.
- **Fix.** The probe and `region stop` ask each member's shard, and count only the boots that answer.
- **Cost.** One message for each node and shard, and 2 s if one is silent.
- **Test.** `RedundancyTest.probeCountsOnlyTheBootsThatAnswer`.
