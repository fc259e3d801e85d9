# A libvirt guest booted its template's fallback device

- **Found by** a model tester of the unreleased fixes, with `template_fallback_boots_first`.
- **Symptom.** A device with `<boot order='2'/>` booted before the server's disk.
- **Cause.** The disk got boot index 1 only if the first `boot` element named `hd`, and 1000 otherwise. That also put it last in the order `cdrom`, `hd`, `network`.
- **Fix.** It gets the position of `hd`, or else the lowest unused one.
- **Cost.** From reading, not run: `hd` is passed to libvirt as `fd`, so a floppy in the template would share the disk's index unless the template uses `order`. That held only for a leading `hd` before.
- **Test.** `LibvirtTemplateTest.givesTheServersDiskTheLowestUnusedBootOrder`. It calls the new method, so only the script was seen to fail.
