#!/bin/bash
# The mapper: interleaved FASTQ on stdin, and a line `CONTIG<TAB>SAM RECORD` for each aligned read.
set -euo pipefail
bwa mem -p "$LOGSTEP_SHARED/$1" /dev/stdin |
  awk -F '\t' '!/^@/ && $3 != "*" { print $3 "\t" $0 }'
