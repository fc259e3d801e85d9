# A failback keeps a host fenced without saying so (partly open)

- **Found by** a model tester, with `failback_silently_fences_rightful_guest`. It follows from [the failback's fence](failback-admits-fenced-client.md), and loses no data.
- **Symptom.** South had fenced a guest, which was then stopped. A clear in north and the failback succeeded, and a new guest on that host got `EPERM`. With another guest on the host, the clear told the operator to stop it.
- **Cause.** The fence covers the host until south's entries are cleared, and nothing named that step.
- **Fix.** The refusal and the manual now name the clear in the active region.
- **Open.** The failover's result does not name the hosts. No change to it was attempted, because it was found just before the release.
- **Test.** `StaleClientsTest.failbackNamesTheHostsThatStayFenced`, expected to fail.
