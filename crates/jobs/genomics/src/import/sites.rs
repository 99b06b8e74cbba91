//! From a record that names alternate alleles to the sites of its SNPs and indels.
//!
//! At each site, an allele of the record that has nothing there counts as the reference's, and so does `*`. So the copies
//! of every alternate allele stay as the record has them.

use std::ops::Range;

use anyhow::{Result, ensure};
use logstep_align::Genome;
use smallvec::{SmallVec, smallvec};

use super::{
    OTHER_REFERENCE, Windows,
    atoms::{self, Atom, Atoms},
    phase::{self, PhaseSets},
    record::{Genotype, Key, Record, in_16_bits, quality_of_reads, stands_for_any_allele},
    window::Cover,
};
use crate::{
    allele::{self, Allele, Kind},
    evidence::{
        Band, Changes, MOST_STATED_READS, Phase, Site, Stated, Support, genotype_index, genotypes,
    },
};

/// Of a record with more alleles, only those of its genotype are kept. Its likelihoods grow with their square.
const MOST_ALLELES: usize = 16;

/// What one of a record's alleles is.
enum Meaning {
    /// The reference's has no atoms.
    Named(Atoms),
    /// `*`
    Spanning,
    /// `<NON_REF>`, or any allele that evidence cannot hold.
    Unnamed,
}

/// What a record says, by the numbers of its own alleles.
struct Reading {
    meanings: SmallVec<[Meaning; 4]>,
    /// In the order in which they are written, if they pass.
    called: Option<[usize; 2]>,
    is_haploid: bool,
    quality: u8,
    depth: u32,
    /// One for each of its alleles.
    reads: Field<u32>,
    /// One for each diploid genotype of its alleles or, if it is haploid, for each of those.
    likelihoods: Field<u16>,
    /// The position in the genome that names its phase set.
    phase_set: Option<i64>,
    /// Only logstep's own records have them.
    figures: Option<Figures>,
}

/// The values of a field, and the numbers of the alleles that they are over: all, the local ones, or none.
#[derive(Default)]
struct Field<T> {
    alleles: SmallVec<[usize; 4]>,
    values: SmallVec<[T; 10]>,
}

/// What the cohort's model and filters need to know of a record's reads.
struct Figures {
    /// The forward and the reverse reads of the reference's allele, and then of all others.
    strands: [[u32; 2]; 2],
    mean_mapq_square: u32,
    is_imprecise: bool,
    /// Whether the genotype is left to them.
    is_weak: bool,
}

/// Gives `windows` all that a `record` of a `contig` says, which has these `phase_sets`. It `is_own` if logstep has written it.
pub fn add<F: FnMut(u32, &[u8]) -> Result<()>>(
    (record, genotype): (&Record, Genotype),
    is_own: bool,
    (genome, contig): (&Genome, Range<u64>),
    phase_sets: &mut PhaseSets,
    windows: &mut Windows<F>,
) -> Result<()> {
    let span = contig.start + record.span.start..contig.start + record.span.end;
    let reference = record.reference.to_ascii_uppercase();
    check_reference(&reference, genome, span.start..contig.end)?;
    let alleles = record.alleles();
    ensure!(
        genotype.alleles.iter().flatten().all(|&it| it < alleles.len()),
        "its GT has an allele that its ALT lacks"
    );
    ensure!(
        record.numbers(Key::LocalAlleles).iter().all(|&it| (it as usize) < alleles.len()),
        "its LAA has an allele that its ALT lacks"
    );
    let meaning = |(number, &allele): (usize, &&[u8])| {
        let is_kept = alleles.len() <= MOST_ALLELES || genotype.alleles.contains(&Some(number));
        match allele {
            _ if number == 0 => Meaning::Named(Atoms::new()),
            b"*" => Meaning::Spanning,
            _ if !is_kept || stands_for_any_allele(allele) => Meaning::Unnamed,
            _ => atoms::of(
                (&reference, &allele.to_ascii_uppercase()),
                span.start,
                (genome, contig.start),
                is_own,
            )
            .map_or(Meaning::Unnamed, Meaning::Named),
        }
    };
    let meanings = alleles.iter().enumerate().map(meaning).collect();
    let figures = is_own.then(|| Figures::of(record)).flatten();
    let (alleles, set) = record.phase(genotype).unzip();
    let genotype = Genotype { alleles: alleles.unwrap_or(genotype.alleles), ..genotype };
    let set = set.map(|name| phase_sets.position_of(name, record.span.start));
    let (reading, changes) = Reading::new(record, (genotype, set), meanings, figures, &contig);
    windows.count(span.start, changes);

    let band = Band {
        depth: reading.depth,
        quality: reading.called.map(|_| reading.quality),
        is_haploid: reading.is_haploid,
    };
    let depth = record.depth().filter(|_| is_own);
    windows.cover(span, Cover { band, depth });
    let mut places =
        Vec::from_iter(reading.meanings.iter().flat_map(Meaning::atoms).map(Atom::place));
    places.sort_unstable();
    places.dedup();
    places.into_iter().for_each(|place| windows.add_site(place.0, reading.site_at(place)));
    Ok(())
}

/// Fails unless `letters` start what is `left` of their contig. An `N` or another ambiguous letter matches any.
fn check_reference(letters: &[u8], genome: &Genome, left: Range<u64>) -> Result<()> {
    let mut own = Vec::new();
    genome.fetch(left.start..left.end.min(left.start + letters.len() as u64), &mut own);
    let differs = |(a, b): &(&u8, &u8)| a != b && allele::is_base(**a) && allele::is_base(**b);
    ensure!(
        own.len() == letters.len(),
        "its REF runs past the end of the contig: {OTHER_REFERENCE}"
    );
    ensure!(letters.iter().all(u8::is_ascii_uppercase), "its REF is no sequence of bases");
    if let Some((&theirs, &ours)) = letters.iter().zip(&own).find(differs) {
        anyhow::bail!(
            "its REF has {} where the reference has {}: {OTHER_REFERENCE}",
            theirs as char,
            ours as char
        );
    }
    Ok(())
}

impl Meaning {
    fn atoms(&self) -> &[Atom] {
        if let Self::Named(atoms) = self { atoms } else { &[] }
    }
}

impl Figures {
    fn of(record: &Record) -> Option<Self> {
        let [a, b, c, d] = <[u32; 4]>::try_from(&record.numbers(Key::Strands)[..]).ok()?;
        Some(Self {
            strands: [[a, b], [c, d]].map(|side| side.map(|it| in_16_bits(it).into())),
            mean_mapq_square: record.mean_mapq_square().unwrap_or(0).min(60 * 60),
            is_imprecise: record.is_imprecise(),
            is_weak: record.is_weak(),
        })
    }

    /// Gives the `support` of an allele its share of its side's.
    fn share(&self, is_alternate: bool, support: &mut Support) {
        let [forward, reverse] = self.strands[usize::from(is_alternate)];
        let known = support.reads.min(forward + reverse);
        support.forward = (known * forward).checked_div(forward + reverse).unwrap_or(0);
        support.reverse = known - support.forward;
        support.mapq_squares = known * self.mean_mapq_square;
        support.is_imprecise = is_alternate && self.is_imprecise;
    }
}

impl<T: Default> Field<T> {
    /// Takes the `global` values of a `record` that has so many `alleles`, or else the `local` ones, if they are as many as
    /// are `expected` of their alleles.
    fn new(
        (record, alleles): (&Record, usize),
        [global, local]: [SmallVec<[T; 10]>; 2],
        expected: impl Fn(usize) -> usize,
    ) -> Self {
        if global.len() == expected(alleles) {
            return Self { alleles: (0..alleles).collect(), values: global };
        }
        let alternates = record.numbers(Key::LocalAlleles).into_iter().filter(|&it| it > 0);
        let alleles = SmallVec::from_iter([0].into_iter().chain(alternates.map(|it| it as usize)));
        if local.len() == expected(alleles.len()) {
            return Self { alleles, values: local };
        }
        Self::default()
    }
}

/// Scales the `reads` of a record's alleles and its `depth` down together, if they are over the `most`. Gives that depth.
fn scale_to(most: u32, reads: &mut [u32], depth: Option<u32>) -> u32 {
    let sum: u64 = reads.iter().copied().map(u64::from).sum();
    let depth = depth.map_or(sum, u64::from);
    let all = sum.max(depth).max(most.into());
    let scaled = |count: u64| (u128::from(count) * u128::from(most) / u128::from(all)) as u32;
    reads.iter_mut().for_each(|it| *it = scaled((*it).into()));
    scaled(depth)
}

impl Reading {
    /// The `given_set` is the position in the `contig` that names the phase set of its `genotype`.
    fn new(
        record: &Record,
        (genotype, given_set): (Genotype, Option<i64>),
        meanings: SmallVec<[Meaning; 4]>,
        figures: Option<Figures>,
        contig: &Range<u64>,
    ) -> (Self, Changes) {
        let counts = record.passes() || figures.as_ref().is_some_and(|it| it.is_weak);
        let of_record = (record, meanings.len());
        let depths = [Key::AlleleDepths, Key::LocalDepths].map(|it| record.numbers(it));
        let mut reads = Field::new(of_record, depths, |alleles| alleles);
        // The model weighs the reads of logstep's own records, and takes no more than it has ever kept.
        let most = if figures.is_some() { u16::MAX.into() } else { MOST_STATED_READS };
        let given_depth = record.number(Key::Depth);
        let depth = scale_to(most, &mut reads.values, given_depth);
        let possible = |alleles: usize| match genotype.is_haploid {
            true => alleles,
            false => alleles * (alleles + 1) / 2,
        };
        let likelihoods =
            Field::new(of_record, [record.likelihoods(), record.local_likelihoods()], possible);

        let own = genotype.alleles.map(|it| it.map_or(&Meaning::Unnamed, |it| &meanings[it]));
        let has = |test: fn(&Meaning) -> bool| counts && own.into_iter().any(test);
        let is_carrier = has(|it| !it.atoms().is_empty());
        let changes = Changes {
            split: has(|it| it.atoms().len() > 1).into(),
            spanned: has(|it| matches!(it, Meaning::Spanning)).into(),
            unnamed: (has(|it| matches!(it, Meaning::Unnamed))
                && (genotype.is_polyploid || genotype.alleles.iter().flatten().any(|&it| it > 0)))
            .into(),
        };
        let has_reference = (record.passes() || record.is_reference_call())
            && given_depth != Some(0)
            && own.iter().any(|it| matches!(it, Meaning::Named(atoms) if atoms.is_empty()))
            && own.iter().all(|it| it.atoms().is_empty() && !matches!(it, Meaning::Unnamed));
        let called = genotype
            .alleles
            .map(|it| it.filter(|&it| !meanings[it].atoms().is_empty()).unwrap_or(0));
        let quality = record.genotype_quality().or(record.site_quality().filter(|_| is_carrier));

        // The parts of one allele are on one chromosome, whether or not the caller has phased it with others.
        let phase_set = given_set.or((changes.split > 0).then_some(record.span.start as i64));
        let reading = Self {
            called: (is_carrier || has_reference).then_some(called),
            is_haploid: genotype.is_haploid,
            quality: quality.unwrap_or_else(|| quality_of_reads(depth)),
            phase_set: phase_set.map(|it| it + contig.start as i64),
            meanings,
            depth,
            reads,
            likelihoods,
            figures,
        };
        (reading, changes)
    }

    fn site_at(&self, place @ (position, kind): (u64, Kind)) -> Site {
        let mut alleles: SmallVec<[_; 2]> = smallvec![(Allele::Reference, Support::default())];
        let mut index_of = |meaning: &Meaning| {
            let Some(Atom { allele, .. }) = meaning.atoms().iter().find(|it| it.place() == place)
            else {
                return (!matches!(meaning, Meaning::Unnamed)).then_some(0);
            };
            alleles.iter().position(|it| it.0 == *allele).or_else(|| {
                alleles.push((allele.clone(), Support::default()));
                Some(alleles.len() - 1)
            })
        };
        let indexes: SmallVec<[_; 4]> = self.meanings.iter().map(&mut index_of).collect();
        for (&number, &reads) in self.reads.alleles.iter().zip(&self.reads.values) {
            if let Some(index) = indexes[number] {
                alleles[index].1.reads += reads;
            }
        }
        if let Some(figures) = &self.figures {
            (0..).zip(&mut alleles).for_each(|(index, it)| figures.share(index > 0, &mut it.1));
        }
        // The allele after the last stands for all the rest.
        let indexes: SmallVec<[_; 4]> =
            indexes.iter().map(|it| it.unwrap_or(alleles.len())).collect();
        let called = self.called.map(|pair| pair.map(|it| indexes[it]));
        let likelihoods = self.likelihoods_over(&indexes, alleles.len() + 1, called);
        let mut site = Site::new(0, kind, alleles, likelihoods);
        site.depth = site.depth.max(self.depth);

        let called = called.map(|pair| pair.map(|it| it as u32));
        let set = self
            .phase_set
            .and_then(|it| i32::try_from(it - position as i64).ok())
            .filter(|it| it.unsigned_abs() < phase::FARTHEST);
        site.phase =
            set.zip(called.filter(|[a, b]| a != b)).map(|(set, alleles)| Phase { set, alleles });
        let alleles = called.map(|[a, b]| [a.min(b), a.max(b)]);
        let stated = Stated { alleles, is_haploid: self.is_haploid, quality: self.quality };
        site.stated = self.figures.as_ref().is_none_or(|it| !it.is_weak).then_some(stated);
        site
    }

    /// Those of the genotypes over so many `alleles`, which the record's have become by these `indexes`. Each has the
    /// best of those that have become it. One of which the record says nothing has the worst, or is as far behind the
    /// `called` one as the quality says.
    fn likelihoods_over(
        &self,
        indexes: &[usize],
        alleles: usize,
        called: Option<[usize; 2]>,
    ) -> SmallVec<[u16; 6]> {
        let Field { alleles: own, values } = &self.likelihoods;
        let worst = values.iter().copied().max().unwrap_or(self.quality.into());
        let mut all: SmallVec<[u16; 6]> = genotypes(alleles).map(|_| worst).collect();
        let possible = genotypes(own.len()).filter(|[a, b]| !self.is_haploid || a == b);
        for (&likelihood, pair) in values.iter().zip(possible) {
            let best = &mut all[genotype_index(pair.map(|it| indexes[own[it]]))];
            *best = likelihood.min(*best);
        }
        if let Some(pair) = called.filter(|_| values.is_empty()) {
            all[genotype_index(pair)] = 0;
        }
        all
    }
}

/// One site for two that several records have at one place, as when a caller writes each allele apart. Says whether an
/// allele may have been lost. The one with more alternate alleles, or else the `first`, then keeps its own.
pub fn merge(first: Site, second: Site) -> (Site, bool) {
    let carried = |site: &Site| {
        let indexes = site
            .stated
            .and_then(|it| it.alleles)
            .unwrap_or_default()
            .into_iter()
            .filter(|&it| it > 0);
        Vec::from_iter(indexes.map(|it| site.alleles[it as usize].clone()))
    };
    let (ours, theirs) = (carried(&first), carried(&second));
    let copies = |all: &[(Allele, Support)], allele: &Allele| {
        all.iter().filter(|it| it.0 == *allele).count()
    };
    let has_all_of = |all: &[_], part: &[(Allele, _)]| {
        part.iter().all(|it| copies(all, &it.0) >= copies(part, &it.0))
    };
    match (&ours[..], &theirs[..]) {
        ([], []) if second.stated.is_some_and(|it| it.alleles.is_none()) => (second, false),
        (_, []) => (first, false),
        ([], _) => (second, false),
        ([one], [other]) => match (are_on_one_chromosome(&first, &second), one.0 == other.0) {
            (Some(false), _) | (None, false) => {
                (with_both([&first, &second], [one.clone(), other.clone()]), false)
            }
            // One chromosome may have the same indel twice, but not the same SNP.
            (Some(true), true) if first.kind == Kind::Snp => (first, false),
            _ => (first, true),
        },
        _ if has_all_of(&ours, &theirs) => (first, false),
        _ if has_all_of(&theirs, &ours) => (second, false),
        _ => (if theirs.len() > ours.len() { second } else { first }, true),
    }
}

/// Whether the alternate alleles of two heterozygotes are, if their phase tells.
fn are_on_one_chromosome(one: &Site, other: &Site) -> Option<bool> {
    let (one, other) = one.phase.zip(other.phase).filter(|(a, b)| a.set == b.set)?;
    Some((one.alleles[0] == 0) == (other.alleles[0] == 0))
}

/// The site of a sample that has one allele of each of two heterozygous `sites`.
fn with_both(sites: [&Site; 2], [one, other]: [(Allele, Support); 2]) -> Site {
    let [a, b] = sites.map(|it| it.stated.map_or(0, |it| it.quality));
    let quality = a.min(b);
    // A record may have counted the other allele's reads for the reference.
    let reads = sites[0].alleles[0].1.reads.saturating_sub(other.1.reads);
    let mut alleles: SmallVec<[_; 2]> =
        smallvec![(Allele::Reference, Support { reads, ..Support::default() }), one];
    match &mut alleles[1] {
        (allele, support) if *allele == other.0 => {
            support.reads = (support.reads + other.1.reads).min(MOST_STATED_READS)
        }
        _ => alleles.push(other),
    }
    let called = [1, alleles.len() - 1];
    let likelihood = |pair: [usize; 2]| match pair {
        _ if pair == called => 0,
        [0, 0] => sites[0].likelihoods[0].max(sites[1].likelihoods[0]).max(quality.into()),
        _ => quality.into(),
    };
    let likelihoods = genotypes(alleles.len() + 1).map(likelihood).collect();
    let mut site = Site::new(sites[0].offset, sites[0].kind, alleles, likelihoods);
    site.depth = site.depth.max(sites[0].depth);
    site.stated =
        Some(Stated { alleles: Some(called.map(|it| it as u32)), is_haploid: false, quality });
    site
}
