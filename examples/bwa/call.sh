#!/bin/bash
# The reducer: all the aligned reads of some contigs on stdin, and their VCF records.
set -euo pipefail
reference=$LOGSTEP_SHARED/$1
{
  # The contigs keep the keys' order, or the output would depend on which reducer gets which.
  cut -f 1,2 "$reference.fai" | LC_ALL=C sort | awk '{ print "@SQ\tSN:" $1 "\tLN:" $2 }'
  cut -f 2-
} |
  # What does not fit in memory goes to shared storage, since nodes have no disks. samtools removes it again.
  samtools sort -u -T "$LOGSTEP_OUT/sort" - |
  bcftools mpileup -Ou -f "$reference" - |
  bcftools call -mv -Ou |
  bcftools view --no-header
