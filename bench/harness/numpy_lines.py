"""Writes and sums up 100-byte `key<TAB>value` lines. `lines.py` runs it under a Python with numpy.

numpy_lines.py write FOLDER SHAPE FILES MEGABYTES SEED [HOT_SHARE]
numpy_lines.py summarize FILE...
"""

import json
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

LINE_BYTES, KEY_DIGITS = 100, 10
KEYS = 10**KEY_DIGITS
# Among 64 reducers, this share of the lines is 50 times the mean.
HOT_SHARE = 50 / 64


def keys_of(shape, hot_share, rows, seed, random):
    even = random.integers(0, KEYS, rows)
    hot = random.random(rows) < hot_share
    match shape:
        case "even":
            return even
        case "zipf":
            ranks = np.exp(random.uniform(0, np.log(1e7), rows)).astype(np.int64)
            return (ranks * 2_654_435_761 + seed) % KEYS
        case "hot-range":
            return np.where(hot, KEYS // 2 + even // 64, even)
        case "giant-key":
            return np.where(hot, seed * 2_654_435_761 % KEYS, even)


def write_file(folder, shape, hot_share, rows, seed, number):
    random = np.random.default_rng([seed, number])
    keys = keys_of(shape, hot_share, rows, seed, random)
    lines = random.integers(ord("0"), ord("p"), (rows, LINE_BYTES), dtype=np.uint8)
    for digit in range(KEY_DIGITS):
        lines[:, digit] = ord("0") + keys // 10 ** (KEY_DIGITS - 1 - digit) % 10
    lines[:, KEY_DIGITS], lines[:, -1] = ord("\t"), ord("\n")
    lines.tofile(f"{folder}/in-{number:04}")


def summarize_file(path):
    """The lines, a checksum that ignores their order, and the stretches of one key."""
    weights = np.random.default_rng(0).integers(0, 2**64, LINE_BYTES // 4, dtype=np.uint64)
    count, checksum, stretches, last = 0, 0, 0, None
    with open(path, "rb") as file:
        while block := file.read(100_000 * LINE_BYTES):
            hashes = np.frombuffer(block, np.uint32).reshape(-1, LINE_BYTES // 4) @ weights
            keys = np.frombuffer(block, np.uint8).reshape(-1, LINE_BYTES)[:, :KEY_DIGITS]
            count += len(keys)
            checksum += int((hashes ^ (hashes >> np.uint64(29))).sum())
            stretches += int((keys[1:] != keys[:-1]).any(axis=1).sum()) + (bytes(keys[0]) != last)
            last = bytes(keys[-1])
    return count, checksum, stretches


def main(action, *arguments):
    with ProcessPoolExecutor() as pool:
        if action == "write":
            folder, shape, files, megabytes, seed = *arguments[:2], *map(int, arguments[2:5])
            hot_share = float(arguments[5]) if arguments[5:] else HOT_SHARE
            rows = megabytes * 10**6 // LINE_BYTES // files
            list(pool.map(partial(write_file, folder, shape, hot_share, rows, seed), range(files)))
        else:
            count, checksum, stretches = map(sum, zip(*pool.map(summarize_file, arguments)))
            print(json.dumps({"lines": count, "checksum": checksum % 2**64, "groups": stretches}))


if __name__ == "__main__":
    main(*sys.argv[1:])
