# A fenced server took its successor's handover

- **Found by** a model tester of the unreleased fixes, with `fenced_server_takes_handover`.
- **Trigger.** A writes `g/d@1` from 127.0.0.11 through north-1, and then B from 127.0.0.12, so that A gets `EPERM`. Declare a handover to north-1 without an instance number. A reconnects there first, and writes.
- **Symptom.** A's write replaced B's block, and fenced B.
- **Cause.** The first connection was admitted, and a target was exempt from the fence.
- **Fix.** The attach of a fenced identity to a pending handover's node is refused. Failing only its writes would lose a real guest on arrival from that host.
- **Cost.** A migration without instance numbers to a host whose earlier server ended without `DISC` needs `attachment clear` first. The refusal says so.
- **Script.** It expected the attach to succeed. The rerun used a copy that catches `nbd.Error` at A's last connection, with the same verdict.
- **Test.** `ReplacedServerTest.replacedServerCannotTakeItsSuccessorsHandover`.
