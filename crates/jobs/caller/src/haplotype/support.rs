//! Which reads show which allele of a window's site.

use std::ops::Range;

use super::{
    assembly::{TIP, places},
    candidates::{CLEAR, Candidates, Excerpt, Haplotype},
    dosage, duplication,
    event::Event,
    sites::Locus,
};
use crate::{
    allele::{Allele, Kind},
    evidence::{Sighting, Support},
    pile::{Pile, Read},
};

/// Counts the reads of one window's sites.
pub struct Counter<'a> {
    pub candidates: &'a Candidates<'a>,
    pub pile: &'a Pile,
    /// The likeliest pair.
    pub best: [&'a Haplotype; 2],
    /// For each haplotype, whether it has a chance.
    pub contenders: Vec<bool>,
}

/// The reads of one site.
pub struct Counts {
    /// For each allele. The first also has the reads of a chromosome from which the site is deleted.
    pub supports: Vec<Support>,
    /// The same as a VCF has them: the reads that show each allele, and have the site's own base.
    ///
    /// The longer of two alleles has more reads, since they may lie anywhere in what the other lacks.
    /// Over any one base, each allele has its molecules' share.
    pub anchored: Vec<Support>,
    /// The reads of a chromosome from which the site is deleted.
    pub lacking: u32,
    /// Those of `supports` that tell which chromosome they are from.
    pub sightings: Vec<Sighting>,
    /// Those of `supports`, and any others that cover the site.
    pub depth: u32,
}

/// An indel with its repeat and flanks, as a haplotype has them.
struct Stretch {
    span: Range<i32>,
    /// Whether mates may have been merged a unit too soon in it.
    is_repeat: bool,
    /// Whether it is an insertion in which no word recurs, so that reads can be assembled in only one way.
    is_unique: bool,
}

/// A read spans an indel if it has so many bases more on each side of its repeat.
const FLANK: i32 = 3;

/// A read that shows an indel spans it as a matter of course, if that takes fewer bases than this.
const SHORT: usize = 30;

/// From this length on, an insertion may be some units of an impure repeat.
const LONG_UNIT: i32 = 20;

impl Counter<'_> {
    pub fn count(&self, locus: &Locus) -> Counts {
        let Self { candidates, pile, .. } = self;
        let mut counts = Counts::new(locus);
        if self.is_copied(locus) {
            return self.count_column(locus, counts);
        }
        // The same duplication may be spelt at another site, which does not make its reads unclear.
        let is_long =
            |(allele, _): &(&Allele, f64)| allele.inserted().len() >= duplication::SHORTEST;
        let has_long = locus.alleles.iter().any(is_long);
        let is_rival = |&(haplotype, &allele): &(&Haplotype, &usize)| {
            !has_long || haplotype.duplicated == 0 || allele != 0
        };
        let longest = locus.alleles.iter().map(|(it, _)| it.change().abs()).max().unwrap_or(0);
        let site = locus.position..locus.position + 1 + longest;
        let all = candidates.haplotypes.iter().zip(&locus.carried);
        let likely = all.clone().zip(&self.contenders).filter(|it| *it.1).map(|it| it.0);
        let likely: Vec<_> = likely.filter(is_rival).collect();
        let all: Vec<_> = all.filter(is_rival).collect();
        let is_contested = likely.iter().any(|it| *it.1 != 0);
        let lacks_site = |haplotype: &Haplotype| {
            let mut deletions = haplotype.records.iter().filter(|it| it.change() < 0);
            deletions.any(|deletion| deletion.replaced().contains(&locus.position))
        };
        let lacking: Vec<_> = self.best.into_iter().filter(|it| lacks_site(it)).collect();
        let mut unspanned: Vec<_> =
            locus.alleles.iter().map(|it| self.to_span(locus.position, it.0)).collect();
        // Thinning favours the reads that reach into a long deletion, where the pile is shallower.
        let whole = pile.over(site.start..site.start + 1).filter(|(_, read)| !read.is_cut);
        let thinned_by = match locus.has_long_gap() {
            true => whole.map(|(_, read)| read.stands_for).fold(1.0, f32::max),
            false => 1.0,
        };

        for (index, excerpt) in candidates.reads.iter().enumerate() {
            // A read that a contender explains need only tell the contenders apart.
            let least = |among: &[(&Haplotype, &usize)]| {
                among.iter().map(|it| it.0.misfits[index]).min().unwrap_or(u16::MAX)
            };
            let is_explained = is_contested && least(&likely) - least(&all) < CLEAR;
            // Errors beside an indel may spell it in another way, which is no sign of the reference.
            let is_respelt = || {
                let best = all.iter().min_by_key(|it| it.0.misfits[index]);
                locus.kind == Kind::Indel && best.is_some_and(|it| *it.1 == 0)
            };
            let is_explained = is_explained || is_contested && is_respelt();
            let each = if is_explained { &likely } else { &all }.iter().copied();
            let fit =
                |&(haplotype, &allele): &(&Haplotype, &usize)| (haplotype.misfits[index], allele);
            let Some((best, &allele)) = each.clone().min_by_key(fit) else { continue };
            let least = best.misfits[index];
            // Few reads tell one further copy from two. The rest count for the likelier, which comes first.
            let is_sibling = |other: &Haplotype| {
                has_long && allele != 0 && best.duplicated > 0 && other.duplicated > 0
            };
            let others =
                each.filter(|it| !is_sibling(it.0)).map(|it| fit(&it)).filter(|it| it.1 != allele);
            let lead = others.map(|(misfit, _)| misfit - least).min().unwrap_or(u16::MAX);
            let read = &pile.reads[excerpt.read];
            let covers = read.span.contains(&locus.position);
            let laid = || candidates.lay(excerpt, best, locus.position);
            let meets = |laid: Range<i32>| laid.start < site.end && site.start < laid.end;
            // A read may tell the haplotypes apart by their other events, and never reach this one.
            let is_clear = lead >= CLEAR && (covers || has_long || meets(laid()));
            counts.depth += u32::from(is_clear || covers);
            if !is_clear {
                continue;
            }
            let add_to = |support: &mut Support| {
                support.add_read(read.is_reverse_at(locus.position), read.mapping_quality);
            };
            add_to(&mut counts.supports[allele]);
            let may_be_from =
                |other: &&Haplotype| other.misfits[index].saturating_sub(least) < CLEAR;
            let has_site = allele != 0 || !(lacks_site(best) || lacking.iter().any(may_be_from));
            // What tells of a duplication is the junction of its copies, which is far from its anchor.
            let is_anchored = || covers || best.duplicated > 0 || laid().start <= locus.position;
            counts.lacking += u32::from(!has_site);
            if has_site && read.could_stand_for >= thinned_by && is_anchored() {
                add_to(&mut counts.anchored[allele]);
            }
            let quality = lead.min(locus.slip as u16).min(read.mapping_quality.into()) as u8;
            counts.sightings.push(Sighting { read: excerpt.read, allele, quality });
            unspanned[allele].take_if(|stretch| stretch.is_spanned_by(read, excerpt, laid()));
        }
        for (allele, (anchored, stretch)) in counts.anchored.iter_mut().zip(unspanned).enumerate() {
            // In a shallow pile, all the reads of a long insertion may lie at its far end.
            if allele != 0 && anchored.reads == 0 {
                *anchored = counts.supports[allele];
            }
            anchored.is_imprecise = stretch.is_some_and(|it| !self.is_counted(locus, allele, &it));
        }
        counts
    }

    /// Whether an unspanned `allele` is one further copy of a `stretch` that is no repeat, and the number of
    /// reads proves the genotype.
    fn is_counted(&self, locus: &Locus, allele: usize, stretch: &Stretch) -> bool {
        let event = Event { position: locus.position, allele: locus.alleles[allele].0.clone() };
        let carriers = self.best.iter().filter(|it| it.records.contains(&event)).count();
        stretch.is_unique
            && stretch.span.len() as i32 <= 2 * (event.change() + FLANK + LONG_UNIT)
            && duplication::source(&event, self.candidates.reference)
                .is_some_and(|source| dosage::is_proved(self.pile, &source, carriers))
    }

    /// Whether the locus is a SNP in a stretch that one of the likeliest haplotypes has twice.
    pub fn is_copied(&self, locus: &Locus) -> bool {
        let duplicated = self.best.iter().filter(|it| locus.kind == Kind::Snp && it.duplicated > 0);
        let mut records = duplicated.flat_map(|haplotype| &haplotype.records);
        records.any(|event| {
            let source = duplication::source(event, self.candidates.reference);
            source.is_some_and(|source| source.contains(&locus.position))
        })
    }

    /// A haplotype with two copies may have both alleles of a SNP, so there the reads are taken as they
    /// were aligned. They say nothing of its phase.
    fn count_column(&self, locus: &Locus, mut counts: Counts) -> Counts {
        for (_, read) in self.pile.over(locus.position..locus.position + 1) {
            let Some((base, _)) = self.pile.base_at(read, locus.position) else { continue };
            let shown = base.map_or(Allele::Reference, Allele::Base);
            if let Some(allele) = locus.alleles.iter().position(|it| *it.0 == shown) {
                let is_reverse = read.is_reverse_at(locus.position);
                counts.supports[allele].add_read(is_reverse, read.mapping_quality);
            }
            counts.depth += 1;
        }
        // Where a read's mate lies decides which copy it is from, so strands would seem to be biased.
        counts.anchored.clone_from(&counts.supports);
        counts.anchored[0] = Support { reads: counts.supports[0].reads, ..Support::default() };
        counts
    }

    /// What a read must cover of the haplotype to prove the length of `allele`, unless that is little.
    fn to_span(&self, position: i32, allele: &Allele) -> Option<Stretch> {
        let (event, reference) =
            (Event { position, allele: allele.clone() }, self.candidates.reference);
        let Range { mut start, mut end } = match event.change() {
            0 => return None,
            LONG_UNIT.. => event.impure_repeat(reference),
            _ => event.repeat(reference),
        };
        if let Some(source) = duplication::source(&event, reference) {
            (start, end) = (start.min(source.start - 1), end.max(source.end + 1));
        }
        let span = start - FLANK..end + event.change() + FLANK;
        let is_repeat = end - start - event.allele.deleted() as i32 >= LONG_UNIT;
        let (inserted, is_once) =
            (allele.inserted(), |word| places(word, allele.inserted()).len() == 1);
        let is_unique = inserted.len() >= SHORT && inserted.windows(TIP).all(is_once);
        (span.len() >= SHORT).then_some(Stretch { span, is_repeat, is_unique })
    }
}

impl Counts {
    fn new(locus: &Locus) -> Self {
        let supports = vec![Support::default(); locus.alleles.len()];
        Self { anchored: supports.clone(), supports, lacking: 0, sightings: Vec::new(), depth: 0 }
    }
}

impl Stretch {
    /// Whether a read that is `laid` so covers all of it. In a repeat, one of two merged mates must.
    fn is_spanned_by(&self, read: &Read, excerpt: &Excerpt, laid: Range<i32>) -> bool {
        if self.is_repeat && read.mate_length().is_some_and(|length| length < self.span.len()) {
            return false;
        }
        // The reads that span one of nearly their length have too little flank to be aligned.
        if self.is_unique
            && !self.is_repeat
            && self.span.len() <= read.mate_length().unwrap_or(read.extent().len())
        {
            return true;
        }
        let Range { start, end } = laid;
        let mates = match &excerpt.overlap {
            Some(both) if self.is_repeat => {
                [start..start + both.end as i32, start + both.start as i32..end]
            }
            None if self.is_repeat => [start..end, start..end],
            // The window cuts off a clip that holds a long insertion before it is back on the reference.
            // In a repeat, what it hides might be further units.
            _ => [(); 2].map(|()| start - excerpt.hidden[0]..end + excerpt.hidden[1]),
        };
        mates.iter().any(|mate| mate.start <= self.span.start && self.span.end <= mate.end)
    }
}
