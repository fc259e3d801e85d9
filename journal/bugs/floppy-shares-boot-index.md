# A libvirt template with a floppy never started

- **Found by** a model that read the code; reproduced with libvirt 9.0 and a domain of the same form.
- **Symptom.** QEMU exited with "The bootindex 1 has already been used".
- **Cause.** [The placeholder for `hd`](template-disk-blocks-libvirt-start.md) is `fd`, which then selects a real device.
- **Fix.** With a floppy, the boot devices become `<boot order>` elements. An unlisted floppy comes last, because libvirt adds `hd` unless some device has an order.
- **Cost.** Such a floppy is the last fallback for a boot.
- **Test.** `LibvirtTemplateTest.givesAFloppyAnotherBootIndexThanTheServersDisk`.
