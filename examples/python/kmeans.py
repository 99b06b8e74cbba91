"""Lloyd's k-means, a step for each round: python kmeans.py OUT K POINTS.npy..."""

import sys

import logstep
import numpy as np


def assign(path, centres):
    points = np.load(path)
    nearest = ((centres**2).sum(axis=1) - 2 * points @ centres.T).argmin(axis=1)
    for cluster in np.unique(nearest):
        members = points[nearest == cluster]
        yield cluster, (members.sum(axis=0), len(members))


def mean(cluster, sums, centres):
    return sum(total for total, _ in sums) / sum(count for _, count in sums)


files = sys.argv[3:]
# Every host runs this script, and so does a resume, so the start must not be random.
centres = np.load(files[0])[: int(sys.argv[2])]
with logstep.Job(sys.argv[1]) as job:
    for _ in range(100):
        moved = centres.copy()
        for cluster, centre in job.run(files, map=assign, reduce=mean, shared=centres):
            moved[cluster] = centre
        if np.array_equal(moved, centres):
            break
        centres = moved
print(np.round(centres[np.lexsort(centres.T)], 1))
