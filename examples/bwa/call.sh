#!/bin/bash
# The reducer: all the aligned reads of some contigs on stdin, and their VCF records.
set -euo pipefail
reference=$LOGSTEP_SHARED/$1
{
  awk '{ print "@SQ\tSN:" $1 "\tLN:" $2 }' "$reference.fai"
  cut -f 2-
} |
  # What does not fit in memory goes to the working folder, since nodes have no disks.
  samtools sort -u -T "$PWD/sort.$HOSTNAME.$$" - |
  bcftools mpileup -Ou -f "$reference" - |
  bcftools call -mv -Ou |
  bcftools view --no-header
