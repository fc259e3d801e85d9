# A purge freed nothing for a minute

Writes to a new group once got `ENOSPC` shortly after another group was purged, on volumes of 1,000 MiB. The purged group had just been verified, and a verification's pin
ends 60 s after its last use. The space returned after 60 s, against 16 s without a verification.

Ending the pins at the deletion (59e0e471) was wrong, and is reverted: the simulator at once found a running verification whose snapshot vanished, once even without a deletion. An explicit release
would need a count of the verifications that share a pin. The delay is bounded and loses nothing, so the manual now states it. `ReplicaVerificationTest.freesTheSpaceOfAPurgedGroupAfterAVerification` is expected to fail, and passes without the pin.
