//! What the user decides about a campaign, apart from its files.

use std::{num::NonZeroU64, path::PathBuf};

use logstep_api::{Setting, size::parse_task_size};

use crate::Caller;

/// The options of `logstep call` that decide its answer.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// What turns reads into genotypes
    #[arg(long, value_enum, default_value_t)]
    pub caller: Caller,

    /// Count pairs with the same two ends as different molecules. Amplicon panels need this
    #[arg(long)]
    pub keep_duplicates: bool,

    /// Call only the variants whose position is in these intervals, with no padding
    #[arg(long, value_name = "BED")]
    pub targets: Option<PathBuf>,

    /// The stretches of X that are diploid in XY samples. Those of GRCh37, GRCh38 and T2T-CHM13
    /// are built in
    #[arg(long, value_name = "BED")]
    pub par: Option<PathBuf>,

    /// Also keep every read, sorted and indexed, in samples/NAME.cram
    #[arg(long)]
    pub cram: bool,

    /// How much of a lane's first file each task takes [default: all of a lane of up to 200MiB, or
    /// else 4MiB to 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_task_size)]
    pub task_size: Option<NonZeroU64>,

    /// Also write each sample's gVCF, in GATK's conventions, to samples/NAME.g.vcf.gz
    #[arg(long)]
    pub gvcf: bool,

    /// Take each sample that has the same files from the evidence of this earlier output, even if
    /// the files are gone. The sheet still lists the whole cohort. May be given more than once
    #[arg(long, value_name = "OLD_OUT")]
    pub reuse: Vec<PathBuf>,
}

impl Options {
    /// The options that must stay the same for a job to resume.
    pub(crate) fn settings(&self) -> Vec<Setting> {
        let outputs = [
            Setting::new("--cram", self.cram),
            Setting::new("--gvcf", self.gvcf).for_last_reduce(),
        ];
        self.evidence_settings().into_iter().chain(outputs).collect()
    }

    /// Those of them that decide a sample's evidence.
    pub(crate) fn evidence_settings(&self) -> [Setting; 3] {
        let task_size = self.task_size.map_or("(none)".into(), |size| size.to_string());
        [
            Setting::new("--caller", self.caller),
            Setting::new("--keep-duplicates", self.keep_duplicates),
            Setting::new("--task-size", task_size),
        ]
    }
}
