# A job's text omitted the killed servers of refused groups

- **Found by** an independent, model-run test of a related fix.
- **Symptom.** A failover of two groups was refused after a server of the second had been killed. Only `--json` named that server.
- **Cause.** `JobReport` printed server warnings only for done groups, and one example message for each kind of problem.
- **Fix.** It prints the warnings of every result.
- **Cost.** The example's servers are named twice.
- **Test.** `JobReportTest.namesTheKilledServersOfEveryRefusedGroup`.
