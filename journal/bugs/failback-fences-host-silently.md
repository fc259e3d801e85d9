# A failback kept a host fenced without saying so

- **Found by** a model tester, with `failback_silently_fences_rightful_guest`. It follows from [the failback's fence](failback-admits-fenced-client.md), and loses no data.
- **Symptom.** South had fenced a guest, which was then stopped. A clear in north and the failback succeeded, and a new guest on that host got `EPERM`. With another guest on the host, the clear told the operator to stop it.
- **Cause.** The fence covers the host until south's entries are cleared, and nothing named that step.
- **Fix.** The refusal and the manual name the clear in the active region. A failover's dry run and result name the hosts that the source reports as `staleClientHosts`, and the clear that applies before or after it.
  The CLI prints that clause before its prompt, and as a warning, because its table of results shows only the first rows.
- **Cost.** None. No fence has changed, so the script's first `attachment clear` of both regions is still refused, with the remedy.
- **Tests.** `StaleClientsTest.failbackNamesTheHostsThatStayFenced` and `dryRunOfFailbackNamesTheClearThatPreventsTheFence`, which also run the named clear, and `JobReportTest.warnsOfTheHostsThatStayFencedAfterAFailover`.
