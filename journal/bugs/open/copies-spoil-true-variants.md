# Copies give a homozygote `0/1`, or cost true variants

An independent test found all three, which are older than [the rule on ordinary people](../../ordinary-people.md).

## A spliced copy that lacks a variant

**Shows.** Of 12 people, about half have a spliced copy of each gene. 14 sure genotypes are wrong, such as a true `1/1` that passes as `0/1` with `GQ` 99. And 64 sure carriers have no record in their own gVCFs.

**Cause.** `Contests::settle` leaves a site alone once several contested samples lack the variant. The others are then genotyped with their copies' reads of the reference.

**To try.** Let the site pass, and cap the `GQ` of contested samples with mixed reads.

**Test.** Expected to fail: `foreign::a_copy_that_lacks_a_variant_makes_no_heterozygote_of_a_homozygote`.

## Long duplications

**Shows.** 5 of 105 tandem duplications of 17 to 60 kb lose 6 to 16 true calls each to `DeepImbalance` or `DeepExcessHet`, mostly near an end.

**Likely cause.** `Witness::tripled_steps` judges whole windows of 16 kb, with a hard limit on their mean depth.

**To try.** Extend a tripled stretch over the raised run that it touches. There is no test yet.

## Rows of short units

**Shows.** Seven rows of 80 to 94 kb, with units of 84 to 340 bases that differ by 2 to 5%, are taken for satellite. The person has the reference's arrangement, and 1,299 of 1,841 true SNPs are absent, where d638dbd3 misses 15. One is a sure `0/0` under `--sites`, for a reason that is not known.

**Cause.** Arrays are known from the reference alone, so a person whose array is the reference's is not called there either. There is no test yet: it takes a reference of some 30 Mb.
