#!/bin/bash
# Runs scenario.sh on Linux's NFS, versions 4.2 and 3, in three QEMU guests: a server and two hosts.
# Needs root, Debian's nfs-kernel-server, and what ../guests.sh needs.
#   nfs.sh WORK_DIR LOGSTEP
here=$(dirname "$(realpath "$0")")
signals=/out shared=/nfs logstep=/run/logstep
source "$here/scenario.sh"

serve() {
  modprobe -a crc32c_generic ext4 nfsd
  mkfs.ext4 -q /dev/vda; mkdir -p /export /run/rpcbind /var/lib/nfs/v4recovery; mount /dev/vda /export
  make_input >/export/in.txt
  mount -t nfsd nfsd /proc/fs/nfsd; rpcbind; rpc.statd
  exportfs -o rw,sync,no_root_squash,no_subtree_check,fsid=0 10.9.0.0/24:/export
  rpc.mountd; rpc.nfsd --grace-time 10 --lease-time 10 8
  touch $signals/serving; await done.0; await done.1
}

be_host() {
  modprobe -a nfsv4 nfsv3; cp "$WORK/logstep" $logstep; mkdir -p $shared /run/rpcbind; rpcbind; rpc.statd
  await serving
  mount -t nfs -o vers=4.2 10.9.0.1:/ $shared && scenario "$1" v4 && umount -l $shared &&
    mount -t nfs -o vers=3 10.9.0.1:/export $shared && scenario "$1" v3 && touch "$signals/passed.$1"
  touch "$signals/done.$1"
}

# guests.sh runs this script in each guest, with WORK set.
if [[ ${WORK:-} ]]; then
  if (($1 == 0)); then serve; else be_host $(($1 - 1)); fi
  exit
fi
set -e
mkdir -p "$1"
strip -o "$1/logstep" "$2"
LIMIT=600 "$here/../guests.sh" "$1" 3 "$0" >"$1/log"
[[ -e $1/out/passed.0 && -e $1/out/passed.1 ]] || { cat "$1/log"; exit 1; }
grep 'is right' "$1/log"
