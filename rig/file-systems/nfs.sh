#!/bin/bash
# Runs scenario.sh on Linux's NFS, versions 4.2 and 3 side by side. Each has a QEMU guest for its server, and one for each host.
# Needs root, Debian's nfs-kernel-server, and what ../guests.sh needs.
#   [SCENARIO=steps] nfs.sh WORK_DIR LOGSTEP
# It exits with 3 if some host never had the file system, and no scenario has failed.
here=$(dirname "$(realpath "$0")")
shared=/nfs logstep=/run/logstep
[[ -z ${WORK:-} ]] || SCENARIO=$(<"$WORK/scenario")
source "$here/${SCENARIO:=scenario}.sh"
guests=$((1 + host_count))

serve() {
  modprobe -a crc32c_generic ext4 nfsd
  mkfs.ext4 -q /dev/vda; mkdir -p /export /run/rpcbind /var/lib/nfs/v4recovery; mount /dev/vda /export
  make_input >/export/in.txt; seq 2 >/export/two.txt; printf .. >/export/parts; : >/export/lines
  mount -t nfsd nfsd /proc/fs/nfsd; rpcbind; rpc.statd
  exportfs -o rw,sync,no_root_squash,no_subtree_check,fsid=0 10.9.0.0/24:/export
  rpc.mountd; rpc.nfsd --grace-time 10 --lease-time 10 8
  touch "$signals/serving"
  for ((host = 0; host < host_count; host++)); do await "done.$host"; done
}

# HOST: host 1 replaces one input and adds another, while host 0's cache still holds the old names.
edits_are_seen() {
  local folder=$shared/edited
  (($1 < 2)) || return 0
  if (($1 == 1)); then
    await cached
    mv "$folder/a" "$shared/old-a" && echo new >"$folder/a" && echo more >"$folder/b"
    touch "$signals/edited"
    return
  fi
  local run=("$logstep" stream --input "$folder" --output "$shared/sorted" --threads 1 --overwrite --quiet)
  mkdir "$folder" && echo old >"$folder/a" && "${run[@]}"
  touch "$signals/cached"; await edited
  "${run[@]}" && [[ $(cat "$shared"/sorted/part-*) == $'more\nnew' ]] && say "the edited job is right"
}

# HOST: each host's task writes a file of its own, and neither closes that until both have. Its part of one file is declined.
tasks_write_files() {
  local code='$n = $ENV{LOGSTEP_TASK}; ($shared, $signals) = @ARGV;
    sub meet { open SIGN, ">", "$signals/@_.$n"; sleep 1 until -e "$signals/@_." . (1 - $n) }
    meet "ready";
    open PARTS, "+<", "$shared/parts" and die; open PARTS, "<", "$shared/parts" or die;
    open OWN, ">>", "$ENV{LOGSTEP_OUT}/$n" or die; syswrite OWN, "x" or die;
    meet "written"; syswrite OWN, $n or die'
  local map="perl -e '$code' $shared $signals"
  "$logstep" stream --input "$shared/two.txt" --task-lines 1 --output "$shared/written" --map "$map" --host-path "$signals" \
    --hosts "$hosts" --host-index "$1" --nodes 1 --threads 1 --memory 128MiB --start-wait 5m --quiet || return
  [[ $(cat "$shared"/written/files/{0,1}) == x0x1 ]] && say "the folder with the files of two hosts is right"
}

be_host() {
  modprobe -a nfsv4 nfsv3; cp "$WORK/logstep" $logstep; mkdir -p $shared /run/rpcbind; rpcbind; rpc.statd
  await serving
  mount -t nfs -o "vers=$version" "$server:$folder" $shared && touch "$signals/mounted.$1" &&
    scenario "$1" "v$version" && edits_are_seen "$1" && tasks_write_files "$1" && touch "$signals/passed.$1"
  touch "$signals/done.$1"
}

# guests.sh runs this script in each guest, with WORK set.
if [[ ${WORK:-} ]]; then
  if (($1 < guests)); then version=4.2 first=1 folder=/; else version=3 first=$((guests + 1)) folder=/export; fi
  server=10.9.0.$first hosts=$(seq -s, -f 10.9.0.%g $((first + 1)) $((first + host_count)))
  signals=/out/$version; mkdir -p $signals
  if (($1 % guests == 0)); then serve; else be_host $(($1 % guests - 1)); fi
  exit
fi
set -e
mkdir -p "$1"
strip -o "$1/logstep" "$2"
echo "$SCENARIO" >"$1/scenario"
LIMIT=${LIMIT:-600} "$here/../guests.sh" "$1" $((2 * guests)) "$0" >"$1/log" || status=$?
for signals in "$1"/out/{4.2,3}; do
  if (($(ls "$signals" | grep -c ^mounted) < host_count)); then
    is_unmounted=yes
  elif (($(ls "$signals" | grep -c ^passed) < host_count)); then
    cat "$1/log"; exit 1
  fi
done
[[ -z ${is_unmounted:-} ]] || { cat "$1/log"; exit 3; }
((${status:-0} == 0)) || exit 1
grep 'is right' "$1/log"
