# The console's backup test once lost a click

- **Found by** a full test run on a loaded machine.
- **Symptom.** After a copy was done, the click on Hold opened no dialog.
- **Cause,** inferred from the page's text and not reproduced. The next poll adds the copy's card and removes a button, which moves Hold between the press and the release.
- **Fix.** The test first requires the page to show the copy, and later the removed hold. No assertion or timeout was relaxed.
- **Test.** `flows.test.js`, "holds, copies, restores and deletes a backup".
