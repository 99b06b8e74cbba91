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
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
# The job keeps its other hosts when one fails. If that one ran this script, Slurm requeues the job.
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
# Five minutes before the time limit, logstep is told to save and stop.
#SBATCH --signal=USR1@300

# Some sites end a whole step when one of its tasks ends, so say that this one is to go on.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none logstep "$@"
status=$?

# srun gives the worst status of its tasks, which for a lost host says nothing of the job. So ask.
while (($#)); do
  case $1 in
  --output) state=${state:-${2%/}.state} ;;
  --output=*) output=${1#*=} state=${state:-${output%/}.state} ;;
  --state) state=$2 ;;
  --state=*) state=${1#*=} ;;
  esac
  shift
done
if ((status == 0 || status == 75 || status > 128)); then
  case $(logstep status --json "$state") in
  *'"state":"complete"'*) exit 0 ;;
  *'"state":"failed"'*) exit 1 ;;
  esac
  echo "requeueing, to go on from what is saved" >&2
  # Requeueing sends this script SIGTERM.
  trap '' TERM
  scontrol requeue "$SLURM_JOB_ID"
  exit 75
fi
exit $status
