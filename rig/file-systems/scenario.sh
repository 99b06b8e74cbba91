# What two hosts do on a shared file system. Sourced by the scripts beside it, which set:
#   logstep  the program     shared  the mount     signals  a folder in which the hosts leave each other word
#   hosts    their addresses, with a comma between
host_count=2

say() { echo "[${SECONDS}s] $*"; }
await() { until [[ -e $signals/$1 ]]; do sleep 0.2; done; }

make_input() { seq 100000 | awk '{ print "w" ($1 * 7919) % 5003 "\t" $1 }'; }

# HOST OUTPUT MAPPER
set_command() {
  command=("$logstep" stream --input "$shared/in.txt" --output "$shared/$2" --map "$3" --reduce 'uniq -c'
    --task-lines 4000 --hosts "$hosts" --host-index "$1" --nodes 2 --threads 1 --memory 128MiB
    --save-every 1s)
}

# Runs the job to its end, and checks the answer as this host sees it.
job() {
  set_command "$@"
  "${command[@]}" 2>&1 | cat
  ((PIPESTATUS[0] == 0)) && cmp <(cat "$shared/$2"/part-*) <(make_input | cut -f1 | LC_ALL=C sort | uniq -c) &&
    say "$2 is right on host $1"
}

# HOST NAME: a plain job, and then one whose leader is killed after a save. The other host finishes that.
# The first has looked for the output meanwhile, so its cache may hide it when the command is run again.
scenario() {
  local slow='sleep 1; cut -f1' status=0
  # Looking for the output first has this host's cache hold it as absent.
  test -e "$shared/plain-$2"
  job "$1" "plain-$2" 'cut -f1' || status=1
  touch "$signals/plain-$2.$1"; await "plain-$2.$((1 - $1))"
  if (($1 == 0)); then
    set_command 0 "killed-$2" "$slow"
    setsid "${command[@]}" >"$signals/killed-$2.log" 2>&1 &
    until grep -q 'saved phase' "$signals/killed-$2.log"; do sleep 0.2; done
    kill -9 -- -$!
    say "killed host 0"
    [[ ! -e $shared/killed-$2 ]] || status=1
    await "finished-$2"
  fi
  job "$1" "killed-$2" "$slow" || status=1
  touch "$signals/finished-$2"
  return $status
}
