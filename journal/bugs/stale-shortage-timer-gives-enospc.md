# A write got ENOSPC at once in a new shortage

- **Found by** an independent, model-run tester.
- **Symptom.** A write was refused for lack of space, and space returned. The group's next write, in a later and short shortage, got `ENOSPC` without the wait of 5 s.
- **Cause.** Only a successful write ended the group's shortage.
- **Fix.** A shortage also ends when no write has met it for 5 s.
- **Cost.** In a lasting shortage, a client that writes less often than that waits 5 s for each `ENOSPC`.
- **Test.** `SpaceShortageTest.delaysAWriteInANewShortageAlthoughThePreviousWriteWasRefused`.
