# A machine that had not attached its disks counted as running

- **Found by** a model's reading of the code, and then reproduced with a QEMU whose NBD handshake got no answer.
- **Symptom.** The status reported no problem, and a takeover could end as `done`, although the guest had not begun to boot. No data was at risk: such a guest
  has written nothing, its power signal is repeated, and a kill is named.
- **Cause.** QEMU's monitor does not answer until its disks are attached. A failed inspection kept the previous state, which the start had set to running, and that confirmed the start.
- **Fix.** Only a successful inspection confirms a start. The server is `pending` until then, and `failed` with the monitor's error after 60 s.
- **Second fix.** A model-run tester restarted the host's node, whose adoption confirmed the start. A failed first inspection now withdraws that.
- **Not changed.** A `pending` server that has a process is in `running_servers` too, because a plan must count it among those that a stand-down stops.
- **Cost.** A `qemu` driver whose command drops Custody's monitor now shows `failed`. It never got the power signal either.
- **Tests.** `ShardSupervisorTest`: `confirmsAStartOnlyByASuccessfulInspection`, `doesNotCountAnAdoptedInstanceAsRunningWhileItsInspectionsFail`.
