//! The campaign as the engine sees it.

mod joint;
mod plan;
mod tasks;

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use logstep_align::Index;
use logstep_api::{
    Context, Emit, Finish, Job, Pairs, Part, Plan, Result, Setting, Stage, TaskId, WrittenPart,
};

use self::{joint::Joint, tasks::Tasks};
use crate::{
    Options,
    align::{self, Crew, Router},
    bcftools,
    evidence::Findings,
    fastq::Reader,
    grid::{Blocks, EvidenceKey, ReadKey, Regions},
    pileup::{self, Pileup},
    sheet,
    sieve::Sieve,
    study::Study,
    summary::Tally,
};

/// Aligns the reads of a sample sheet, and calls their variants into one VCF.
pub struct Campaign {
    reference: PathBuf,
    sheet: PathBuf,
    options: Options,
    index: OnceLock<Index>,
    study: OnceLock<Study>,
    crew: Crew,
}

/// What turns reads into genotypes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Caller {
    /// Genotypes all samples jointly, and needs nothing installed
    #[default]
    Builtin,
    /// Runs `bcftools mpileup` on each sample and `bcftools call` on all; every node needs it on its PATH
    Bcftools,
}

impl Campaign {
    /// The output's VCF. Its index has `.tbi` added, or `.csi` if a contig is over 512 Mb.
    pub const VCF: &str = "cohort.vcf.gz";

    /// A campaign over the sample sheet at `sheet`, against a `reference` that has been indexed.
    pub fn new(reference: PathBuf, sheet: PathBuf, options: Options) -> Self {
        let (index, study, crew) = Default::default();
        Self { reference, sheet, options, index, study, crew }
    }

    /// The host's copy of the index, mapped on first use.
    fn index(&self, cx: &Context) -> Result<&Index> {
        if let Some(index) = self.index.get() {
            return Ok(index);
        }
        let name = self.reference.file_name().map_or(Path::new(""), Path::new);
        let index = Index::open(&cx.shared_dir().join(name))?;
        Ok(self.index.get_or_init(|| index))
    }

    /// The plan's study, decoded on first use.
    fn study(&self, cx: &Context) -> Result<&Study> {
        if let Some(study) = self.study.get() {
            return Ok(study);
        }
        let study = Tasks(cx.plan_data()).study()?;
        Ok(self.study.get_or_init(|| study))
    }

    fn joint(&self, cx: &Context) -> Result<Joint<'_>> {
        let (genome, study) = (self.index(cx)?.genome(), self.study(cx)?);
        Ok(Joint { genome, study, caller: self.options.caller })
    }
}

impl Job for Campaign {
    fn settings(&self) -> Vec<Setting> {
        [self.options.settings(), vec![Setting::new("the caller's version", VERSION)]].concat()
    }

    fn plan(&self) -> Result<Plan> {
        plan::make(&self.reference, &self.sheet, &self.options)
    }

    fn shared_files(&self) -> Vec<PathBuf> {
        crate::index::shared_files(&self.reference)
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let lane = Tasks(cx.plan_data()).lane(task)?;
        let reader = Reader::open(&sheet::folder_of(&self.sheet), &lane.files, cx)?;
        let (index, paired) = (self.index(cx)?, lane.files.len() == 2);
        let router = Router::new(lane.sample, paired, self.options.caller, index.genome(), out);
        align::Task::new(index, reader, router, cx).run(&self.crew)
    }

    fn chain(&self, _: Stage, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let (genome, regions) = (self.index(cx)?.genome(), self.options.caller.regions());
        let mut sieve = Sieve::new(regions, self.options.keep_duplicates);
        let mut findings = Findings::new(regions.size);
        let mut pileup = Pileup::new(genome);
        let blocks = Blocks::new(self.study(cx)?.samples.len());
        let (mut owner, mut bytes) = (None, Vec::new());
        while let Some(mut values) = pairs.next_key()? {
            let key = ReadKey::decode(values.key())?;
            owner = Some(key.sample());
            let ReadKey::Region { sample, region } = key else {
                sieve.tally += Tally::sum(&mut values)?;
                continue;
            };
            let origin = regions.span(region).start;
            sieve.tally.covered += match self.options.caller {
                Caller::Builtin => pileup
                    .weigh(origin, &mut findings, |keep| sieve.sift(region, &mut values, keep))?,
                Caller::Bcftools => {
                    bcftools::weigh(genome, origin, &mut findings, cx.shared_dir(), |keep| {
                        sieve.sift(region, &mut values, keep)
                    })?
                }
            };
            findings.emit(sample, origin, &sieve.arrivals, |window, evidence| {
                evidence.encode(&mut bytes);
                out.emit_ordered(&blocks.key(window).encode(), window.into(), &bytes)
            })?;
        }
        // A range holds one sample's keys. However ranges are cut, the tallies add up the same.
        owner.map_or(Ok(()), |sample| {
            out.emit(&EvidenceKey::Tally { sample }.encode(), &sieve.tally.encode()?)
        })
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        self.joint(cx)?.reduce(pairs, out, cx)
    }

    fn header(&self, cx: &Context) -> Result<Vec<u8>> {
        self.joint(cx)?.header()
    }

    fn finish(&self, parts: &[WrittenPart], cx: &Context) -> Result<Finish> {
        self.joint(cx)?.finish(parts)
    }

    fn describe(&self, task: TaskId, cx: &Context) -> Option<String> {
        let lane = Tasks(cx.plan_data()).lane(task).ok()?;
        Some(format!("a lane of {}", self.study(cx).ok()?.samples.get(lane.sample as usize)?.name))
    }
}

impl Caller {
    pub(crate) fn regions(self) -> Regions {
        match self {
            Self::Builtin => pileup::REGIONS,
            Self::Bcftools => bcftools::REGIONS,
        }
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Builtin => "builtin",
            Self::Bcftools => "bcftools",
        })
    }
}

/// Raise it with any change to the reads or evidence that are saved, so that old work is refused.
const VERSION: u32 = 4;
