#!/bin/bash
# A real network file server (MooseFS, a POSIX cluster file system with a FUSE client) to stand in
# for the parallel file system. Needs root, /dev/fuse, and Debian's moosefs-master,
# moosefs-chunkserver and moosefs-client. It lets in anyone who can reach it.
#
#   fileserver.sh serve DATA_DIR ADDRESS          ADDRESS is the server's own, and not 127.x
#   fileserver.sh mount ADDRESS DIR [OPTION...]   the options go to mfsmount
#
# Throttle it from outside, on the server's link, as rig.sh does.
set -euo pipefail

serve() {
  local data address=$2
  data=$(realpath -m "$1")
  mkdir -p "$data"/{meta,chunkmeta,chunks}
  [[ -e $data/meta/metadata.mfs.back ]] || printf 'MFSM NEW' >"$data/meta/metadata.mfs"
  echo "* / rw,alldirs,admin,maproot=0:0" >"$data/exports"
  echo "$data/chunks" >"$data/disks"
  cat >"$data/master.cfg" <<CONFIG
WORKING_USER = root
WORKING_GROUP = root
DATA_PATH = $data/meta
EXPORTS_FILENAME = $data/exports
CONFIG
  cat >"$data/chunks.cfg" <<CONFIG
WORKING_USER = root
WORKING_GROUP = root
DATA_PATH = $data/chunkmeta
HDD_CONF_FILENAME = $data/disks
HDD_FSYNC_BEFORE_CLOSE = 1
MASTER_HOST = $address
CONFIG
  mfsmaster -c "$data/master.cfg" -a start
  mfschunkserver -c "$data/chunks.cfg" start
}

mount() {
  mkdir -p "$2"
  # Small caches, so that a thousand clients fit on small machines.
  mfsmount "$2" -H "$1" -o mfsreadaheadsize=32,mfswritecachesize=32 "${@:3}"
  # Deleted files give their space back at once.
  mfssettrashtime 0 "$2" >/dev/null
}

case ${1:-}:$# in
serve:3 | mount:[3-9]) "$@" ;;
*) sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2; exit 2 ;;
esac
