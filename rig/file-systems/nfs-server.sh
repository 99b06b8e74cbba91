#!/bin/bash
# Linux's NFS in place of ../fileserver.sh: give rig.sh this script as RIG_FILESERVER. It needs a kernel
# with NFS, such as a guest of ../guests.sh has, and serves one rig until that kernel is shut down.
#
#   nfs-server.sh serve DATA_DIR ADDRESS
#   nfs-server.sh mount ADDRESS DIR [OPTION...]   NFS_VERSION is 4.2 or 3. Any option, which rig.sh gives for
#                                                 its view from outside, shows the server's own folder instead
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
exported=/run/export

serve() {
  modprobe -a nfsd nfsv3 nfsv4
  mkdir -p "$1" $exported /run/rpcbind /var/lib/nfs/v4recovery
  mount --bind "$1" $exported
  mount -t nfsd nfsd /proc/fs/nfsd
  rpcbind
  exportfs -o rw,sync,no_root_squash,no_subtree_check,fsid=0 "*:$exported"
  rpc.mountd
  rpc.nfsd --grace-time 10 8
}

attach() {
  mkdir -p "$2"
  if (($# > 2)); then
    mount --bind $exported "$2"
  elif [[ ${NFS_VERSION:-4.2} == 3 ]]; then
    mount -t nfs -o vers=3,hard,nolock "$1:$exported" "$2"
  else
    mount -t nfs -o vers=4.2,hard "$1:/" "$2"
  fi
}

case ${1:-}:$# in
serve:3) serve "$2" ;;
mount:[3-9]) attach "${@:2}" ;;
*) sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2; exit 2 ;;
esac
