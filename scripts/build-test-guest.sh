#!/usr/bin/env bash
# Usage: build-test-guest.sh IMAGE
# Builds a bootable disk image for the QEMU test, from Debian's cloud kernel and BusyBox. The guest appends numbered orders
# to a file on its second disk, syncing only the first ten, and unmounts that disk when its power button is pressed.
# If that disk has a file named sync, the guest syncs every order, about ten times a second.
set -euo pipefail
export PATH=$PATH:/usr/sbin:/sbin
image=$(readlink -m "$1")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

kernel_package=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends:/ { print $2; exit }')
apt-get --quiet download "$kernel_package"
dpkg-deb --extract ./*.deb kernel

mkdir -p root/{bin,data,dev,modules,proc,sys,var/log,var/run,etc/acpi/PWRF}
cp "$(command -v busybox)" root/bin/busybox
modules=(virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk button evdev)
for module in "${modules[@]}"; do
  find kernel -name "$module.ko" -exec cp {} root/modules/ \;
done
echo "${modules[*]}" >root/modules/order

cat >root/init <<'INIT'
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev && mount -t proc none /proc && mount -t sysfs none /sys
for module in $(cat /modules/order); do [ ! -f "/modules/$module.ko" ] || insmod "/modules/$module.ko"; done
echo 0 >/proc/sys/vm/dirty_writeback_centisecs
mount -t ext4 -o commit=3600 /dev/vdb /data
acpid
count=0
while [ ! -e /stop ]; do
  count=$((count + 1))
  echo "order $count" >>/data/orders
  [ $count -gt 10 ] || sync
  [ ! -e /data/sync ] || sync /data/orders || echo "write failed"
  # A direct write shows that the disk is reachable, and leaves the orders in the cache.
  dd if=/dev/zero of=/dev/vda bs=4096 count=1 seek=16000 oflag=direct 2>/dev/null || echo "write failed"
  echo "accepted $count"
  if [ -e /data/sync ]; then sleep 0.05; else sleep 0.2; fi
done
umount /data && echo "unmounted after $count"
poweroff -f
INIT
printf '#!/bin/sh\ntouch /stop\n' >root/etc/acpi/PWRF/00000080
chmod +x root/init root/etc/acpi/PWRF/00000080
(cd root && find . | cpio --quiet --create --format=newc) >initrd
echo 'DEFAULT vmlinuz initrd=initrd console=ttyS0 quiet panic=-1' >syslinux.cfg

# The file system ends at 32 MiB, before the block that the guest overwrites.
mkfs.vfat -C disk 32768 >/dev/null
mcopy -i disk kernel/boot/vmlinuz-* ::vmlinuz
mcopy -i disk initrd syslinux.cfg ::
syslinux --install disk
# Two tests may build the image at once.
mv disk "$image.$$"
mv "$image.$$" "$image"
