"""Writes valid deflate streams (RFC 1951) that no usual compressor would.

Their codes are of random lengths of up to 15 bits, and their copies reach the window's very end.
"""

from __future__ import annotations

import bisect
import itertools
import random
from typing import Iterator, List, Tuple

WINDOW, LONGEST_COPY, END_OF_BLOCK = 32768, 258, 256
LENGTH_BITS = [0] * 4 + [n // 4 for n in range(24)]
DISTANCE_BITS = [0] * 2 + [n // 2 for n in range(28)]
LENGTHS = list(itertools.accumulate([3, *(1 << bits for bits in LENGTH_BITS)]))
DISTANCES = list(itertools.accumulate([1, *(1 << bits for bits in DISTANCE_BITS)]))
HEADER_ORDER = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15]

# A literal, or a length and a distance. Each is a symbol and its extra bits.
Token = List[Tuple[int, str]]


def bits_of(number: int, count: int) -> str:
    return format(number, f"0{count}b")[::-1][:count]


def symbol_of(value: int, starts: list[int], extra_bits: list[int], first: int) -> tuple[int, str]:
    index = bisect.bisect(starts, value) - 1
    return first + index, bits_of(value - starts[index], extra_bits[index])


def tokens(rng: random.Random, text: bytes) -> Iterator[Token]:
    at, share_copied = 0, rng.choice([0.02, 0.5, 1])
    while at < len(text):
        find = rng.choice([text.find, text.rfind])
        word, source = text[at : at + rng.choice([3, 3, 6, 12])], -1
        if len(word) >= 3 and rng.random() < share_copied:
            source = find(word, max(0, at - WINDOW), at + len(word) - 1)
        if source < 0:
            yield [(text[at], "")]
            at += 1
            continue
        length, most = len(word), min(LONGEST_COPY, len(text) - at)
        while length < most and text[source + length] == text[at + length]:
            length += 1
        distance = symbol_of(at - source, DISTANCES, DISTANCE_BITS, 0)
        yield [symbol_of(length, LENGTHS, LENGTH_BITS, END_OF_BLOCK + 1), distance]
        at += length


def random_code(rng: random.Random, used: set[int], symbols: int, longest: int) -> list[str]:
    """A complete code, with a word for each `used` symbol and for some others."""
    coded = sorted(used.union(rng.sample(range(symbols), rng.choice([2, symbols]))))
    choose, lengths = rng.choice([min, max, rng.choice]), [1, 1]
    while len(lengths) < len(coded):
        split = choose([length for length in lengths if length < longest])  # type: ignore[operator]
        lengths.remove(split)
        lengths += [split + 1] * 2
    rng.shuffle(lengths)
    words, place = [""] * symbols, 0
    for length, symbol in sorted(zip(lengths, coded)):
        words[symbol] = format(place, f"0{longest}b")[:length]
        place += 1 << (longest - length)
    return words


def block(rng: random.Random, some: list[Token], is_last: bool) -> str:
    some = [*some, [(END_OF_BLOCK, "")]]
    firsts = random_code(rng, {token[0][0] for token in some}, 286, 15)
    distances = random_code(rng, {token[1][0] for token in some if token[1:]}, 30, 15)
    lengths = [len(word) for word in firsts + distances]
    header_code = random_code(rng, set(lengths), 19, 7)
    parts = [bits_of(4 + is_last, 3), bits_of(29, 5), bits_of(29, 5), bits_of(15, 4)]
    parts += [bits_of(len(header_code[symbol]), 3) for symbol in HEADER_ORDER]
    parts += [header_code[length] for length in lengths]
    for token in some:
        parts += [code[it] + extra for code, (it, extra) in zip((firsts, distances), token)]
    return "".join(parts)


def deflate(rng: random.Random, text: bytes) -> bytes:
    rest, blocks = tokens(rng, text), []
    while some := list(itertools.islice(rest, rng.choice([1, 384, 1500, 20_000, 300_000]))):
        blocks.append(block(rng, some, is_last=False))
    bits = "".join([*blocks, block(rng, [], is_last=True)])
    return int(bits[::-1], 2).to_bytes((len(bits) + 7) // 8, "little")
