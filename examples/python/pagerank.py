"""Ten rounds of PageRank: python pagerank.py OUT EDGES.npy...

Each file has a row for each edge, from one page to another. The pairs of one round are the tasks of
the next, so no process ever holds the graph. Pages go in blocks, which lets NumPy do the work.
"""

import sys

import logstep
import numpy as np

BLOCK = 1 << 14
DAMPING = 0.85


def by_block(pages, rows):
    """Splits `rows` by the block of the page that each belongs to."""
    order = np.argsort(pages // BLOCK, kind="stable")
    blocks, starts = np.unique(pages[order] // BLOCK, return_index=True)
    return zip(blocks, np.split(rows[order], starts[1:]))


def read_edges(path):
    edges = np.load(path)
    return by_block(edges[:, 0], edges)


def start(block, edge_lists):
    edges = np.concatenate(edge_lists)
    return edges[np.argsort(edges[:, 1], kind="stable")], np.ones(BLOCK)


def scatter(pair):
    block, (edges, ranks) = pair
    yield block, ("edges", edges)
    sources = edges[:, 0] % BLOCK
    shares = (ranks / np.bincount(sources, minlength=BLOCK).clip(1))[sources]
    for target, rows in by_block(edges[:, 1], np.arange(len(edges))):
        yield target, ("shares", (edges[rows, 1] % BLOCK).astype(np.uint16), shares[rows])


def gather(block, messages):
    edges, ranks = np.empty((0, 2), int), np.full(BLOCK, 1 - DAMPING)
    for kind, *content in messages:
        if kind == "edges":
            (edges,) = content
        else:
            ranks += DAMPING * np.bincount(*content, minlength=BLOCK)
    return edges, ranks


def best(pair):
    block, (_, ranks) = pair
    yield "best", (ranks.max(), block * BLOCK + ranks.argmax())


with logstep.Job(sys.argv[1]) as job:
    graph = job.run(sys.argv[2:], map=read_edges, reduce=start)
    for _ in range(10):
        graph = job.run(graph, map=scatter, reduce=gather)
    ((_, (rank, page)),) = job.run(graph, map=best, reduce=lambda _, pages: max(pages))
print(f"page {page} has the highest rank, {rank:.6f}")
