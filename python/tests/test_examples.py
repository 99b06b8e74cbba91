"""The examples, against NumPy on one core."""

import gzip
import subprocess
import sys
from pathlib import Path

import logstep
import numpy as np

EXAMPLES = Path(__file__).parents[2] / "examples" / "python"
dice = np.random.default_rng(1)


def example(name, *arguments):
    command = [sys.executable, EXAMPLES / f"{name}.py", "out", *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def saved_in_pieces(array):
    for number, piece in enumerate(np.array_split(array, 5)):
        np.save(f"{number}.npy", piece)
        yield f"{number}.npy"


def test_binning():
    particles = dice.beta(2, 5, (50_000, 3))
    example("bin_particles", *saved_in_pieces(particles))
    expected, _ = np.histogramdd(particles, bins=64, range=[(0, 1)] * 3)
    assert (np.stack([slab for _, slab in logstep.read("out")]) == expected).all()


def test_kmeans():
    centres = np.array([[0.0, 0.0], [9.0, 3.0], [2.0, 8.0]])
    points = np.tile(centres, (5000, 1)) + dice.normal(0, 0.5, (15_000, 2))
    example("kmeans", "3", *saved_in_pieces(points))
    assert np.allclose([centre for _, centre in logstep.read("out")], centres, atol=0.05)


def test_pagerank():
    pages = 50_000
    sources, targets = dice.integers(pages, size=200_000), dice.zipf(1.3, 200_000) * 7919 % pages
    ranks, degrees = np.ones(pages), np.bincount(sources)
    for _ in range(10):
        ranks = 0.15 + 0.85 * np.bincount(targets, ranks[sources] / degrees[sources], pages)
    said = example("pagerank", *saved_in_pieces(np.stack([sources, targets], axis=1)))
    assert said == f"page {ranks.argmax()} has the highest rank, {ranks.max():.6f}\n"


def test_the_readmes_example():
    reads = ["".join(dice.choice(list("AACCGGTTN" if n % 9 else "AC"), 60)) for n in range(900)]
    for name in "ab":
        text = "".join(f"@r\n{read}\n+\n{'A' * 60}\n" for read in reads)
        Path(name).write_bytes(gzip.compress(text.encode()))
    readme = (EXAMPLES.parents[1] / "README.md").read_text()
    Path("job.py").write_text(readme.split("```python")[1].split("```")[0])
    Path("empty").touch()
    Path("short").write_bytes(gzip.compress(b"@r\nACGT\n+\nAAAA\n"))
    said = subprocess.check_output(
        [sys.executable, "job.py", "a", "empty", "short", "b"], text=True
    )
    kmers = [read[at : at + 21] for read in reads for at in range(40)]
    kmers = [kmer for kmer in kmers if "N" not in kmer]
    assert said == f"{len(set(kmers))} different 21-mers\n"
    assert sum(counts.sum() for _, (_, counts) in logstep.read("out")) == 2 * len(kmers)


def test_join():
    Path("names.csv").write_text("star,name\n10,Vega\n2,Sirius\n3,Unseen\n")
    Path("night.csv").write_text("star,magnitude\n2,-1.4\n10,0.03\n2,-1.5\n4,6\n")
    assert example("join", "names.csv", "night.csv") == "2\tSirius\t-1.45\n10\tVega\t0.03\n"
