# An image replaced the only intact copies of a block

Found by the model that fixed [the discard of such a copy](discard-deletes-only-intact-block.md), from a model tester's lead. `image_replaces_only_intact_block` is that bug's script with a group of 64 MiB, so that images fit, and with bits flipped on the primary only.
After a restart with both followers rolled back by one write, the group served, but no node had the two flipped blocks, which both followers had intact. 0.4.0 does the same. It takes three disk faults.

**Cause.** A follower that trails and is receiving an image refuses a `RepairRequest`. The primary then counts the block as lost, and images carry it over nonempty copies.

**Fix.** The receiver looks for each lost block in its old copy (`LostBlockSearch`). It takes its own block only if the sender's tracked changes show no write since the receiver's index.
Rolled-back disks have no such history, because all replicas were in sync.

If its block is intact without a proof, or [unreadable](image-replaces-unread-block.md), it refuses the image, and `status` names it with the way out. After an image, the primary forgets that replica's refusals and asks again, so it is repaired too.

**Wrong guess.** The first version also took a match with the sender's second checksum, or a difference of one byte from the damaged block, as proof. A model tester broke it on real processes, with `image_substitutes_outdated_block`:
a disk lost the write of a checksum page, so both checksums were those of the previous version, which the receiver installed and all replicas then served. A write of one byte defeats the other rule in the same way. That was never released.
The second checksum now only shows that a block is another version.

**Rejected.** Answering a `RepairRequest` from the outdated copy: one in-sync peer's refusal makes the block lost before that answer arrives.

**Tests.** `RepairOnHalfFullVolumesTest.keepsAnIntactCopyOfABlockIfTheRolledBackDisksHaveSpace`, which had been expected to fail. `LostBlockSearchTest` has the proof, earlier versions with equal checksums, and stale checksums.

**Cost.** A replica that refuses stays out of sync until the block is overwritten or the node is drained or wiped. If it is the only second copy, as after two rollbacks, the group waits, where 0.4.0 served all but that block. An earlier version with an equal CRC32C causes that too, if the lost block is outside a base.
If the sender's damage is in the checksum itself and not in the data, the receiver takes its block for another version, and replaces it as before.

The tester's script ends in its set-up on the fixed code, because the outdated replica now refuses its image. A copy that reads the blocks without that replica holds. That copy would also pass if no image were attempted, but its log shows the refusal.
