#!/bin/bash
# Boots N QEMU guests on Debian's kernel, for what a CI machine's own kernel may lack, such as NFS. Needs root.
# Debian packages: qemu-system-x86 busybox-static cpio kmod iproute2. The kernel is unpacked in WORK, not installed.
#   guests.sh WORK N SCRIPT     ACCEL=kvm is faster where it works; LIMIT is each guest's life in seconds (300)
# CORES (1) and MEMORY (2G) are each guest's too. With N = 0 it only fetches the kernel.
# Guest I has the address 10.9.0.(I+1) and a scratch disk /dev/vda, runs `SCRIPT I N` and powers off.
# It sees this machine's root under a tmpfs overlay, and WORK/out as /out. It prints to WORK/out/consoleI.
set -euo pipefail
[[ $# == 3 ]] || { sed -n '2,7s/^# //p' "$0" >&2; exit 2; }
work=$(realpath -m "$1") n=$2 script=$(realpath "$3") self=$(realpath "$0")
mkdir -p "$work"; cd "$work"

fetch_kernel() {
  apt-get -o Acquire::Retries=10 update -qq
  apt-get -o Acquire::Retries=10 download "$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image/ { print $2 }')"
  dpkg -x linux-image-*.deb unpacked; rm linux-image-*.deb
  [[ -d unpacked/lib ]] || ln -s usr/lib unpacked/lib
  depmod -b unpacked "$(ls unpacked/lib/modules)"
  mv unpacked kernel
}

make_initrd() {
  mkdir -p initrd/{bin,modules,lower,rw,new}; cp /bin/busybox initrd/bin
  modprobe -d kernel -S "$(ls kernel/lib/modules)" -a --show-depends virtio_pci 9pnet_virtio 9p overlay virtio_net virtio_blk |
    awk '$1 == "insmod" && !seen[$2]++ { print $2 }' |
    while read -r module; do cp "$module" initrd/modules; basename "$module"; done >initrd/modules/order
  cat >initrd/init <<'INIT'
#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in $(cat /modules/order); do insmod /modules/$module; done
options=trans=virtio,version=9p2000.L,msize=512000
mount -t 9p -o $options,ro,cache=loose root /lower
mount -t tmpfs tmpfs /rw; mkdir /rw/upper /rw/overlay
mount -t overlay -o lowerdir=/lower,upperdir=/rw/upper,workdir=/rw/overlay overlay /new
mkdir -p /new/out /new/lib/modules; mount -t 9p -o $options out /new/out
mount --bind /lower$WORK/kernel/lib/modules /new/lib/modules
mount -t proc proc /new/proc; mount -t sysfs sysfs /new/sys; mount -t devtmpfs dev /new/dev; mount -t tmpfs tmpfs /new/run
mkdir /new/dev/shm; mount -t tmpfs tmpfs /new/dev/shm; ln -s /proc/self/fd /new/dev/fd
hostname g$I; ip link set lo up; ip addr add 10.9.0.$((I + 1))/24 dev eth0; ip link set eth0 up
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
exec switch_root /new /bin/bash -c 'bash $SCRIPT $I $N; busybox poweroff -f'
INIT
  chmod +x initrd/init; (cd initrd; find . | cpio -o -H newc --quiet) >initrd.cpio
}

[[ -d kernel ]] || fetch_kernel
[[ -f initrd.cpio ]] || make_initrd
((n > 0)) || exit 0
# The bridge lives in a network namespace of its own.
[[ ${IN_NETNS:-} ]] || IN_NETNS=1 exec unshare -n "$self" "$work" "$n" "$script"
rm -rf out; mkdir out; ip link add br0 up type bridge
for ((i = 0; i < n; i++)); do
  ip tuntap add tap$i mode tap; ip link set tap$i master br0 up; rm -f disk$i; truncate -s 2G disk$i
  timeout --foreground "${LIMIT:-300}" qemu-system-x86_64 -accel "${ACCEL:-tcg}" -cpu max -m "${MEMORY:-2G}" -smp "${CORES:-1}" -nodefaults -display none -no-reboot \
    -serial file:out/console$i -kernel kernel/boot/vmlinuz-* -initrd initrd.cpio \
    -append "console=ttyS0 quiet panic=-1 mitigations=off I=$i N=$n WORK=$work SCRIPT=$script" \
    -virtfs local,path=/,mount_tag=root,security_model=none,readonly=on,multidevs=remap \
    -virtfs local,path=out,mount_tag=out,security_model=none -drive file=disk$i,format=raw,if=virtio \
    -netdev tap,id=net,ifname=tap$i,script=no,downscript=no \
    -device virtio-net-pci,netdev=net,mac="$(printf '52:54:00:00:00:%02x' $((i + 1)))" &
done
wait
tail -n +1 out/console*
