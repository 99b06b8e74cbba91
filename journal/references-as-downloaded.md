# References as people download them

UCSC's hg19 and hg38, and NCBI's GRCh38, have the pseudo-autosomal regions on both X and Y. In a trial, none of 28 variants
there passed, against all 28 with Y masked, and nothing warned. With RefSeq's accessions for names, a man's X and Y were
diploid. Neither comes with an `.alt` file, so variants under their ALT contigs were lost, with only a warning.

## Y's copies

| Option | For | Against |
| --- | --- | --- |
| Refuse an unmasked Y | Ten lines | The commonest downloads would not work |
| Mask Y in `logstep index` | Nothing to do in a job | A new index has another digest, which old evidence names. A CRAM needs the true letters. `index` does not see `--par` |
| Treat the copies as ALT contigs | No new index, and both aligners have the rule already | A mate that is sought beside Y's own sequence lands in the copy, so [variants near the boundary passed twice](bugs/calls/new-call-par-edge-called-twice.md) |
| **Mask the copies as the index is opened** | No new index, and the aligner and the caller see what a masked reference has | One comparison whenever the fast path reads the genome, and a second view of it for CRAMs |

The third was built first, and the fourth replaced it. All 28 variants pass with either.

The three human assemblies are known by the lengths of X and Y, so they cost no search. Elsewhere X is sampled in up to 262,144
words of 32 bases, and Y is scanned for runs of them. Exact copies alone would not do: in a telomere-to-telomere assembly, X and Y
come from different chromosomes. But likeness alone would take in the X-transposed region, which is 99% alike and not
pseudo-autosomal. So a run needs 95% of its words, or 40% where `--par` or X's length vouches for the region. These shares are
reasoned (0.99^32 is 72%), and have been tried on simulated chromosomes only.

## Accessions

A table of accessions serves for the human X, Y and mitochondrion. It would not for GRCh38's hundreds of ALT contigs and patches,
whose accessions lie among those of unplaced scaffolds. Their titles tell, so `logstep index` keeps what those say. It goes in
the manifest, which no digest covers. With an older index, each launch reads the titles from a reference that has accessions, until
`logstep index` is run again. That adds them and rebuilds nothing.

## Old evidence

What follows from the reference alone is not added to the evidence's provenance, so evidence of 0.1.0 is still taken. It lacks the
variants that 0.1.0 lost. Saved tasks do depend on it, so one sample's reads are never aligned in two ways.

## A name is only a claim

A phased assembly's `Chr01_hap1` was taken for an ALT contig, so a scaffold that resembled it took its reads. Yeast's tenth chromosome was haploid in a sample listed as `XY`. The job said nothing of either.

| Option | Why not |
| --- | --- |
| Know only the names of human assemblies | Mouse and zebrafish have ALT contigs too |
| Align each ALT contig to the rest | It needs the index, and minutes for GRCh38. A scaffold that is 97.5% alike would pass |
| Take ALT contigs only if they are a minority | A Y from the other haplotype, `ChrY_hap2`, is one |
| **Hold each name against the other names** | |

A suffix counts if the name starts with that of a contig that is there, or has UCSC's whole form. A letter is a numeral if the ones before it are there too, with the same prefix or the same organism in their titles, and X only if there is no `10`. Without those conditions, yeast that was added to a human reference made its X an autosome. No such rule is always right, so the index and the job say what they take, and `REF.fa.roles` overrules it.
That is a file and not an option, so that all jobs of a reference agree, as with `.alt`. The evidence's provenance names only what it changes and evidence depends on: the mitochondrion, ALT contigs, and Y's masks.
It is silent on ALT contigs only if they are those that earlier releases took by name. So their evidence of a phased assembly is refused, unless they took every contig for one, which changed no genotype in a trial.

An index keeps what titles say, and d638dbd3's may have a tenth chromosome for X. Today's rules for titles only take roles away. So an old list that is empty stands, and otherwise the titles are read again.

## Reads over a contig's end

minibwa's seeds are longest matches in all contigs end to end, and it drops one that crosses a border. A read without a mismatch has no other, so a quarter of a draft assembly's ends lost the reference's allele: 295 reads to 849.
A spacer between contigs would need a new index. To seed again every read without a hit would miss those whose overhang fits elsewhere, which get that worse place.
So a read that has a contig's first or last 20 bases is also mapped from short seeds, and the better alignment is kept. That replaces a rule for the end of the whole text.
