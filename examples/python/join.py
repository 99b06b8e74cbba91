"""Joins a catalogue of stars with observations of them: python join.py OUT FILE.csv...

A file has either the columns `star,name`, or `star,magnitude`.
"""

import csv
import sys
from statistics import fmean

import logstep


def rows(path):
    with open(path, newline="") as file:
        for row in csv.DictReader(file):
            yield int(row["star"]), row


def join(star, rows):
    names = [row["name"] for row in rows if "name" in row]
    magnitudes = [float(row["magnitude"]) for row in rows if "magnitude" in row]
    return [(name, fmean(magnitudes)) for name in names if magnitudes]


with logstep.Job(sys.argv[1]) as job:
    for star, matches in job.run(sys.argv[2:], map=rows, reduce=join):
        for name, magnitude in matches:
            print(f"{star}\t{name}\t{magnitude:.2f}")
