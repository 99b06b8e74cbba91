# Duplications and rows of short units lose true calls

An independent test found these, which break [the rule on ordinary people](../../ordinary-people.md).

## Long duplications

**Shows.** 5 of 105 tandem duplications of 17 to 60 kb lose 6 to 16 true calls each to `DeepImbalance` or `DeepExcessHet`, mostly near an end.

**Likely cause.** `Witness::tripled_steps` judges whole windows of 16 kb, with a hard limit on their mean depth.

**To try.** Extend a tripled stretch over the raised run that it touches. There is no test yet.

## Rows of short units

**Shows.** Seven rows of 80 to 94 kb, with units of 84 to 340 bases that differ by 2 to 5%, are taken for satellite. The person has the reference's arrangement, and 1,299 of 1,841 true SNPs are absent, where d638dbd3 misses 15. One is a sure `0/0` under `--sites`, for a reason that is not known.

**Cause.** Arrays are known from the reference alone, so a person whose array is the reference's is not called there either. There is no test yet: it takes a reference of some 30 Mb.

## Short duplications that lie a little way off

**Shows.** In one person with about 300 structural variants, 11 true SNPs that d638dbd3 passes fail `PossibleCopy`. They are in short duplications that lie about 2 kb off, or hold a deletion. It has not been looked into, and has no test.

**Also open.** Where others' copies clear a site, a homozygote with a spliced copy is unsure, but is still written `0/1`. `foreign::a_copy_that_lacks_a_variant_makes_no_heterozygote_of_a_homozygote` is expected to fail.
