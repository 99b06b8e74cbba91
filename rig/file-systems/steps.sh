# In place of scenario.sh, by SCENARIO=steps: three hosts run steps.py. It is stopped in its second step and
# resumed, run again once it has finished, and at last run afresh with the first host killed in that step,
# and resumed.
host_count=3

say() { echo "[${SECONDS}s] $*"; }
await() { until [[ -e $signals/$1 ]]; do sleep 0.2; done; }
make_input() { :; }

# HOST WORD: returns once all hosts have come here.
meet() {
  touch "$signals/$2.$1"
  for other in 0 1 2; do await "$2.$other"; done
}

# HOST: in the background.
start_script() {
  HOST=$1 signals=$signals PATH=$(dirname "$logstep"):$PATH PYTHONPATH=$here/../../python \
    setsid /usr/bin/python3 -B "$here/steps.py" "$hosts" </dev/null &
}

# HOST FOLDER: starts the job there, and returns once it is held in its second step, or has failed.
begin() {
  (($1)) || { mkdir "$shared/$2"; rm -f "$signals/reached"; touch "$signals/hold"; }
  meet "$1" "begin-$2"
  until cd "$shared/$2"; do sleep 1; done
  start_script "$1"
  while [[ ! -e $signals/reached ]] && kill -0 $!; do sleep 0.2; done
}

# HOST NAME: waits for the script, and checks the answer as this host sees it.
ends_well() {
  wait $!; local status=$?
  meet "$1" "$2"
  [[ $status == 0 && $(cat table) == $'45\n846\n15264' && -e out/checksums.tsv ]] && say "$2 is right on host $1" ||
    { say "$2 is WRONG on host $1, with status $status"; false; }
}

# HOST NAME
scenario() {
  local status=0
  begin "$1" stopped
  kill $!; wait $!; (($? == 75)) || status=1
  meet "$1" stopped; rm -f "$signals/hold"
  start_script "$1"; ends_well "$1" "resumed-$2" || status=1
  start_script "$1"; ends_well "$1" "rerun-$2" || status=1
  begin "$1" killed
  if (($1 == 0)); then
    kill -9 -- -$!; rm "$signals/hold"
  else
    wait $!; (($? == 75)) || status=1
  fi
  meet "$1" lost
  start_script "$1"; ends_well "$1" "killed-$2" || status=1
  return $status
}
