#!/bin/bash
# Runs one schedule of check.py on Linux's NFS, in a QEMU guest. Each host there is a client with caches of its own.
#   nfs.sh --seed N --binary LOGSTEP --work FOLDER [--workload NAME]      it ignores check.py's other options
# The workload History is one of campaigns.py's instead.
set -eu
here=$(dirname "$(realpath "$0")")

# guests.sh runs this script in the guest, with WORK set.
if [[ ${WORK:-} ]]; then
  modprobe -a crc32c_generic ext4 veth bridge nf_tables nft_numgen sch_tbf
  mkfs.ext4 -q /dev/vda; mkdir /run/work; mount /dev/vda /run/work
  seed=$(<"$WORK/seed") versions=(4.2 3)
  git config --system safe.directory '*'
  while sleep 20; do cp "/run/work/$seed"/*.jsonl /out 2>/dev/null || true; done &
  driver=("$here/check.py" --nfs --workload "$(<"$WORK/workload")" --work)
  [[ $(<"$WORK/workload") != History ]] || driver=("$here/campaigns.py" --venue nfs)
  NFS_VERSION=${versions[seed % 2]} PYTHONDONTWRITEBYTECODE=1 /usr/bin/python3 "${driver[@]}" /run/work \
    --seed "$seed" --count 1 --binary "$WORK/logstep" >/out/verdict 2>&1 || true
  find /run/work -maxdepth 2 -name '*.jsonl' -exec cp {} /out \;
  # The usual way down would wait for the mounts, whose server may have gone.
  echo o >/proc/sysrq-trigger; sleep 60
fi

workload=Small
while (($#)); do
  case $1 in --seed) seed=$2 ;; --binary) binary=$2 ;; --work) work=$2 ;; --workload) workload=$2 ;; esac
  shift 2
done
# A guest cannot see into /dev/shm, where the records may be. All guests share one kernel.
kernels=$here/../target/tmp/guests guest=$(mktemp -d /var/tmp/logstep-guest-XXXXXX)
trap 'rm -rf "$guest"' EXIT
trap 'trap "" TERM; kill 0; exit 1' TERM
mkdir -p "$kernels" "$work/$seed"
flock "$kernels" "$here/../rig/guests.sh" "$kernels" 0 "$0" >/dev/null
ln -sr "$kernels"/{kernel,initrd.cpio} "$guest"
strip -o "$guest/logstep" "$binary"
echo "$seed" >"$guest/seed"; echo "$workload" >"$guest/workload"
CORES=3 MEMORY=3G LIMIT=1500 "$here/../rig/guests.sh" "$guest" 1 "$0" >"$work/$seed/console" &
wait $!
cp "$guest"/out/*.jsonl "$work/$seed" || true
cat "$guest/out/verdict"
grep -q '^ok ' "$guest/out/verdict"
