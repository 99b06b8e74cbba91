#!/bin/bash
# Races the allgathers on a rig whose hosts have links of MBIT each way, with and without one host
# at a tenth of that. Prints the last of the other hosts to finish, and what storage served.
#   allgather_race.sh DIR HOSTS MIB MBIT "KINDS" "SLOW_HOSTS" ROUNDS
set -euo pipefail
dir=$1 count=$2 mib=$3 mbit=$4 root=$(realpath "$(dirname "$0")/../../..")
rig=$root/rig/rig.sh
hosts=$(RIG_OWNER=$$ "$rig" up "$dir" "$count" "$mbit")
name=rig$(md5sum <<<"$dir" | cut -c -8)
head -c "${mib}M" /dev/urandom >"$dir/shared/file"
limit() {
  local tbf=(root tbf rate "$2mbit" burst 256kb latency 50ms)
  tc -n "$name-$1" qdisc replace dev eth0 "${tbf[@]}"
  tc -n "$name-switch" qdisc replace dev "port-$1" "${tbf[@]}"
}
served() { tc -n "$name-fs" -s qdisc show dev eth0 | awk '/Sent/ { print $2 }'; }
before=$(served); "$rig" exec "$dir" 0 cat "$dir/shared/file" >/dev/null; once=$(($(served) - before))
echo "one plain read moves $once bytes"
for ((round = 0; round < $7; round++)); do for slow in $6; do for kind in $5; do
  for ((i = 0; i < count; i++)); do limit $i $((i == slow ? mbit / 10 : mbit)); done
  sleep 1; before=$(served) start=$(($(date +%s%3N) + 1000)) pids=()
  : >"$dir/times"
  for ((i = 0; i < count; i++)); do
    "$rig" exec "$dir" $i "$root/target/release/examples/allgather_race" \
      "$kind" "$dir/shared/file" "$hosts" $i $start >>"$dir/times" &
    pids+=($!)
  done
  for _ in {1..2000}; do (($(grep -cv "^$slow " "$dir/times") < count - (slow >= 0))) || break; sleep 0.1; done
  kill "${pids[@]}"; wait "${pids[@]}" || true
  awk -v what="$kind slow=$slow" -v slow="$slow" -v served=$(($(served) - before)) -v once="$once" '
    $1 != slow { if ($2 > last) last = $2; if (!seen[$3]++) digests++ }
    END { printf "%s: %.2f s, storage %.3fx, %d digest\n", what, last, served / once, digests }' "$dir/times"
done; done; done
