"""What delly makes of a file of alignments, against the structural variants that were planted."""

from os.path import commonprefix

from . import tools

# A call is of a variant if both its ends are this near.
NEAR = 200


def score(reference, bases, alignments, truth):
    """Counts what is found of the BED file `truth`, on a contig of these `bases`, and false passes."""
    calls = _call(reference, alignments, tools.fresh(truth.parent / "delly") / "calls.bcf")
    rows = [line.split() for line in truth.read_text().splitlines()]
    planted = [(contig, int(start), int(end), kind) for contig, start, end, kind in rows]

    def is_near(variant, call):
        ends = zip(variant[1:3], call[1:3], strict=True)
        return variant[::3] == call[::3] and all(abs(a - b) <= NEAR for a, b in ends)

    def is_exact(variant, call):
        """Whether it is the same change. delly's ends are one base out for some kinds."""
        _, start, end, kind = variant
        slack = 1 + _homology(bases, start, end, kind)
        return abs(call[1] - start) <= slack and abs(call[2] - end) <= slack

    found = [[call for call in calls if is_near(it, call)] for it in planted]
    matched = {call for each in found for call in each}
    return {
        "planted": len(planted),
        "found": sum(map(bool, found)),
        "exact": sum(
            any(is_exact(it, call) for call in each)
            for it, each in zip(planted, found, strict=True)
        ),
        "false": sum(passes for call, passes in calls.items() if call not in matched),
    }


def _call(reference, alignments, bcf):
    """Whether each call passes, by its contig, start, end and kind."""
    tools.need_packages("delly")
    tools.run("delly", "call", "-g", reference, "-o", bcf, alignments)
    lines = tools.run("bcftools", "query", "-f", r"%CHROM %POS %END %SVTYPE %FILTER\n", bcf)
    rows = map(str.split, lines.splitlines())
    return {(it[0], int(it[1]), int(it[2]), it[3]): it[4] == "PASS" for it in rows}


def _homology(bases, start, end, kind):
    """By how many bases both ends could move without changing the haplotype."""
    complement = str.maketrans("ACGT", "TGCA")
    if kind == "INV":
        inwards = bases[start:end], bases[start:end][::-1].translate(complement)
        outwards = bases[start - NEAR : start][::-1], bases[end : end + NEAR].translate(complement)
        ways = inwards, outwards
    else:
        rightwards = bases[start : start + NEAR], bases[end : end + NEAR]
        ways = rightwards, (bases[start - NEAR : start][::-1], bases[end - NEAR : end][::-1])
    return max(len(commonprefix(pair)) for pair in ways)
