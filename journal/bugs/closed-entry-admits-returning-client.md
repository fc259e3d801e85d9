# A closed connection admitted a client that returned from the other side of a split

- **Found by** a model tester of the unreleased fixes, with `returning_client_is_admitted_by_closed_entry`. Release 0.4.0 has it too.
- **Symptom.** A client left north, wrote in south, and returned after south had stood down. North acknowledged its write.
- **Cause.** Its first entry in north made its host count as that of one of north's own clients.
- **Fix.** An entry whose client has closed the connection does not count.
- **Test.** `StaleClientsTest.closedConnectionDoesNotAdmitAClientThatReturnsFromTheOtherSide`.
- **Cost.** A client of the survivor that is between two connections at the heal is fenced, if the other side has a client on its host.
