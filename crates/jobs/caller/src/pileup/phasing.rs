//! Links a region's heterozygotes by the fragments that show two of them.
//!
//! Each such fragment votes on whether their first alleles share a chromosome. The links are then taken
//! strongest first, so a weak one never overrules the others. See `journal/phasing.md`.

use std::{cmp::Reverse, collections::VecDeque};

use super::{PADDING, REGIONS};
use crate::{
    evidence::{Phase, Sighting, Site, genotype_index},
    pile::Pile,
};

/// Takes the sites of one region in order, and then those of the padding after it.
#[derive(Default)]
pub struct Phasing {
    heterozygotes: Vec<Heterozygote>,
    /// The votes of the last few of them.
    recent: VecDeque<Vec<Vote>>,
    links: Vec<Link>,
}

struct Heterozygote {
    /// Its index among the region's sites.
    site: usize,
    position: i32,
    /// Their indexes, by ascending sequence. Two regions may number the same alleles differently.
    alleles: [usize; 2],
    /// Whether one read's error could have made it. That read would link its neighbours wrongly.
    is_weak: bool,
}

/// A read that shows one of a heterozygote's alleles. They are kept in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Vote {
    fragment: u32,
    is_second_allele: bool,
    quality: u8,
}

struct Link {
    heterozygotes: [usize; 2],
    /// The decibels for their first alleles' sharing a chromosome. It is negative if they don't.
    for_same: i32,
}

/// A heterozygote is compared with so many before it, if they are this near.
const NEIGHBOURS: usize = 8;
const FARTHEST: i32 = 1000;

/// The decibels by which a heterozygote must beat both of its homozygotes.
const LEAST_HETEROZYGOSITY: u16 = 10;

/// The same, for it to link two others.
const BEYOND_ONE_ERROR: u16 = 45;

/// The decibels that a link needs. One fragment with two good bases has them.
const LEAST_LINK: i32 = 18;

/// No fragment is believed more, since it may be a chimera.
const BEST_VOTE: u8 = 30;

impl Phasing {
    /// Takes the site that has this `index` among the region's.
    pub fn add(&mut self, index: usize, site: &Site, sightings: &[Sighting], pile: &Pile) {
        let Some(mut alleles) = site.likeliest().filter(|[a, b]| a != b) else { return };
        alleles.sort_by_key(|&index| &site.alleles[index].0);
        let [low, high] = alleles;
        let homozygote = |allele| site.likelihoods[genotype_index([allele; 2])];
        let heterozygosity = homozygote(low).min(homozygote(high));
        if heterozygosity < LEAST_HETEROZYGOSITY {
            return;
        }
        let is_weak = heterozygosity < BEYOND_ONE_ERROR;
        let vote = |&Sighting { read, allele, quality }: &Sighting| Vote {
            fragment: pile.reads[read].fragment,
            is_second_allele: allele == high,
            quality: quality.min(BEST_VOTE),
        };
        let mut votes: Vec<_> =
            sightings.iter().filter(|it| alleles.contains(&it.allele)).map(vote).collect();
        votes.sort_unstable();

        let (position, number) = (site.offset as i32, self.heterozygotes.len());
        for (earlier, theirs) in (0..number).rev().zip(&self.recent) {
            let start = self.heterozygotes[earlier].position;
            if position - start > FARTHEST || !pile.reference.is_contiguous(start..position + 1) {
                break;
            }
            let heterozygotes = [earlier, number];
            self.links
                .extend(tally(theirs, &votes).map(|for_same| Link { heterozygotes, for_same }));
        }
        self.heterozygotes.push(Heterozygote { site: index, position, alleles, is_weak });
        self.recent.truncate(NEIGHBOURS - 1);
        self.recent.push_front(votes);
    }

    /// Gives the region's `sites` their phase, and makes ready for the next region.
    ///
    /// A set is named after its first heterozygote, which has its alleles in ascending order. But one
    /// that runs on into the next region is named after its first heterozygote there, as that region
    /// will name the rest of it. So a set crosses a border, though neither side hears of the other.
    pub fn finish(&mut self, sites: &mut [Site]) {
        let Self { heterozygotes, mut links, .. } = std::mem::take(self);
        links.sort_by_key(|link| Reverse(link.for_same.abs()));
        let mut forest = Forest::new(heterozygotes.len());
        let mut is_linked = vec![false; heterozygotes.len()];
        for Link { heterozygotes: pair, for_same } in links {
            // A weak one keeps only its strongest link.
            if pair.iter().all(|&it| !(heterozygotes[it].is_weak && is_linked[it])) {
                forest.join(pair, for_same < 0);
                pair.iter().for_each(|&it| is_linked[it] = true);
            }
        }

        let mut members: Vec<_> =
            (0..heterozygotes.len()).map(|it| (forest.root(it), it)).collect();
        members.sort_by_key(|&((root, _), _)| root);
        let mut names = Vec::new();
        for set in members.chunk_by(|a, b| a.0.0 == b.0.0) {
            let position = |&(_, number): &(_, usize)| heterozygotes[number].position;
            // The region before may have linked any heterozygote that it saw, even a lone one.
            let may_be_continued = position(&set[0]) < PADDING;
            let beyond = set.iter().find(|it| position(it) >= REGIONS.size as i32);
            let namer = beyond.filter(|_| !may_be_continued).unwrap_or(&set[0]);
            let (name, ((_, namer_is_flipped), _)) = (position(namer), *namer);
            // A SNP and an indel at one position may be in different sets.
            let Err(place) = names.binary_search(&name) else { continue };
            names.insert(place, name);
            for &((_, is_flipped), number) in
                set.iter().filter(|_| set.len() > 1 || may_be_continued)
            {
                let Heterozygote { site, position, alleles: [low, high], .. } =
                    heterozygotes[number];
                let alleles =
                    if is_flipped == namer_is_flipped { [low, high] } else { [high, low] };
                let alleles = alleles.map(|allele| allele as u32);
                sites[site].phase = Some(Phase { set: name - position, alleles });
            }
        }
    }
}

/// The decibels for two heterozygotes' first alleles' sharing a chromosome, if the votes are decisive.
fn tally(ours: &[Vote], theirs: &[Vote]) -> Option<i32> {
    let (mut theirs, [mut same, mut different]) = (theirs.iter().peekable(), [0; 2]);
    for a in ours {
        while theirs.next_if(|b| b.fragment < a.fragment).is_some() {}
        if let Some(b) = theirs.next_if(|b| b.fragment == a.fragment) {
            let sum =
                if a.is_second_allele == b.is_second_allele { &mut same } else { &mut different };
            *sum += i32::from(a.quality.min(b.quality));
        }
    }
    // Where many fragments contradict the rest, the reads are not those of two chromosomes.
    let lead = same - different;
    (lead.abs() >= LEAST_LINK && 3 * lead.abs() >= same + different).then_some(lead)
}

/// Disjoint sets whose members each know whether they are flipped against their parent.
struct Forest(Vec<(usize, bool)>);

impl Forest {
    fn new(members: usize) -> Self {
        Self((0..members).map(|member| (member, false)).collect())
    }

    /// The root of a member's set, and whether the member is flipped against that.
    fn root(&mut self, member: usize) -> (usize, bool) {
        let (mut root, mut is_flipped) = (member, false);
        while self.0[root].0 != root {
            (root, is_flipped) = (self.0[root].0, is_flipped ^ self.0[root].1);
        }
        self.0[member] = (root, is_flipped);
        (root, is_flipped)
    }

    /// Does nothing if the two are in one set already.
    fn join(&mut self, members: [usize; 2], is_flipped: bool) {
        let [(a, a_is_flipped), (b, b_is_flipped)] = members.map(|member| self.root(member));
        if a != b {
            self.0[a.max(b)] = (a.min(b), a_is_flipped ^ b_is_flipped ^ is_flipped);
        }
    }
}
