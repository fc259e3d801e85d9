# Half-closed connections exhausted a node's direct memory

- **Found by** a model's reading of the code. It was first only documented as a limit, and later reproduced on a local cluster.
- **Symptom.** 2,500 clients of a held group each sent a write of 1 MiB and `DISC`, and shut down their output. The node grew by 1,951 MiB,
  logged `OutOfMemoryError`, and did not answer a healthy group's client. Without the half-close it grew by 157 MiB.
- **Cause.** At `EPOLLRDHUP`, Netty reads a socket to its end even while auto-read is off. Input with a `DISC` must be kept, and no budget counted it.
- **Fix.** `HalfClosedInput` counts that input. Once a shard keeps 16 MiB, `HalfCloseFilter` hides the event from further connections. Their requests
  stay in their sockets, and are read and answered as memory allows.
- **Rejected.** Always hiding the event: a killed client of a held group would stay listed, and keep its descriptor, until the hold ends.
  Closing connections above the limit: requests before `DISC` must be answered.
- **Cost.** Above the limit, a client that leaves while it waits for memory stays listed until its requests have been read, and they can still run.
  `ConnectionOrder` and the group's log still refuse such a write once a newer connection has written.
- **Test.** `HalfClosedInputTest`.
