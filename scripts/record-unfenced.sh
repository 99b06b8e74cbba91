#!/bin/bash
# Records jobs of d638dbd3 whose tasks have changed shared files, for the tests in
# crates/cli/tests/processes/upgrades/unfenced.rs. It needs root.
#
#   scripts/record-unfenced.sh PROGRAM ARCHIVE.tar.zst
#
# Each folder of /mnt/project has a mapper `map.sh`, a finished job `done`, and an unfinished one, `half`.
set -euo pipefail
if [[ ${1-} != --inside ]]; then
  exec unshare --mount --uts --net "$0" --inside "$(realpath "$1")" "$(realpath "$2")"
fi
mount -t tmpfs tmpfs /mnt
mkdir -p /mnt/release /mnt/project
cp "$2" /mnt/release/logstep
ip link set lo up
# A state folder keeps its host's table of mounts, and this machine's are of no use there.
exec 3>"$3"
cd /
findmnt --raw --noheadings --output TARGET | grep -vE '^/($|mnt|proc|dev|sys)' | sort -r | xargs -r umount --lazy

stream() {
  env -i LC_ALL=C PYTHONDONTWRITEBYTECODE=1 PATH=/mnt/release:/usr/bin:/bin PYTHONPATH=/mnt/release/python \
    logstep stream --input input --task-lines 100 --map 'sh map.sh' --reduce 'cut -f1 | uniq -c' --threads 1 "$@"
}

# FOLDER MAPPER. The later tasks of `half` fail on a host of this name.
begin() {
  mkdir "/mnt/project/$1" && cd "/mnt/project/$1"
  seq 1000 | awk '{ print $1 % 7 "\t" $1 }' >input
  printf '%s\n' '[ "$LOGSTEP_TASK" -lt 6 ] || [ "$(uname -n)" != unlucky ] || exit 1' "$2" >map.sh
  mkdir data
  hostname unlucky
}

finish() {
  hostname lucky
  stream --output done
}

# The first task builds an index, and all read it.
begin index 'ls data >&2; [ -e data/index ] || { mkdir data/draft; echo key >data/draft/word; mv data/draft data/index; }
sed "s/^/$(cat data/index/word)/"'
stream --output half --keep-going && exit 1
finish

# Each task makes a file, rewrites another, and adds to a log.
begin results 'echo $LOGSTEP_TASK | tee data/$(uname -n)-$LOGSTEP_TASK data/last >>data/log; cat data/last >&2; cat'
stream --output half --keep-going && exit 1
finish

tar --create --zstd --format=pax --sort=name --numeric-owner --directory /mnt/project . >&3
