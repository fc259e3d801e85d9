# A status is `protected` with an age above the RPO

A model tester of 0.4.0 saw it once, on an overloaded machine: an age of 5.04 s at an RPO of 5 s. It has no script.

**Cause.** `GroupDescriber.buildStatus` read the clock for the age after it had computed the protection, and the process could pause in between.

**Fix.** It measures the age first.

**Test.** `PausedStatusTest` pauses the primary at each of those reads of the clock. It was seen to fail.

**Cost.** After such a pause, a status that is not `protected` can have an age within the RPO.
