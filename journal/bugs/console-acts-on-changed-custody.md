# The console's takeover and failover acted on custody that the operator had not seen (L7)

- **Found by** an independent, model-run test, as a lead from reading the code. Reproduced in a browser.
- **Symptom.** Another operator took a group over while the dialog was open. Confirming it raised the epoch again, or failed the new custody over.
- **Cause.** The job recorded the epochs at its submission. Only a restore in place sent `confirmed_groups`.
- **Fix.** The check reads the epochs, and both its dry run and the job carry them.
- **The other controls.** Backup dialogs send the IDs that they count. A review's rows carry both regions' custody. A cancellation and a priority name one job.
- **Cost.** One more query in each check.
- **Test.** `changes.test.js`, "refuses ... for a group whose custody changes under the dialog".
