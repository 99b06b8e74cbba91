#!/bin/bash
# Runs logstep to the end, through as many allocations as it takes:
#
#   sbatch --nodes=100-128 campaign.sbatch call --reference ref.fa --samples sheet.csv --output calls
#   logstep status calls.state
#
# A range of hosts lets a requeued job start on fewer. Options to sbatch override those below.
#
#SBATCH --job-name=logstep
#SBATCH --time=12:00:00
# --exclusive gives all of a host's cores, but only the site's default of its memory.
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --ntasks-per-node=1
# The job keeps its other hosts when one fails.
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# Five minutes before the time limit, logstep is told to save and stop. SIGTERM only makes the host
# that gets it save and leave, as when it is rebooted.
#SBATCH --signal=USR1@300

# It gives up once it has been requeued so many times in a row in vain, with nothing more saved.
most_in_vain=3
# One task of a job array has the whole array's id, by which Slurm would requeue all the others too.
this_job=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
this_job=${this_job:-$SLURM_JOB_ID}
# Its own files are hidden, since a resume is refused if a name that tasks have listed comes or goes.
in_vain=.logstep-$SLURM_JOB_ID.in-vain
# Each host leaves a file here that is named after its exit status.
export LOGSTEP_EXITS=$PWD/.logstep-$SLURM_JOB_ID.exits
rm -rf "$LOGSTEP_EXITS" && mkdir "$LOGSTEP_EXITS"
trap 'rm -rf "$LOGSTEP_EXITS"' EXIT

for word; do
  case ${previous-} in
  --output) output=$word ;;
  --state) state=$word ;;
  esac
  case $word in
  --output=*) output=${word#*=} ;;
  --state=*) state=${word#*=} ;;
  esac
  previous=$word
done
state=${state:-${output%/}.state}

# Whether a field is the same in the status from before and that from after.
is_same() { [[ $(grep -o "\"$1\":[^,}]*" <<<"$before") == $(grep -o "\"$1\":[^,}]*" <<<"$after") ]]; }
finish() { rm -f "$in_vain"; exit "$1"; }

knows_before=true
before=$(logstep status --json "$state" 2>/dev/null) || [[ ! -e $state/log ]] || knows_before=false

# If the host that runs this script fails, Slurm would keep the others idle. So two of them watch it.
if ((${SLURM_JOB_NUM_NODES:-1} > 1)); then
  watch='trap "" USR1; until sinfo -h -n "$0" -t down -o %N | grep -q .; do sleep 10; done
    scontrol requeue "$1"'
  watchers=$((SLURM_JOB_NUM_NODES > 2 ? 2 : 1))
  srun --export=ALL --overlap --mem=0 --no-kill --kill-on-bad-exit=0 --exclude="$SLURMD_NODENAME" --nodes=$watchers \
    --ntasks=$watchers --ntasks-per-node=1 sh -c "$watch" "$SLURMD_NODENAME" "$this_job" &>/dev/null &
fi

# Some sites end a whole step when one of its tasks ends, so say that this one is to go on.
srun --export=ALL --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none logstep "$@"
status=$?

# srun gives the worst status of its tasks, which for a host that was lost, has left or has failed
# alone says nothing of the job. So ask, unless the command has failed on every host.
was_interrupted() { ((status == 75 || status > 128)) || [[ -e $LOGSTEP_EXITS/75 ]]; }
was_interrupted || [[ $status != 0 && -e $LOGSTEP_EXITS/0 ]] || finish $status
after=$(logstep status --json "$state")
# An ending counts only in a new epoch. Until a launch has begun, the status is the earlier job's.
# The job's own state comes first. Each sample has one too.
if $knows_before && ! is_same epoch; then
  case $after in
  '{"state":"complete"'*) finish 0 ;;
  '{"state":"failed"'*) finish 1 ;;
  esac
fi
was_interrupted || finish $status

is_same saved_phases && is_same saved_tasks || rm -f "$in_vain"
if [[ -e $in_vain ]] && (($(wc -l <"$in_vain") >= most_in_vain)); then
  echo "giving up: requeued $most_in_vain times, and nothing more is saved" >&2
  finish $status
fi
echo >>"$in_vain" || finish $status
echo "requeueing, to go on from what is saved" >&2
# Requeueing sends this script SIGTERM.
trap '' TERM
scontrol requeue "$this_job" || { echo "the work is saved: submit the job again" >&2; finish 1; }
exit 75
