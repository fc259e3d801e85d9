# `NO_HOLE` reserves no space (a limit by design)

- **Found by** a model that compared the manual with the NBD specification.
- **Symptom.** A write to a range that was zeroed with `NO_HOLE` can get `ENOSPC`.
- **Why no reservation keeps that promise.** Every write takes new space, and snapshots, backups and an absent standby keep the earlier versions. So even a fully written range can get `ENOSPC`, and a reservation would cover only the first write.
- **Rejected.** Refusing the flag: QEMU sets it whenever a guest's zeroing may not unmap, and the guest would get an error. Storing the zeroes: that uses the space sooner, and guarantees nothing.
- **Test.** None. `docs/reference/nbd.md` states the deviation.
