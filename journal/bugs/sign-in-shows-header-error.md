# A token outside Latin-1 gave the browser's error

Found by a model tester of 0.4.0, in the console.

**Cause.** `fetch` throws for a header with such a character, and the page showed that exception.

**Fix.** `sendRequest` treats such a token like one that the node rejects, which covers the other region's token too.

**Test.** `flows.test.js`: "refuses a wrong token, and shows the fleet after signing in". It was not run without the fix.

**Cost.** None.
