# A program that read a server's record was stopped with the server

- **Found by** a model-run tester, as a lead from reading the code; reproduced in a unit test.
- **Symptom.** Any process with `SERVER.process` open as descriptor 9, such as a backup program, was awaited and killed with the server, with its children.
- **Cause.** The scan took every such descriptor for an inherited one.
- **Fix.** A server's descriptor is open for reading and writing, and only that mode counts. Instances of earlier releases keep the old rule until they restart.
- **Test.** `ProcessDriverTest.killsNoOtherProcessThatReadsTheRecord`.
