#!/bin/bash
# A cluster on one machine, to break at will: hosts in network namespaces, and one throttled file
# server that each host mounts for itself at DIR/shared. You see the same files there.
# A rig is named by its folder, so any number can be up at once. None touches the machine's own
# network. Needs root, and Debian's iproute2, nftables and the packages named in fileserver.sh.
#
#   rig.sh up DIR HOSTS [MBIT]     hosts 0, 1, ... and the server, `fs`; prints the list for --hosts
#   rig.sh exec DIR HOST CMD...    runs a command on a host
#   rig.sh cut DIR SOME OTHERS     loses all packets between two lists, such as 0,1 and 2,3,fs
#   rig.sh mute DIR SOME OTHERS    loses only those from the first list to the second
#   rig.sh stall DIR               freezes the file server
#   rig.sh lose DIR PERCENT HOST   loses some of a host's packets, each way
#   rig.sh choke DIR KBYTES HOST   limits the file data that a host writes, a second; at 0 no write
#                                  returns. Its other traffic, and its look-ups of names, are spared
#   rig.sh heal DIR                ends every cut, stall, loss and choke
#   rig.sh throttle DIR MBIT       sets the server's link, each way; 800 Mbit/s at first
#   rig.sh throttle DIR MBIT HOST  sets a host's link, which has no limit at first
#   rig.sh served DIR              prints the bytes that the server has sent so far
#   rig.sh received DIR            prints those that it has received
#   rig.sh down DIR                kills all that runs in the rig, and deletes DIR
#
# RIG_FILESERVER names a script to use in place of fileserver.sh. `stall` and `choke` then do nothing.
# If RIG_OWNER is a process ID, the rig goes down by itself when that process ends. For example:
#
#   hosts=$(rig/rig.sh up /tmp/rig 3)
#   for i in 0 1 2; do
#     rig/rig.sh exec /tmp/rig $i logstep stream --input /usr/share/dict/words \
#       --output /tmp/rig/shared/out --nodes 2 --hosts $hosts --host-index $i --port 7000 &
#   done
#   rig/rig.sh cut /tmp/rig 0 1,2; wait; rig/rig.sh down /tmp/rig
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
self=$(realpath "$0")
fileserver=${RIG_FILESERVER:-$(dirname "$self")/fileserver.sh}

rig_up() {
  local hosts=$1 host list=()
  ((hosts >= 1 && hosts <= 250)) || fail "a rig has 1 to 250 hosts"
  mkdir "$dir"
  touch "$dir/log"
  trap 'cat "$dir/log" >&2; rig_down' EXIT
  {
    if [[ ${RIG_OWNER:-} ]]; then
      setsid --fork sh -c 'tail --pid "$RIG_OWNER" -f /dev/null & echo $! >"$1/watcher"
        wait $! && exec "$0" down "$1"' "$self" "$dir"
    fi
    ip netns add "$name-switch"
    ip -n "$name-switch" link add bridge0 up type bridge
    plug_in fs
    rig_throttle "${2:-800}"
    on fs setsid "$fileserver" serve "$dir/server" "$(address fs)"
    for ((host = 0; host < hosts; host++)); do
      plug_in "$host"
      boot "$host"
      list+=("$(address "$host")")
    done
    # The view from outside is never cut off, throttled or stale.
    on fs setsid "$fileserver" mount "$(address fs)" "$dir/shared" \
      -o mfsattrcacheto=0,mfsentrycacheto=0,mfsdirentrycacheto=0,mfscachemode=NO
    await_storage
  } </dev/null >>"$dir/log" 2>&1
  trap - EXIT
  (IFS=, && echo "${list[*]}")
}

rig_exec() {
  exec nsenter --target "$(<"$dir/host-$1.pid")" --net --mount --uts \
    env --chdir "$PWD" -- "${@:2}"
}

rig_cut() {
  rig_mute "$1" "$2"
  rig_mute "$2" "$1"
}

# The receiver drops the packets, so that the sender hears of no error.
rig_mute() {
  local from to senders=
  for from in ${1//,/ }; do senders+="$(address "$from"),"; done
  for to in ${2//,/ }; do on "$to" nft add element ip rig unheard "{ $senders }"; done
}

rig_lose() {
  local member drop="numgen random mod 10000 < $(awk "BEGIN { print int($1 * 100) }") drop"
  for member in $(members); do
    case $member in
    switch) ;;
    "$2") on "$member" nft add rule ip rig faults "$drop" ;;
    *) on "$member" nft add rule ip rig faults ip saddr "$(address "$2")" "$drop" ;;
    esac
  done
}

# Port 9422 is the chunk server's. Requests to read are small, and get through.
rig_choke() {
  local excess="limit rate over $1 kbytes/second burst 128 kbytes"
  (($1 > 0)) || excess=
  on fs nft add rule ip rig faults ip saddr "$(address "$2")" tcp dport 9422 meta length gt 200 "$excess" drop
}

rig_stall() {
  signal_server STOP
}

rig_heal() {
  local member
  signal_server CONT
  for member in $(members); do
    [[ $member == switch ]] || on "$member" nft "flush set ip rig unheard; flush chain ip rig faults"
  done
}

rig_throttle() {
  local limit=(root tbf rate "$1mbit" burst 256kb latency 50ms)
  on "${2:-fs}" tc qdisc replace dev eth0 "${limit[@]}"
  on switch tc qdisc replace dev "port-${2:-fs}" "${limit[@]}"
}

rig_served() {
  on fs awk '$1 == "eth0:" { print $10 }' /proc/net/dev
}

rig_received() {
  on fs awk '$1 == "eth0:" { print $2 }' /proc/net/dev
}

rig_down() {
  local member pids
  for member in $(members); do
    # Again and again, since a process may fork while it is being killed.
    for _ in {1..100}; do
      pids=$(ip netns pids "$name-$member")
      [[ $pids ]] || break
      kill -KILL $pids 2>/dev/null || true
      sleep 0.02
    done
    ip netns delete "$name-$member"
  done
  umount --lazy --no-canonicalize "$dir/shared" 2>/dev/null || true
  if [[ -e $dir/watcher ]]; then kill "$(<"$dir/watcher")" 2>/dev/null || true; fi
  rm -rf --one-file-system "$dir"
}

# Gives a member a network namespace, a link to the switch, and a set of senders not to hear.
plug_in() {
  ip netns add "$name-$1"
  ip -n "$name-switch" link add "port-$1" type veth peer eth0 netns "$name-$1"
  ip -n "$name-switch" link set "port-$1" master bridge0 up
  ip -n "$name-$1" -batch - <<COMMANDS
address add $(address "$1")/24 dev eth0
link set eth0 up
link set lo up
COMMANDS
  on "$1" nft -f - <<'RULES'
table ip rig {
  set unheard { type ipv4_addr; }
  chain faults {}
  chain input {
    type filter hook input priority 0
    iifname "eth0" ip saddr @unheard drop
    iifname "eth0" jump faults
  }
}
RULES
}

# Gives a host its own name and its own mount. A sleeping process keeps both alive.
boot() {
  on "$1" unshare --mount --uts setsid sh -ec '
    hostname "host$1"
    "$0" mount "$2" "$3/shared"
    sleep infinity &
    echo $! >"$3/host-$1.pid"' "$fileserver" "$1" "$(address fs)" "$dir"
}

# The server's two halves take a moment to find each other.
await_storage() {
  for _ in {1..600}; do
    (($(stat --file-system --format %a "$dir/shared") == 0)) || return 0
    sleep 0.1
  done
  fail "the file server offers no space"
}

signal_server() {
  local pid
  for pid in $(ip netns pids "$name-fs"); do
    case $(cat "/proc/$pid/comm" 2>/dev/null) in mfsmaster | mfschunkserver) kill "-$1" "$pid" ;; esac
  done
}

on() { nsenter "--net=/run/netns/$name-$1" "${@:2}"; }
members() { ip netns list 2>/dev/null | sed -n "s/^$name-\([^ ]*\).*/\1/p"; }
address() { if [[ $1 == fs ]]; then echo 10.213.0.254; else echo "10.213.0.$(($1 + 1))"; fi; }
fail() { echo "rig: $*" >&2; exit 1; }

case ${1:-}:$# in
up:[34] | exec:[4-9] | exec:??* | cut:4 | mute:4 | lose:4 | choke:4 | stall:2 | heal:2 | throttle:[34] | served:2 | received:2 | down:2) ;;
*) sed -n '2,/^[^#]/s/^# \?//p' "$self" >&2; exit 2 ;;
esac
((EUID == 0)) || fail "namespaces and mounts need root"
dir=$(realpath -m "$2")
name=rig$(md5sum <<<"$dir" | cut -c -8)
[[ $1 == up || $(members) ]] || fail "no rig is up at $dir"
"rig_$1" "${@:3}"
