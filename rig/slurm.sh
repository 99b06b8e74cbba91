#!/bin/bash
# A real Slurm on one machine, with hosts h1, h2, ... of two cores each. Needs root, and Debian's
# slurm-wlm and munge. It listens on PORT and the HOSTS ports after it.
#
#   slurm.sh up DIR HOSTS [PORT]    then export SLURM_CONF=DIR/slurm.conf, and use sbatch or srun
#   slurm.sh crash DIR HOST         kills all that runs on a host, such as h2, for good
#   slurm.sh down DIR               kills all that runs in the rig, and deletes DIR
#
# If RIG_OWNER is a process ID, the rig goes down by itself when that process ends.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
self=$(realpath "$0")

slurm_up() {
  local hosts=$1 port=${2:-6900} i
  mkdir "$dir" "$dir/state"
  trap 'tail -n 20 "$dir"/*.log >&2; slurm_down' EXIT
  if [[ ${RIG_OWNER:-} ]]; then
    setsid --fork sh -c 'tail --pid "$RIG_OWNER" -f /dev/null & echo $! >"$1/watcher"
      wait $! && exec "$0" down "$1"' "$self" "$dir" </dev/null >/dev/null 2>&1
  fi
  configure "$hosts" "$port" >"$SLURM_CONF"
  (umask 077 && head -c 128 /dev/urandom >"$dir/munge.key")
  boot munge munged --foreground --force --key-file "$dir/munge.key" --socket "$dir/munge.socket" \
    --pid-file "$dir/state/munge.pid" --seed-file "$dir/state/munge.seed"
  await "munge to start" test -S "$dir/munge.socket"
  boot controller slurmctld -D
  await "the controller to start" scontrol ping
  for ((i = 1; i <= hosts; i++)); do boot "h$i" slurmd -D -N "h$i"; done
  await "the hosts to be idle" idle "$hosts"
  trap - EXIT
}

# Left to itself, Slurm would take five minutes to notice.
slurm_crash() {
  halt "$dir/$1.pid"
  scontrol update NodeName="$1" State=DOWN Reason=crashed
}

slurm_down() {
  local pid_file
  for pid_file in "$dir"/*.pid; do halt "$pid_file"; done
  if [[ -e $dir/watcher ]]; then kill "$(<"$dir/watcher")" 2>/dev/null || true; fi
  rm -rf "$dir"
}

configure() {
  cat <<CONF
ClusterName=rig
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=$2
SlurmUser=root
# A requeued job waits until its old credential has expired.
AuthInfo=socket=$dir/munge.socket,cred_expire=5
SchedulerParameters=sched_interval=1,batch_sched_delay=0
StateSaveLocation=$dir/state
SlurmctldPidFile=$dir/state/controller.pid
SlurmdPidFile=$dir/state/%n.pid
SlurmdSpoolDir=$dir/state/%n
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
# The hosts are not what the machine looks like.
SlurmdParameters=config_overrides
PartitionName=all Nodes=ALL Default=YES State=UP
CONF
  for ((i = 1; i <= $1; i++)); do
    echo "NodeName=h$i NodeHostname=h$i NodeAddr=127.0.0.$i Port=$(($2 + i)) CPUs=2"
  done
}

# Each daemon gets a namespace of process IDs, so that one signal ends all that it has started.
boot() {
  setsid --fork sh -c 'echo $$ >"$0"; exec "$@"' "$dir/$1.pid" \
    unshare --pid --mount-proc --kill-child bash -c '"$@" & wait' init "${@:2}" \
    </dev/null >"$dir/$1.log" 2>&1
}

halt() {
  if [[ -e $1 ]]; then kill -KILL "$(<"$1")" 2>/dev/null || true; fi
  rm -f "$1"
}

await() {
  local end=$((SECONDS + 300))
  while ((SECONDS < end)); do
    if "${@:2}" >/dev/null 2>&1; then return; fi
    sleep 0.1
  done
  fail "waited in vain for $1"
}

idle() { [[ $(sinfo --noheader --format '%D %t') == "$1 idle" ]]; }
fail() { echo "slurm: $*" >&2; exit 1; }

case ${1:-}:$# in
up:[34] | crash:3 | down:2) ;;
*) sed -n '2,/^[^#]/s/^# \?//p' "$self" >&2; exit 2 ;;
esac
((EUID == 0)) || fail "Slurm's daemons need root"
dir=$(realpath -m "$2")
export SLURM_CONF=$dir/slurm.conf
[[ $1 == up || -e $SLURM_CONF ]] || fail "no Slurm is up at $dir"
"slurm_$1" "${@:3}"
