//! What a campaign knows before it reads a base: its samples, their ploidy, and where to call.

mod bed;
mod karyotype;
mod par;
mod pedigree;

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use logstep_align::{AltContigs, Genome, IndexKind};
use logstep_api::{Input, Setting};
pub use logstep_samples::{Intervals, Sample};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::karyotype::{Chromosomes, Inheritance, Karyotype, MITOCHONDRION, Ploidy};
pub use crate::archive::{NO_TARGETS, Provenance, TARGETS};
use crate::{
    Caller, Options,
    archive::Extent,
    given,
    index::{Roles, Sharing, Unlisted},
    sheet::{Sex, Sheet},
};

/// The planner makes it, and every node gets it with the plan.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Study {
    /// In the order of the VCF's columns.
    pub samples: Vec<Sample>,
    pub karyotype: Karyotype,
    /// Without any, the whole genome is called.
    pub targets: Option<Intervals>,
    /// The windows whose evidence those need.
    pub extent: Option<Extent>,
    pub territory: Territory,
    /// The position at which each shard of the VCF starts, but the first.
    pub shard_cuts: Vec<u64>,
    pub provenance: Provenance,
    /// A node that looked for itself might miss a file, and align otherwise than the rest.
    pub index_kind: IndexKind,
    pub alt_contigs: AltContigs,
    /// The [description](given::describe) of `--sites`. A plan stores it after the study.
    #[serde(skip)]
    pub given_sites: Option<String>,
    /// And so it does this.
    #[serde(skip)]
    pub sharing: Sharing,
}

/// The provenance has this unless they are those that release 0.2.0 knew without a list.
pub const ALT_BY_NAME: &str = "the set of ALT contigs known by name";

/// And this, if the user's `--par` or choice of Y has changed what no read is aligned to.
pub const PAR_ON_Y: &str = "Y's copy of --par";

/// The names of the settings that say who is in the cohort.
pub const OF_THE_SHEET: [&str; 2] =
    ["the sheet's list of samples", "the sheet's sexes and patients"];

/// That of the one for `--sites`.
pub const SITES: &str = "the list of --sites";

/// The positions that depth and breadth are over: the targets, or else all that are not N.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Territory {
    pub all: u64,
    /// Those of each kind of [`Chromosomes`].
    pub of: [u64; 3],
}

impl Study {
    /// Reads the BED files of `--targets` and `--par`. Also returns warnings of what is doubtful.
    pub fn new(
        sheet: &Sheet,
        genome: &Genome,
        roles: &Roles,
        options: &Options,
    ) -> Result<(Self, Vec<String>)> {
        let mut warnings = Vec::from_iter(sheet.warning.clone());
        let read_targets = |path| bed::read_targets(path, options.padding, genome, &mut warnings);
        let targets =
            options.targets.as_deref().map(read_targets).transpose().context("--targets")?;
        let par = options.par.as_deref().map(bed::read).transpose().context("--par")?;
        let (karyotype, doubts) = Karyotype::new(genome, roles, par.as_deref(), &sheet.sexes)?;
        warnings.extend(doubts);

        let mut samples = Sample::all(sheet)?;
        if let Some(path) = &options.ped {
            let doubts = pedigree::read(path, &mut samples);
            warnings.extend(doubts.with_context(|| format!("--ped {}", path.display()))?);
        }
        let extent = targets.as_ref().map(|it| Extent::of(it, karyotype.mitochondrion()));
        let mut study = Self { samples, karyotype, targets, extent, ..Self::default() };
        if let Some(path) = &options.sites {
            let is_builtin = options.caller == Caller::Builtin;
            ensure!(is_builtin, "--sites needs the built-in caller: leave out --caller");
            study.given_sites = Some(given::describe(path, genome)?);
        }
        study.territory = study.measure_territory(genome);
        study.shard_cuts = study.cut_into(options.shards.unwrap_or(1), genome);
        Ok((study, warnings))
    }

    /// The sample that has a [slot](logstep_api::Plan::group_names).
    pub fn in_slot(&self, slot: u32, cx: &logstep_api::Context) -> Result<&Sample> {
        self.samples.get(cx.place_of_slot(slot)? as usize).context("a slot has no sample")
    }

    /// What must stay the same for saved work to count.
    pub fn settings(&self) -> Result<Vec<Setting>> {
        let people: Vec<_> = self.samples.iter().map(|it| (&it.patient, it.sex)).collect();
        let men = people.iter().filter(|(_, sex)| *sex == Sex::Male).count();
        let people = format!("{men} XY ({})", digest(&people)?);
        let names = Vec::from_iter(self.samples.iter().map(|it| &it.name));
        let names = format!("{} samples ({})", names.len(), digest(&names)?);
        let mut settings = vec![
            Setting::new(TARGETS, self.describe_targets()?),
            Setting::new("--par", self.describe_par()?).for_last_reduce(),
            Setting::new(OF_THE_SHEET[0], names).for_last_reduce(),
            Setting::new(OF_THE_SHEET[1], people).for_last_reduce(),
        ];
        let sites = self.given_sites.as_ref();
        settings.extend(sites.map(|it| Setting::new(SITES, it).for_last_reduce()));
        let parents = Vec::from_iter(self.samples.iter().map(|it| &it.parents));
        if parents.iter().any(|it| !it.is_empty()) {
            settings.push(Setting::new("--ped", digest(&parents)?).for_last_reduce());
        }
        settings.extend(self.karyotype.chosen_sex_chromosomes.clone().map(|names| {
            Setting::new("the choice of X and Y in the reference's .roles file", names)
                .for_last_reduce()
        }));
        Ok(settings)
    }

    /// Keeps reads off Y's pseudo-autosomal regions, and off the ALT contigs that are `unlisted`.
    /// Gives what tasks then depend on.
    ///
    /// These mostly follow from the reference, which the provenance names already.
    pub fn shun_second_copies(&mut self, unlisted: Unlisted) -> Result<Option<Input>> {
        let on_y = &self.karyotype.par_on_y;
        if self.karyotype.owes_par_on_y {
            self.provenance.insert(PAR_ON_Y.into(), describe(on_y)?);
        }
        if !unlisted.is_implied {
            let spans = Intervals::from_iter(unlisted.spans.clone());
            self.provenance.insert(ALT_BY_NAME.into(), describe(&spans)?);
        }
        let copies: Intervals = on_y.iter().chain(unlisted.spans.clone()).collect();
        self.alt_contigs.add(unlisted.spans);
        self.alt_contigs.mask(on_y.iter());
        let input =
            Input::of_all_tasks("the set of unlisted ALT contigs and Y's PARs", describe(&copies)?);
        Ok((!par::is_empty(&copies)).then_some(input))
    }

    /// Y's copies of the pseudo-autosomal regions, unless the reference masks them or no part of those regions is called.
    pub fn forbidden_to_kept_reads(&self) -> &[Range<u64>] {
        let on_y = self.alt_contigs.masked();
        let mut both = self.karyotype.par.iter().chain(on_y.iter().cloned());
        if both.any(|span| self.targeted(span) > 0) { on_y } else { &[] }
    }

    /// Whether the last stage looks at nothing but one sample's own sites.
    pub fn is_of_one_sample(&self) -> bool {
        self.samples.len() == 1 && self.given_sites.is_none()
    }

    /// Whether it is for `--cram`.
    pub fn has_crams(&self) -> bool {
        self.samples.first().is_some_and(|it| !it.lanes.is_empty())
    }

    pub fn describe_par(&self) -> Result<String> {
        describe(&self.karyotype.par)
    }

    pub fn describe_targets(&self) -> Result<String> {
        self.targets.as_ref().map_or(Ok(NO_TARGETS.into()), describe)
    }

    /// How many positions of `span` are to be called.
    pub fn targeted(&self, span: Range<u64>) -> u64 {
        self.targets.as_ref().map_or(span.end - span.start, |targets| targets.overlap(span))
    }

    /// Whether a variant whose position is in `span` may reach a target.
    pub fn needs_evidence(&self, span: Range<u64>) -> bool {
        self.extent.as_ref().is_none_or(|extent| extent.overlaps(span))
    }

    /// The parts of `span` that are to be called.
    pub fn targets_within(&self, span: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let whole = self.targets.is_none().then(|| span.clone());
        self.targets.iter().flat_map(move |targets| targets.within(span.clone())).chain(whole)
    }

    /// The same, cut wherever a contig ends or the inheritance changes.
    pub fn stretches(
        &self,
        genome: &Genome,
        Range { start, end }: Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, Inheritance)> {
        let end = end.min(genome.size());
        let numbers = (start < end)
            .then(|| genome.contig_at(start).number..=genome.contig_at(end - 1).number);
        let contigs = numbers.into_iter().flatten().map(|number| genome.contig(number).span);
        let spans =
            contigs.flat_map(move |it| self.targets_within(it.start.max(start)..it.end.min(end)));
        spans.flat_map(|span| self.karyotype.split(span))
    }

    /// The position at which each of so many shards starts, but the first. All have as much to call.
    fn cut_into(&self, shards: u16, genome: &Genome) -> Vec<u64> {
        let total = self.targeted(0..genome.size());
        let mut before = (1..u64::from(shards)).map(|it| it * total / u64::from(shards)).peekable();
        let (mut cuts, mut passed) = (Vec::new(), 0);
        for Range { start, end } in self.targets_within(0..genome.size()) {
            while let Some(positions) = before.next_if(|&it| it < passed + (end - start)) {
                cuts.push(start + (positions - passed));
            }
            passed += end - start;
        }
        cuts
    }

    fn measure_territory(&self, genome: &Genome) -> Territory {
        let size = |span: Range<u64>| match self.targets {
            Some(_) => span.end - span.start,
            None => genome.known_bases(span),
        };
        let mut territory = Territory::default();
        for (span, _) in self.stretches(genome, 0..genome.size()) {
            territory.all += size(span.clone());
            if let Some(kind) = self.karyotype.chromosomes_at(span.start) {
                let shunned: u64 = self.karyotype.par_on_y.within(span.clone()).map(size).sum();
                territory.of[kind as usize] += size(span) - shunned;
            }
        }
        territory
    }
}

fn describe(intervals: &Intervals) -> Result<String> {
    Ok(format!("{} bases ({})", intervals.overlap(0..u64::MAX), digest(intervals)?))
}

pub fn digest(value: &impl Serialize) -> Result<String> {
    Ok(format!("{:016x}", xxh3_64(&postcard::to_stdvec(value)?)))
}
