//! `logstep call`

mod shell;

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use logstep_engine::ClusterOptions;
use logstep_genomics::{Caller, Campaign, Options};
use logstep_stream::Commands;

use self::shell::StreamShell;

/// Align a cohort's reads, and call its variants into one VCF
///
/// The sheet is nf-core/sarek's: patient,sample,lane,fastq_1,fastq_2, with paths that start from
/// its own folder. A sample may have many rows, fastq_2 may be empty, and a path may be a pattern
/// such as p1/*_R1.fq.gz. Files are plain, gzip or BGZF, of any size: large ones are spread over
/// the cluster. A column bam or cram may stand for the FASTQ columns: its reads are aligned afresh,
/// unless --keep-alignments is given. So may a column gvcf, with one sample's gVCF of any caller: its
/// genotypes are kept as they are.
/// Every file that a row names must be there. Once reads are archived, `logstep pin` writes a sheet
/// that names their evidence instead.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    /// The reference genome, with the index that `logstep index` wrote beside it
    #[arg(long, value_name = "REF.fa")]
    reference: PathBuf,

    /// The sample sheet
    #[arg(long, value_name = "SHEET.csv")]
    samples: PathBuf,

    /// The folder for cohort.vcf.gz, its index, qc.tsv, samples.csv and evidence/. It appears all at once, complete
    #[arg(long, value_name = "OUT")]
    output: PathBuf,

    #[command(flatten)]
    options: Options,

    #[command(flatten)]
    watch: logstep_watch::Options,

    #[command(flatten)]
    cluster: ClusterOptions,
}

const EXAMPLE: &str = "Example:
  logstep index cohort/ref.fa
  logstep call --reference cohort/ref.fa --samples cohort/samples.csv --output calls --nodes 4";

impl Args {
    pub fn run(mut self) -> Result<ExitCode> {
        let each = &self.options.each;
        each.check()?;
        if each.is_given() && !self.watch.unwatched {
            logstep_watch::check()?;
        }
        self.cluster.is_self_contained =
            self.options.caller == Caller::Builtin && each.is_within_memory();
        let replaces = self.cluster.overwrite.then(|| self.output.clone());
        let state = self.cluster.state.clone().unwrap_or(self.output.with_added_extension("state"));
        let scratch = self.cluster.overwrite.then(|| state.join("scratch"));
        let options = Options {
            output: self.output.clone(),
            replaces,
            scratch,
            trust: self.cluster.trust(),
            memory_bytes: self.cluster.memory_for_planning(),
            is_quiet: self.cluster.quiet,
            ..self.options
        };
        let folders = [self.output.clone(), state];
        let shell = StreamShell(Commands::new(self.watch, folders, self.cluster.task_timeout));
        let job = Campaign::new(self.reference, self.samples, options).with_shell(shell);
        Ok(logstep_engine::run(job, &self.output, &self.cluster))
    }
}
