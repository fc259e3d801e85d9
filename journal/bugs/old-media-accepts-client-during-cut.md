# A region from old media accepted its former guest during a cut

- **Found by** a model tester of 0.4.0, with `old_media_accepts_former_client`.
- **Symptom.** North had the guest's second block without its acknowledged first one.
- **Cause.** The [wait for the peer's check](stale-client-after-old-media.md) ended after 4 s without a link.
- **Fix.** The primary logs each resumption. Until the peer has checked it or an operator has cleared it, the writes of unmanaged clients are held for 60 s and then refused. Reads, managed servers and later epochs proceed.
- **Rejected.** Comparing inode numbers, which would spare a plain restart but misses a volume snapshot. Holding without an end, because a guest would then give no sign of why it hangs.
- **Cost.** A region that loses power while its peer is lost or cut off needs one `attachment clear` before its unmanaged servers write. That reverses the earlier choice. `SplitBrainReportsIT` and one case of `StaleClientsTest` now run that command.
- **Open.** Media that are newer than the peer's last report. Every byte in both regions is then the same as after a power failure at the moment of the copy, and a reconnect carries no trace of the lost writes. Refusing the one means refusing every restart of a region until an operator acts, even with a healthy peer, or acknowledging no write before the peer has heard of it.
- **Tests.** `StaleClientsTest.regionFromOldMediaAcceptsNoFormerClientDuringACut`. `activeRegionRestoredFromOldMediaRefusesItsFormerClient` is the open case.
