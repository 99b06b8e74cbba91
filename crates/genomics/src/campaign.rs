//! The campaign as the engine sees it.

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

use self::tasks::Tasks;
use crate::{
    Options,
    align::{self, Crew, Router},
    bcftools,
    evidence::Findings,
    fastq::Reader,
    genotype::Window,
    grid::{self, EvidenceKey, ReadKey, Regions},
    pileup::{self, Pileup},
    sheet,
    sieve::Sieve,
    summary::{Summary, Tally},
    vcf::{self, tabix::Tiles},
};

/// Aligns the reads of a sample sheet, and calls their variants into one VCF.
pub struct Campaign {
    reference: PathBuf,
    sheet: PathBuf,
    options: Options,
    index: OnceLock<Index>,
    crew: Crew,
}

/// What turns reads into genotypes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Caller {
    /// Genotypes all samples jointly, and needs nothing installed
    #[default]
    Builtin,
    /// Runs `bcftools mpileup | bcftools call` on each sample; every node needs it on its PATH
    Bcftools,
}

impl Campaign {
    /// The output's VCF. Its index has `.tbi` added.
    pub const VCF: &str = "cohort.vcf.gz";

    /// A campaign over the sample sheet at `sheet`, against a `reference` that has been indexed.
    pub fn new(reference: PathBuf, sheet: PathBuf, options: Options) -> Self {
        Self { reference, sheet, options, index: OnceLock::new(), crew: Crew::default() }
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
}

impl Job for Campaign {
    fn settings(&self) -> Vec<Setting> {
        [self.options.settings(), vec![Setting::new("the caller's version", VERSION)]].concat()
    }

    fn plan(&self) -> Result<Plan> {
        plan::make(&self.reference, &self.sheet, self.options.caller)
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
        let mut pileup = Pileup::default();
        let mut owner = None;
        while let Some(mut values) = pairs.next_key()? {
            let key = ReadKey::decode(values.key())?;
            owner = Some(key.sample());
            let ReadKey::Region { sample, region } = key else {
                sieve.tally += Tally::sum(&mut values)?;
                continue;
            };
            let origin = regions.span(region).start;
            sieve.tally.covered += match self.options.caller {
                Caller::Builtin => {
                    sieve.sift(region, &mut values, |read| pileup.add(read, &mut findings))?;
                    pileup.weigh(genome, origin, &mut findings)
                }
                Caller::Bcftools => {
                    bcftools::call(genome, origin, &mut findings, cx.shared_dir(), |keep| {
                        sieve.sift(region, &mut values, keep)
                    })?
                }
            };
            findings.emit(sample, origin, &sieve.arrivals, out)?;
        }
        // A range holds one sample's keys. However ranges are cut, the tallies add up the same.
        owner.map_or(Ok(()), |sample| {
            out.emit(&EvidenceKey::Tally { sample }.encode(), &sieve.tally.encode()?)
        })
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        let samples = Tasks(cx.plan_data()).samples()?.len();
        let mut evidence = Window::new(self.options.caller, samples, cx.scratch_bytes());
        let mut records = vcf::Writer::new(self.index(cx)?.genome(), &mut *out);
        let mut summary = Summary::default();
        while let Some(mut values) = pairs.next_key()? {
            match EvidenceKey::decode(values.key())? {
                EvidenceKey::Tally { sample } => {
                    summary.add_tally(sample, Tally::sum(&mut values)?)
                }
                EvidenceKey::Window(window) => {
                    summary.add_window(window, evidence.load(&mut values)?);
                    evidence.genotype(|variant| {
                        summary.add_variant(&variant);
                        records.write(grid::window_start(window), &variant)
                    })?;
                }
            }
        }
        out.note = postcard::to_stdvec(&(records.finish()?, summary))?;
        Ok(())
    }

    fn header(&self, cx: &Context) -> Result<Vec<u8>> {
        vcf::header(
            self.index(cx)?.genome(),
            &Tasks(cx.plan_data()).samples()?,
            self.options.caller,
        )
    }

    fn finish(&self, parts: &[WrittenPart], cx: &Context) -> Result<Finish> {
        let (mut tiles, mut summary) = (Tiles::default(), Summary::default());
        for part in parts {
            let (its_tiles, its_summary) = postcard::from_bytes(&part.note)?;
            tiles.append(its_tiles, part.offset);
            summary.merge(its_summary);
        }
        let (genome, samples) = (self.index(cx)?.genome(), Tasks(cx.plan_data()).samples()?);
        Ok(Finish {
            trailer: vcf::END_OF_FILE.to_vec(),
            files: vec![(format!("{}.tbi", Self::VCF), tiles.index(genome)?)],
            tables: summary.tables(&samples, genome),
            warnings: summary.warnings(&samples),
        })
    }

    fn describe(&self, task: TaskId, cx: &Context) -> Option<String> {
        let tasks = Tasks(cx.plan_data());
        let lane = tasks.lane(task).ok()?;
        Some(format!("a lane of {}", tasks.samples().ok()?.get(lane.sample as usize)?))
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
const VERSION: u32 = 2;
