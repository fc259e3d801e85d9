# The end of a write's payload was taken for `NBD_CMD_DISC`

- **Found by** a model's reading of the code, and reproduced on a local cluster.
- **Symptom.** A write waited for memory, its last 28 bytes were those of `DISC`, and its client half-closed without `DISC`. The node kept the
  connection, and applied the abandoned write later. Conversely, one byte after a real `DISC` that was still unparsed dropped the outstanding replies.
- **Not affected.** No acknowledged write was replaced. Once a newer connection had written, through the same node or another, the abandoned write was refused.
  `ConnectionOrder` and the group's log decide that, however a connection ends.
- **Cause.** `Transmission.hasFinalRequest` decoded the last 28 bytes of the input as a header.
- **Fix.** It follows the headers from the parser's position, and skips each payload. `CloseNotifyGate` no longer has to undo a wrong answer.
- **Cost.** With TLS, the header of a request that waits for memory is decoded once more.
- **Tests.** `AbandonedConnectionTest.dropsAWaitingWriteWhosePayloadEndsWithTheBytesOfDisconnect`,
  `TransmissionTest.finishesOutstandingRequestsAlthoughInputFollowsAnUnparsedDisconnect`.
