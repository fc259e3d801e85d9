# A job was "Done" while the region that had refused its part was down

- **Found by** an independent, model-run test of the console in a real browser (C5).
- **Cause.** The state was merged from the parts that had been reported. Only a plan records its size in both regions.
- **Fix.** A job whose action can have a part in each region is unconfirmed while a region without a known part does not answer.
  The same holds if that region's list of 200 jobs ends after the job's submission.
- **Cost.** During an outage, such a job is unconfirmed even if it was sent to one region only.
- **Limit.** A part that its region has pruned is not detected.
- **Tests.** `changes.test.js`, "does not report a job as done while the refusing region does not answer", and `model.test.js`.
