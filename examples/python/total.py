#!/usr/bin/env python3
"""The combiner and the reducer: adds up each key's counts. Equal keys come one after another."""

import itertools
import sys

pairs = (line.split("\t") for line in sys.stdin)
for key, group in itertools.groupby(pairs, key=lambda pair: pair[0]):
    print(key, sum(int(count) for _, count in group), sep="\t")
