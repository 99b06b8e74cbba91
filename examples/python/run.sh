#!/bin/sh
# Counts the 11-mers of a FASTQ file, with a mapper and a reducer in Python.
#   run.sh READS.fq OUT [cluster options]
set -eu
here=$(dirname "$0") reads=$1 out=$2
shift 2

# --task-lines, a multiple of 4, keeps each read in one task. --share brings the scripts to every
# host, and makes the job refuse to resume if one has been edited.
exec logstep stream --input "$reads" --output "$out" --task-lines 4000 \
  --share "$here/kmers.py" "$here/total.py" \
  --map 'python3 "$LOGSTEP_SHARED/kmers.py" 11' \
  --combine 'python3 "$LOGSTEP_SHARED/total.py"' \
  --reduce 'python3 "$LOGSTEP_SHARED/total.py"' \
  "$@"
