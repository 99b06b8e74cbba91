//! `logstep index`

use std::{path::PathBuf, process::ExitCode, time::Instant};

use anyhow::Result;
use logstep_align::{IndexKind, builder};
use logstep_engine::job::print_line;
use logstep_genomics::index::{self, Progress};

/// Write the index that `call` needs, beside the reference
///
/// It uses all cores, and says first how much memory it needs: about 11 GB for a human genome. An
/// index that still fits, and is not damaged, is kept. Run it again after copying the folder, or each job will read the
/// reference to make sure that it is the same.
///
/// It ends by saying which contigs it takes for X, Y, the mitochondrion and ALT contigs. To overrule
/// that, write a contig's name and X, Y, MT, ALT or none on each line of REF.fa.roles. REF.fa.alt
/// may also list ALT contigs, as for bwa. Each job reads both afresh, so they need no new index.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep index cohort/ref.fa")]
pub struct Args {
    /// The reference genome, plain or gzipped
    #[arg(value_name = "REF.fa")]
    reference: PathBuf,

    // Gains memory: 7.0 GB a host for a human genome, against 8.7. Off, because jobs take about
    // seven times the CPU. Turn it on for reads of over 256 bases, which the fast path does not
    // take. See journal/campaign.md and docs/reference.md.
    /// Leave out the seed table, for hosts that are short of memory. The index takes 2.3 bytes a
    /// base instead of 2.8, jobs are many times slower, and a few calls differ
    #[arg(long)]
    no_fast_path: bool,

    // Gains an index that is 45% smaller, with as few errors (1,500 against 1,494 in HLA). Off,
    // because reads under 50 or over 256 bases, and ALT contigs, need those tables. Turn it on if
    // you have none of these. See journal/divergent-haplotypes.md.
    /// Leave out minibwa's tables. The index takes 1.5 bytes a base instead of 2.8, and is built
    /// sooner. It suits reads of 50 to 256 bases
    #[arg(long, conflicts_with = "no_fast_path")]
    no_minibwa: bool,

    /// Leave nothing out. That is the default, unless an index of another kind is there already
    #[arg(long, conflicts_with_all = ["no_fast_path", "no_minibwa"])]
    full: bool,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let wanted = match (self.no_fast_path, self.no_minibwa) {
            (true, _) => IndexKind::Compact,
            (_, true) => IndexKind::Lean,
            _ if self.full => IndexKind::Fast,
            // Saved work holds only for the kind that it was made with.
            _ => index::present_kind(&self.reference)?.unwrap_or(IndexKind::Fast),
        };
        let (reference, started) = (self.reference.display(), Instant::now());
        let mut last_line = started;
        let manifest = index::build_with(
            &self.reference,
            wanted,
            &mut |progress| match progress {
                Progress::Sized { bases, kind } => {
                    if kind != wanted {
                        print_line(&format!(
                            "logstep: warning: {reference} is too large for the fast path, so jobs will be slower"
                        ));
                    }
                    let [memory, index] =
                        [builder::memory_bytes(bases), builder::index_bytes(bases, kind)].map(size);
                    print_line(&format!(
                        "{reference} has {bases} bases: indexing needs about {memory} of memory, and writes about {index}"
                    ));
                }
                Progress::Step(step, done) if done == 1.0 || last_line.elapsed().as_secs() >= 5 => {
                    last_line = Instant::now();
                    print_line(&format!(
                        "{:>5} s  {step}: {:.0}%",
                        started.elapsed().as_secs(),
                        100.0 * done
                    ));
                }
                Progress::Step(..) => {}
            },
        )?;
        let (bases, index) = (manifest.bases, size(manifest.file_bytes.iter().sum()));
        print_line(&format!("{reference} is indexed: {bases} bases, in an index of {index}"));
        print_line(&match manifest.describe_roles(&self.reference) {
            Ok(roles) => roles,
            Err(error) => format!("logstep: warning: a job would be refused: {error:#}"),
        });
        Ok(ExitCode::SUCCESS)
    }
}

fn size(bytes: u64) -> String {
    match bytes as f64 {
        bytes if bytes >= 1e9 => format!("{:.1} GB", bytes / 1e9),
        bytes => format!("{:.1} MB", bytes / 1e6),
    }
}
