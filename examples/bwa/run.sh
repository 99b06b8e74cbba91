#!/bin/sh
# Calls one sample's variants with an aligner and a caller of your own: here bwa and bcftools.
# Run `bwa index` and `samtools faidx` on the reference first. OUT/part-* hold the VCF records.
#   run.sh REF.fa INTERLEAVED.fq OUT [cluster options]
set -eu
here=$(dirname "$0") reference=$1 reads=$2 out=$3
name=$(basename "$reference")
shift 3

# Storage serves the index once, however many hosts there are. --task-lines, a multiple of 8, keeps
# mates together. Each task loads the index anew, so give a large genome far larger tasks.
exec logstep stream --input "$reads" --output "$out" --task-lines "${TASK_LINES:-16000}" \
  --share "$reference" "$reference".fai "$reference".amb "$reference".ann "$reference".bwt \
  "$reference".pac "$reference".sa "$here/align.sh" "$here/call.sh" \
  --map "bash \"\$LOGSTEP_SHARED/align.sh\" '$name'" \
  --reduce "bash \"\$LOGSTEP_SHARED/call.sh\" '$name'" \
  "$@"
