# Stalled writes on a full gateway blocked other groups' large requests

A known issue of 0.4.0's [memory for requests](../write-credit.md), which the model that built it found. It is shown by `SpillablePayloadTest`. There is no script.

**Cause.** A stalled write gives its memory back by moving to a file. On a full volume it cannot, so five stalled groups held a shard's memory for as long as they stalled.

**Fix.** While the volume has refused such a write, a waiting request may use an overflow of 32 MiB. Its group must first confirm again that it is serving, because the stalled groups' next writes wait in the same queue, and would fill it.
The request stays in the shard's queue too, and takes the first grant.

**Tests.** `SpillablePayloadTest.grantsMemoryBesideStalledWritesOnAFullVolume` was expected to fail before. Two more cases were written with the fix. It has not been run on real processes.

**Cost.** Up to 32 MiB more heap for each shard, and one more call for each waiting request, both only in that state. The serving groups share those 32 MiB.

**Still open.** A group that stalls later, with a write in the overflow, holds that too (`grantsMemoryAfterAnotherGroupHasStalledInTheOverflow`, expected to fail). No bounded memory solves that: data that has left the socket must be kept, or its write must fail.
Failing it would turn a held write into a guest's I/O error, in order to spare another group a delay. Spilling into the reserve only moves the bound, and takes the space that ends the shortage.
