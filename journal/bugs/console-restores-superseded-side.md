# The console restored a superseded side in place

- **Found by** an independent, model-run test in a real browser. South took over during a cut, while the dialog was open. The restore then raised north above south's epoch.
- **Cause.** Only the CLI compared the regions' epochs, and north cannot learn of the takeover during a cut.
- **Fix.** The dialog compares them in its check and again at submission, and the job carries the checked epoch.
- **Limit.** The dialog names its region, like `--region`, so a region that does not answer the browser is no obstacle.
- **Test.** `backup.test.js`, "restores nothing in place that the other region takes over under the dialog".
