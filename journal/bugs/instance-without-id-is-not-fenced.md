# An instance that 0.1.0 started overwrote the external server that replaced it

- **Found by** a model-run reading of the journal's admitted limits, and reproduced in the simulator.
- **Symptom.** The host froze while the server's `driver` was removed. When it resumed, the instance reconnected and overwrote its successor's records.
- **Cause.** Both attach as `GROUP/DISK@EPOCH`. The successor's first write fences the old connection, but not a new one.
- **Fix.** An instance attaches through its own host, which knows that it runs one without an ID. That host marks such attaches, and the primary refuses
  them once the disk has no driver. The open connection stays usable for the last flush, until another node writes.
- **Rejected.** Restarting every such instance at the upgrade would interrupt all of them, and still leave a window.
- **Limit.** Two external servers on one `@EPOCH` name cannot be told apart. No design can fence one of them without a name for each.
- **Cost.** An external server cannot attach to that disk through that host until the instance has stopped.
- **Test.** `ServerStopTest.fencesAnInstanceWithoutIdWhoseHostWasFrozenWhenItLostItsDriver`.
