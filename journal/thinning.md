# Thinning, and what must not notice it

Piles are thinned to about 250 reads, so a genome of 300x is thinned everywhere. Three bugs came of counting reads after that:
[no mask](bugs/large-inputs-01-no-mask-in-deep-samples.md), [wrong duplications](bugs/large-inputs-03-deep-duplications-heterozygous.md)
and [starved neighbours](bugs/calls-03-thinning-starves-neighbour.md). The rule now is that whatever compares one depth with another
undoes the thinning first. Shares at one position, such as `AB`, `FS` and `QD`, need not. `DP` and `AD` stay thinned.
