//! The stretches in which one sample seems to have more copies than the reference allows for.
//!
//! Scores are natural logarithms of how much likelier the reads are with a paralogue than without.
//! They go by the depth before thinning.
//!
//! Noise and damage give a homozygote a few reads of another base, and its own allele then has the reads of
//! two chromosomes, as beside a paralogue. So sites are looked at only where the depth itself is raised.

use std::{
    collections::BTreeMap,
    f64::consts::LN_2,
    ops::{Range, RangeInclusive},
};

use super::Reason;
use crate::{
    allele::Kind,
    baseline::{Histogram, Report, STEP},
    evidence::{Observation, Site, Thinning, Weight, genotype_index},
    grid::{WINDOW, window_start},
    haplotype::duplication,
    study::{Inheritance, Karyotype, Ploidy},
};

/// One sample in one block.
#[derive(Default)]
pub struct Witness {
    /// There is none where depth is too uneven to tell anything.
    baselines: BTreeMap<Inheritance, Baseline>,
    /// In order, where each step starts, and its mean depth.
    steps: Vec<(u64, f64)>,
    /// In order, the stretches that surely have more reads than usual, whatever those show.
    raised: Vec<Range<u64>>,
    /// By their first positions, the windows that were thinned.
    thinned: BTreeMap<u64, Thinning>,
    hets: Vec<Het>,
    /// Where the stretch ends that its last long insertion may have copied.
    copied_until: u64,
    stretches: Vec<Stretch>,
}

/// From the first to the last of some suspect SNPs.
pub struct Stretch {
    pub span: Range<u64>,
    pub reason: Reason,
    hets: usize,
}

#[derive(Clone, Copy)]
struct Baseline {
    /// The median depth.
    usual: f64,
    /// The same, raised where depth varies so much that twice the median would be no surprise.
    lenient: f64,
}

/// A SNP of which the sample's reads show two alleles.
struct Het {
    position: u64,
    reads: u32,
    /// Those of the second commonest allele.
    minor_reads: u32,
    depth_score: f64,
    balance_score: f64,
    /// So deep that one more pair of copies would not explain it.
    is_piled_up: bool,
    /// Whether it has the reads of up to two more copies.
    is_doubled: bool,
}

/// A baseline takes this many windows.
const LEAST_WINDOWS: u64 = 8;

/// The logarithm of a whole genome's depth has a standard deviation of 0.1 to 0.2, and an exome's
/// of more than this.
const WIDEST_SPREAD: f64 = 0.4;

/// Sites that are nearer than this share reads, and so count for less than one each.
const FRAGMENT: f64 = 300.0;

/// Heterozygous SNPs a base in a person, and with the nearest paralogue that is worth masking.
const USUAL_HETS: f64 = 0.001;
const PARALOGOUS_HETS: f64 = 0.003;

/// The depth of three copies over the usual, in most steps and in their mean.
const THREE_COPIES: Range<f64> = 1.2..1.85;
const MOST_FOR_THREE_COPIES: f64 = 1.62;

/// That is looked for over 16 kb, or over all of a block that has only 4 or 8.
const TRIPLED_STEPS: RangeInclusive<usize> = 16..=64;

/// A paralogue's reads thin out over so many positions beyond where the depth is surely raised.
const SLOPE: u64 = 2 * STEP;

/// Real reads stray further than chance would, so no one site's depth may score more.
const MOST_FOR_A_SITE: f64 = 6.0;

/// So many sites within a fragment, each with that score, are proof of a raised depth.
const CLUSTER: usize = 6;

/// The decibels by which a site must beat each homozygote. Noisy reads often share a wrong base.
const MIXED: u16 = 20;

/// The scores that a stretch needs for its depth, for that of its sites' alleles, and for their shares.
const SURELY_RAISED: f64 = 6.0;
const SURELY_DEEP: f64 = 12.0;
const SURELY_SUSPECT: f64 = 6.0;

/// A deeper sample's reads are scaled down to this before they are scored. Its depth and its alleles'
/// shares vary by much more than chance, so the further reads prove nothing more.
const SCORED_DEPTH: f64 = 40.0;

impl Witness {
    pub fn add_report(&mut self, Report { histogram, levels }: &Report) {
        // The mitochondrion has any number of copies, and they may differ.
        let nuclear = [Inheritance::Autosomal, Inheritance::X, Inheritance::Y].into_iter();
        self.baselines =
            nuclear.filter_map(|it| Some((it, Baseline::of(histogram, it)?))).collect();

        let steps = levels.iter().flat_map(|&(window, level)| {
            (window_start(window)..).step_by(STEP as usize).zip(level.depths())
        });
        self.steps = steps.collect();
    }

    /// Finds where it has more reads than usual, and more than a third copy of its own would give.
    fn find_raised(&mut self, karyotype: &Karyotype) {
        let tripled = self.tripled_steps(karyotype);
        let score = |(&(start, depth), is_tripled): (&(u64, f64), bool)| {
            let depth = if is_tripled { depth / 1.5 } else { depth };
            Some((start, self.baselines.get(&karyotype.at(start))?.score_of_step(depth)))
        };
        let scores = Vec::from_iter(self.steps.iter().zip(tripled).filter_map(score));
        let raised = runs(&scores, |&(_, score), _| score, SURELY_RAISED);
        self.raised = raised.iter().map(|run| run[0].0..run[run.len() - 1].0 + STEP).collect();
    }

    /// For each step, whether it lies in a trisomy or a long duplication: a stretch that is half as deep again as
    /// usual, with no more heterozygous SNPs than a person's own chromosomes have.
    fn tripled_steps(&self, karyotype: &Karyotype) -> Vec<bool> {
        let mut tripled = vec![false; self.steps.len()];
        let length = self.steps.len().clamp(*TRIPLED_STEPS.start(), *TRIPLED_STEPS.end());
        for (first, steps) in self.steps.windows(length).enumerate().step_by(WINDOW / STEP as usize)
        {
            let (start, end) = (steps[0].0, steps[length - 1].0 + STEP);
            let Some(usual) = self.usual_depth(karyotype.at(start)) else { continue };
            let fitting = steps.iter().filter(|it| THREE_COPIES.contains(&(it.1 / usual))).count();
            let before = |position| self.hets.partition_point(|het| het.position < position);
            let most_hets = PARALOGOUS_HETS * (length as u64 * STEP) as f64;
            let mean = steps.iter().map(|it| it.1).sum::<f64>() / length as f64;
            if 3 * fitting >= 2 * length
                && mean < MOST_FOR_THREE_COPIES * usual
                && ((before(end) - before(start)) as f64) < most_hets
            {
                tripled[first..first + length].fill(true);
            }
        }
        tripled
    }

    /// Takes that of the window at `origin`, before its sites.
    pub fn add_thinning(&mut self, origin: u64, thinning: &Thinning) {
        if !thinning.is_empty() {
            self.thinned.insert(origin, thinning.clone());
        }
    }

    /// Its depth before thinning at `position`, where it has these `reads`.
    pub fn full_depth(&self, position: u64, reads: &Observation) -> f64 {
        match is_in_a_block(reads) {
            true => self.step_depths(position, 0).next().unwrap_or(0.0),
            false => self.before_thinning(position, reads.depth),
        }
    }

    /// Those of the steps that come within `distance` of `position`.
    fn step_depths(&self, position: u64, distance: u64) -> impl Iterator<Item = f64> {
        let passed = self.steps.partition_point(|it| it.0 + STEP + distance <= position);
        self.steps[passed..].iter().take_while(move |it| it.0 <= position + distance).map(|it| it.1)
    }

    /// What so many `reads` at `position` stand for.
    fn before_thinning(&self, position: u64, reads: u32) -> f64 {
        let offset = position % WINDOW as u64;
        let thinning = self.thinned.get(&(position - offset));
        thinning.map_or(reads.into(), |thinning| thinning.undo(offset as u32, reads))
    }

    pub fn add_site(
        &mut self,
        position: u64,
        site: &Site,
        inheritance: Inheritance,
        ploidy: Ploidy,
    ) {
        // A SNP within its own duplication is deep and out of balance, with no paralogue to blame.
        let alleles = site.likeliest().into_iter().flatten();
        let inserted = alleles.map(|index| site.alleles[index].0.inserted().len()).max();
        if let Some(length @ duplication::SHORTEST..) = inserted {
            self.copied_until = self.copied_until.max(position + 1 + length as u64);
        }
        if let Some(baseline) =
            self.baselines.get(&inheritance).filter(|_| position >= self.copied_until)
        {
            let stands_for = self.before_thinning(position, 1);
            self.hets.extend(Het::new(position, site, stands_for, *baseline, ploidy));
        }
    }

    /// Where its depth is raised, first finds where its heterozygous SNPs are too deep, and then where those are suspect.
    pub fn find_stretches(&mut self, karyotype: &Karyotype) {
        self.find_raised(karyotype);
        // A run starts where the depth happens to be high, so its first site counts only half.
        let gap =
            |het: &Het, last: Option<&Het>| last.map(|it| (het.position - it.position) as f64);
        let by_depth = |het: &Het, last: Option<&Het>| {
            het.depth_score * gap(het, last).map_or(0.5, |gap| (gap / FRAGMENT).min(1.0))
        };
        let by_alleles = |het: &Het, last: Option<&Het>| {
            // In a deep pile, as in an amplicon, a paralogue's share of the reads would be small.
            let counts = !het.is_piled_up || het.balance_score > 0.0;
            let density = f64::from(counts) * libm::log(PARALOGOUS_HETS / USUAL_HETS)
                - gap(het, last).unwrap_or(0.0) * (PARALOGOUS_HETS - USUAL_HETS);
            // Here depth can only acquit, which keeps a stretch from growing past its end.
            density + het.balance_score + by_depth(het, last).min(0.0)
        };
        // A repeat's few hundred bases are too few to be surely raised. But noise makes no cluster of such sites.
        let doubled =
            self.hets.iter().filter(|het| het.is_sure() && het.depth_score >= MOST_FOR_A_SITE);
        let doubled = Vec::from_iter(doubled.map(|het| het.position));
        let clusters = doubled.windows(CLUSTER).map(|it| it[0]..it[CLUSTER - 1] + 1);
        let clusters = Vec::from_iter(clusters.filter(|it| it.end - it.start <= FRAGMENT as u64));
        let raised = self
            .hets
            .split(|het| !is_near(&self.raised, het.position) && !is_near(&clusters, het.position));
        let needed = |hets: &[Het]| match hets.iter().any(|het| is_near(&clusters, het.position)) {
            true => MOST_FOR_A_SITE,
            false => SURELY_DEEP,
        };
        for deep in raised.flat_map(|hets| runs(hets, by_depth, needed(hets))) {
            self.stretches
                .extend(runs(deep, by_alleles, SURELY_SUSPECT).into_iter().map(Stretch::of));
        }
    }

    pub fn usual_depth(&self, inheritance: Inheritance) -> Option<f64> {
        self.baselines.get(&inheritance).map(|baseline| baseline.usual)
    }

    /// Whether its depth over a kilobase around `position` is nearer to the usual than to that of one more copy.
    pub fn has_usual_depth_around(&self, position: u64, inheritance: Inheritance) -> bool {
        let depths = self.step_depths(position, SLOPE);
        let (sum, steps) = depths.fold((0.0, 0.0), |(sum, steps), it| (sum + it, steps + 1.0));
        let is_usual = |usual| sum < THREE_COPIES.start * usual * steps;
        !is_near(&self.raised, position) && self.usual_depth(inheritance).is_some_and(is_usual)
    }

    /// Whether its `reads` at `position` are much likelier with twice the usual copies.
    pub fn is_deep(&self, position: u64, reads: &Observation, inheritance: Inheritance) -> bool {
        let reads = match is_in_a_block(reads) {
            true if is_near(&self.raised, position) => return true,
            // The block may reach far into ordinary depth, so its mean may hide an edge.
            true => self.step_depths(position, SLOPE).fold(0.0, f64::max),
            false => self.before_thinning(position, reads.depth),
        };
        let baseline = self.baselines.get(&inheritance);
        baseline.is_some_and(|it| it.scale() * doubled(reads, it.lenient) > 2.0)
    }

    /// The stretch that comes within `distance` of `position`.
    pub fn stretch_near(&self, position: u64, distance: u64) -> Option<&Stretch> {
        let passed = self.stretches.partition_point(|it| it.span.end + distance <= position);
        self.stretches.get(passed).filter(|it| it.span.start <= position + distance)
    }

    /// Whether it has a heterozygous SNP at `position`, with the reads of up to two more copies.
    pub fn is_doubled_at(&self, position: u64) -> bool {
        let found = self.hets.binary_search_by_key(&position, |het| het.position);
        found.is_ok_and(|index| self.hets[index].is_doubled)
    }

    /// The positions of the SNPs that another sample of the same person would not miss.
    pub fn sure_heterozygotes(&self) -> impl Iterator<Item = u64> {
        self.hets.iter().filter(|het| het.is_sure()).map(|het| het.position)
    }
}

impl Stretch {
    fn of(hets: &[Het]) -> Self {
        let unbalanced = hets.iter().filter(|het| het.balance_score > 0.0).count();
        Self {
            span: hets[0].position..hets[hets.len() - 1].position + 1,
            reason: if 2 * unbalanced > hets.len() { Reason::Imbalance } else { Reason::ExcessHet },
            hets: hets.len(),
        }
    }

    /// Its heterozygous SNPs in a kilobase.
    pub fn het_density(&self) -> f64 {
        1000.0 * (self.hets - 1) as f64 / (self.span.end - self.span.start) as f64
    }
}

impl Baseline {
    fn of(histogram: &Histogram, inheritance: Inheritance) -> Option<Self> {
        // Paralogues stretch the upper tail, so the spread is taken from the lower.
        let usual = histogram.quantile(inheritance, 0.5)?;
        let spread = libm::log(usual / histogram.quantile(inheritance, 0.16)?);
        // The scores break even at 1 / ln 2 times the baseline. Keep that two deviations away.
        let lenient = usual * (LN_2 * libm::exp(2.0 * spread)).max(1.0);
        let is_telling = histogram.windows(inheritance) >= LEAST_WINDOWS && spread <= WIDEST_SPREAD;
        is_telling.then_some(Self { usual, lenient })
    }

    /// The score of a step's mean `depth`. Reads vary by more than chance, so no one step may say much.
    fn score_of_step(self, depth: f64) -> f64 {
        (self.scale() * raised(depth, self.lenient) * STEP as f64 / FRAGMENT).clamp(-6.0, 6.0)
    }

    /// What one read counts for in a score.
    fn scale(self) -> f64 {
        (SCORED_DEPTH / self.usual).min(1.0)
    }
}

impl Het {
    fn is_sure(&self) -> bool {
        self.minor_reads >= (self.reads / 5).max(6)
    }

    fn new(
        position: u64,
        site: &Site,
        stands_for: f64,
        baseline: Baseline,
        ploidy: Ploidy,
    ) -> Option<Self> {
        let [major_reads, minor_reads] = surely_mixed_reads(site)?;
        let [major, minor] = [major_reads, minor_reads].map(|it| stands_for * f64::from(it));
        let is_piled_up = major + minor > 3.0 * baseline.usual;
        // So small a share is a whole chromosome's only among many copies. Elsewhere it is a few strays.
        // So it is if it falls far short of one chromosome's reads, or for the reference's allele of both.
        let is_variant = site.alleles[0].1.reads != major_reads;
        let expected = if is_variant { baseline.usual } else { baseline.usual / 2.0 };
        if site.is_lopsided && (!is_piled_up || minor < 0.6 * expected) {
            return None;
        }

        // A true heterozygote has half of the usual reads for each allele. With a paralogue, one
        // allele has all of them, however few of the paralogue's reads were placed here.
        let depth_score = match ploidy {
            Ploidy::Diploid => {
                let half = baseline.lenient / 2.0;
                doubled(major, half) + doubled(minor, half).max(0.0)
            }
            Ploidy::Haploid => doubled(major + minor, baseline.lenient),
            Ploidy::Absent => return None,
        };
        // One copy in four, against a heterozygote that the aligner is somewhat biased against.
        let [quarter, biased] = [0.25, 0.42];
        let balance_score = minor * libm::log(quarter / biased)
            + major * libm::log((1.0 - quarter) / (1.0 - biased));
        Some(Self {
            position,
            reads: major_reads + minor_reads,
            minor_reads,
            depth_score: (baseline.scale() * depth_score).clamp(-MOST_FOR_A_SITE, MOST_FOR_A_SITE),
            balance_score: (baseline.scale() * balance_score).clamp(0.0, 2.0),
            is_piled_up,
            is_doubled: !is_piled_up
                && depth_score > 0.0
                && raised(major + minor, baseline.lenient) > 0.0,
        })
    }
}

/// Whether `position` is within a [`SLOPE`] of any of some `spans`, which ascend.
fn is_near(spans: &[Range<u64>], position: u64) -> bool {
    let passed = spans.partition_point(|it| it.end + SLOPE <= position);
    spans.get(passed).is_some_and(|it| it.start <= position + SLOPE)
}

/// Whether some `reads` are those of a gVCF's block, which gives the least depth of many positions.
fn is_in_a_block(reads: &Observation) -> bool {
    reads.stated.is_some() && reads.alleles.len() == 1
}

/// The reads of a SNP's commoner allele and of its rarer, if it surely has two. Only such sites tell of a paralogue.
///
/// Indels are left out, since slips and the aligner's bias put true ones out of balance.
pub fn surely_mixed_reads(site: &Site) -> Option<[u32; 2]> {
    let reads = site.mixed_reads().filter(|&[_, minor]| site.kind == Kind::Snp && minor >= 2)?;
    let homozygotes = (0..site.alleles.len()).map(|it| site.likelihoods[genotype_index([it; 2])]);
    (site.is_lopsided || homozygotes.min()? >= MIXED).then_some(reads)
}

/// A gVCF's homozygous or haploid SNP, weighed again by the counts of its reads. Its `PL` hides that they are mixed.
pub fn recounted(site: &Site) -> Option<Site> {
    if site.kind != Kind::Snp || site.mixed_reads().is_some() {
        return None;
    }
    // The least likely genotype fits no read, so it shows what one is worth against one wrong allele.
    let most_reads = site.alleles.iter().map(|(_, support)| support.reads).max()?;
    let decibels = u32::from(*site.likelihoods.iter().max()?).checked_div(most_reads)?;
    let weighed = site.alleles.iter().map(|(allele, support)| {
        (allele.clone(), *support, Weight::of_slips(support.reads, decibels.min(99) as u8))
    });
    let mut site = Site::from_weights(site.offset, site.kind, weighed);
    site.allow_for_imbalance();
    Some(site)
}

/// The score of so many `reads`, if they come at random at twice the `usual` rate.
fn doubled(reads: f64, usual: f64) -> f64 {
    reads * LN_2 - usual
}

/// The same at one and a half times that rate.
fn raised(reads: f64, usual: f64) -> f64 {
    reads * libm::log(1.5) - usual / 2.0
}

/// The runs of `items` whose scores add up to `least` or more. A run ends at its highest sum, once
/// the sum has fallen to 0, or by `least`. A score may depend on the item before.
fn runs<T>(items: &[T], score: impl Fn(&T, Option<&T>) -> f64, least: f64) -> Vec<&[T]> {
    let (mut found, mut rest) = (Vec::new(), items);
    while let Some(first) = rest.first() {
        let mut sum = score(first, None);
        let (mut highest, mut length) = (sum, 1);
        for (index, pair) in rest.windows(2).enumerate() {
            if sum <= (highest - least).max(0.0) {
                break;
            }
            sum += score(&pair[1], Some(&pair[0]));
            if sum > highest {
                (highest, length) = (sum, index + 2);
            }
        }
        let (run, later) = rest.split_at(length);
        found.extend((highest >= least).then_some(run));
        rest = later;
    }
    found
}
