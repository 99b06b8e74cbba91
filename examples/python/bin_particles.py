"""Bins particles into a grid of densities: python bin_particles.py OUT SNAPSHOT.npy...

Each file is an array of positions in the unit cube, with a row for each particle.
"""

import sys

import logstep
import numpy as np

CELLS = 64


def bin_file(path):
    cells = (np.load(path) * CELLS).astype(np.intp).clip(0, CELLS - 1)
    counts = np.bincount(np.ravel_multi_index(cells.T, (CELLS,) * 3), minlength=CELLS**3)
    # A key for each slab, so that the adding up is spread over the cluster too.
    yield from enumerate(counts.reshape(CELLS, CELLS, CELLS).astype(np.uint32))


def add(slab, counts):
    return np.sum(counts, axis=0)


with logstep.Job(sys.argv[1]) as job:
    slabs = job.run(sys.argv[2:], map=bin_file, reduce=add)
    grid = np.stack([counts for _, counts in slabs])
print(f"{grid.sum()} particles; the fullest cell has {grid.max()}")
