#!/usr/bin/env python3
"""The mapper: FASTQ on stdin, and a line `KMER<TAB>1` for each k-mer of each read."""

import itertools
import sys

k = int(sys.argv[1])
for line in itertools.islice(sys.stdin, 1, None, 4):
    read = line.rstrip()
    sys.stdout.writelines(f"{read[i:i + k]}\t1\n" for i in range(len(read) - k + 1))
