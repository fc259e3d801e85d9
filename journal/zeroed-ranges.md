# Zeroes in estimates

`mkfs` discards a whole disk. After one on a 16 TiB disk, `resync plan` predicted 16 days for a resync of 1 MiB, because plans
used `diverged_bytes`.

Leaving zeroes out of that figure was rejected: a side that only erased a disk would look unwritten, and its backup empty. The
status has a second figure, `diverged_data_bytes`, for every cost.

The service's space check and the link's order seemed right, since they already used the store's count of data blocks. That count
is a sum over layers and runs, so data that was written and then trimmed still counted: a test was refused for 2 MiB that
were 4 KiB. They now read the indexes if the changes contain zeroes, within the status's limit of 20,000 ranges. Protected groups
skip this, because their size decides nothing.
