# The console called a refusal unconfirmed

Found by a model tester of 0.4.0, in the console. After status 403 or 409, the maintenance and server dialogs said that submitting again was safe.

**Cause.** They, and the job dialog, had one title for every error.

**Fix.** A status below 500 is "Refused". It stays unconfirmed if an earlier copy of the request got no answer, because that copy may have acted, and if a job goes to both regions.

**Test.** `nodes.test.js`: "tells a refused maintenance from an unconfirmed one", and `servers.test.js`.

**Cost.** None.
