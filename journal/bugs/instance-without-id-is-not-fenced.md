# Open: an instance that 0.1.0 started is not fenced once its server is external

- **Found by** a model's reading of the code, and reproduced in the simulator.
- **Symptom.** The instance's host is frozen while its `driver` is removed, and an external server takes the disk. When the host resumes, the
  instance writes until it is stopped, and overwrites the external server's data.
- **Cause.** Both attach as `GROUP/DISK@EPOCH`. To a node, the old instance looks like a client that reconnects.
- **Not fixed.** Restarting every such instance at the upgrade would end it, at the price of an unannounced restart of those servers. Fencing by
  the host's gateway would also refuse an external server that uses that node. Neither was built. Any restart of the server ends the risk.
- **Two external servers** on one `@EPOCH` name cannot be told apart either. No design can fence one of them without a name for each.
- **Test.** `ServerStopTest.fencesAnInstanceWithoutIdWhoseHostWasFrozenWhenItLostItsDriver`, expected to fail.
