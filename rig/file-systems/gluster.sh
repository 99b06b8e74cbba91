#!/bin/bash
# Runs scenario.sh on GlusterFS, with a FUSE client for each host. It all happens in namespaces of
# its own, and ends with the script. Needs root, /dev/fuse, and Debian's glusterfs-server and glusterfs-client.
#   [SCENARIO=steps|long-cache] gluster.sh WORK_DIR LOGSTEP
# It exits with 3 if the file system did not come up, before logstep has run.
set -u
[[ $$ == 1 ]] || exec timeout 600 unshare --net --mount --pid --uts --fork --mount-proc --kill-child "$0" "$@"
export here=$(dirname "$(realpath "$0")") logstep=$(realpath "$2") work=$(realpath -m "$1")
source "$here/${SCENARIO:-scenario}.sh"
export shared=$work/shared signals=$work/signals hosts=$(seq -s, -f 10.9.0.%g 2 $((host_count + 1)))
rm -rf "$work"; mkdir -p "$work"/{shared,signals,state,log,brick1,brick2}; cd "$work" || exit

mount -t tmpfs tmpfs /run; hostname server
printf '127.0.0.1 localhost\n10.9.0.1 server\n' >hosts; mount --bind hosts /etc/hosts
: >resolv.conf; mount --bind resolv.conf /etc/resolv.conf
ip link set lo up; ip link add br0 up type bridge; ip addr add 10.9.0.1/24 dev br0
mkdir -p /var/lib/glusterd /var/log/glusterfs
mount --bind state /var/lib/glusterd; mount --bind log /var/log/glusterfs; glusterd
gluster --mode=script volume create shared 10.9.0.1:"$work"/brick{1,2} force && gluster volume start shared || exit 3

be_host() {
  source "$here/${SCENARIO:-scenario}.sh"
  until ip link set eth0 up 2>/dev/null; do sleep 0.1; done
  ip link set lo up; ip addr add "10.9.0.$(($1 + 2))/24" dev eth0
  # A client's greetings of the two bricks may race. It then gives one up, and its log says "Needs remount".
  until glusterfs --volfile-server=10.9.0.1 --volfile-id=shared ${mount_options-} "$shared" &&
    (($(cat "$shared"/.meta/graphs/active/shared-client-?/private | grep -c '^connected = 1') == 2)); do
    say "mounting again"; umount --lazy "$shared"; sleep 0.2
  done
  touch "$signals/mounted.$1"; await started
  if (($1 == 0)); then make_input >"$shared/in.txt"; touch "$signals/input"; fi
  await input
  scenario "$1" gluster && touch "$signals/passed.$1"
}
export -f be_host
for ((host = 0; host < host_count; host++)); do
  unshare --net --mount bash -c "touch signals/apart.$host; be_host $host" >"host$host.log" 2>&1 &
  until [[ -e signals/apart.$host ]]; do sleep 0.1; done
  ip link add "host$host" up master br0 type veth peer eth0 netns $!
done
until (($(ls signals | grep -c ^mounted) == host_count)); do
  ((SECONDS < 120)) || { tail -n 50 host?.log; exit 3; }
  sleep 0.1
done
touch signals/started
wait
(($(ls signals | grep -c ^passed) == host_count)) || { tail -n 50 host?.log; exit 1; }
grep -h 'is right' host?.log
