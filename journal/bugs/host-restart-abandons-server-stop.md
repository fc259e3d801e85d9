# A restarted host neither killed nor restarted a server that it had signalled

- **Found by** a model-run tester, on real processes.
- **Symptom.** A failover sent SIGTERM to a server whose shutdown hung. Its host, also the primary, restarted, which interrupted the job. The process
  was never killed or restarted, and the status listed it as running.
- **Cause.** The stop was only in the host's memory, so the restarted host adopted the process as a healthy instance.
- **Fix.** The process record has a `stopPhase`, written before the signal and again after SIGTERM. A host that adopts such a record resumes the stop under any
  directive. Records of 0.1.0 and 0.2.0 lack the field, and are adopted as running. The duration of the driver's call no longer counts toward `stop_grace`.
- **Rejected.** Storing the deadline: the server cannot flush while its gateway is down. Always repeating SIGTERM: many programs then exit without flushing.
- **Cost.** One stored field, and two unsynced writes per stop, so a stalled data disk delays the signal. Each restart of the host begins a full `stop_grace`.
- **Limit.** The stop is still forgotten at a restart if the record could not be written, which is logged, or if an earlier release sent the signal.
- **Tests.** `ShardSupervisorTest.resumesStopWithFullGraceAfterHostRestart`; `ProcessDriverTest.adoptsStopRequestWithoutRepeatingSigterm` and
  `sendsSigtermIfNodeCrashedBetweenRecordAndSignal`.
