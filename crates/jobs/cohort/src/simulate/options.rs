//! The command line of `logstep simulate`.

use std::path::PathBuf;

use clap::value_parser;

/// What to simulate. Counts of bases read like `50000`, `50k`, `893M` or `3.1G`.
#[derive(clap::Args, Clone, Debug)]
pub struct Options {
    /// The folder for ref.fa, samples.csv, the reads and truth.vcf.gz
    #[arg(long, value_name = "DIR")]
    pub output: PathBuf,

    /// How many diploid patients
    #[arg(long, value_name = "P", default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pub patients: u32,

    /// The reference's length, such as 50000, 50k or 893M
    #[arg(long, value_name = "BASES", default_value = "1M", value_parser = parse_bases)]
    pub genome_size: usize,

    /// The mean depth outside the hot region; patients differ from it by up to 15%
    #[arg(long, value_name = "X", default_value_t = 30.0, value_parser = parse_positive)]
    pub depth: f64,

    /// Give a hot region X times the depth of the rest
    ///
    /// Under R equal key ranges, with --hot-fraction 1/R, one reducer gets X*R/(X+R-1) times the
    /// mean: 50 times takes X = 225 at R = 64, and X = 53 at R = 1024.
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = parse_positive)]
    pub skew: f64,

    /// The hot region's share of the sequenced bases; it starts at their middle
    #[arg(long, value_name = "SHARE", default_value_t = 0.01, value_parser = parse_share)]
    pub hot_fraction: f64,

    // Gains a fair comparison of a skewed cohort with an even one, and no measured time. Off,
    // because it thins the rest of the genome below the depth that was asked for. Turn it on to
    // time skew, as bench/skew does. See journal/skew.md.
    /// Take the hot region's reads from the rest, so that --skew leaves their number unchanged
    #[arg(long)]
    pub same_total: bool,

    // Gains a biobank's number of variants: at one base in eight for 100,000 patients, and not one in 80.
    // Off, so that a seed gives the cohort that it always has. Turn it on to time large cohorts, as
    // bench/release does. See journal/release.md.
    /// Add the rare variants of a population that has grown quickly, as people have
    #[arg(long)]
    pub rare_variants: bool,

    /// Decides the variants and the reads
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub seed: u64,

    /// Decides the reference, with --genome-size alone: one index serves every --seed
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub reference_seed: u64,

    /// Draw the patients from this FASTA file, and write no reference
    #[arg(long, value_name = "REF.fa", conflicts_with_all = ["genome_size", "reference_seed"])]
    pub reference: Option<PathBuf>,

    /// Sequence only this many bases, as targets of about 2 kb spread over the genome
    #[arg(long, value_name = "BASES", value_parser = parse_bases)]
    pub targets: Option<usize>,

    /// The most read pairs in one task's files
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = value_parser!(u64).range(1..))]
    pub task_pairs: u64,

    /// The length of each read
    #[arg(long, value_name = "BASES", default_value_t = 150, value_parser = value_parser!(u16).range(30..=300))]
    pub read_length: u16,
}

impl Options {
    /// The defaults, as if only `--output` had been given.
    pub fn new(output: PathBuf) -> Self {
        use clap::{Args, Command, FromArgMatches};

        let matches = Self::augment_args(Command::new("simulate"))
            .get_matches_from(["simulate", "--output", "."]);
        Self { output, ..Self::from_arg_matches(&matches).expect("the defaults are valid") }
    }
}

fn parse_bases(text: &str) -> Result<usize, String> {
    let text = text.trim_end_matches(['b', 'B']).to_ascii_lowercase();
    let (digits, scale) = [('k', 1e3), ('m', 1e6), ('g', 1e9)]
        .into_iter()
        .find_map(|(suffix, scale)| Some((text.strip_suffix(suffix)?, scale)))
        .unwrap_or((&text, 1.0));
    match digits.parse::<f64>().map(|number| number * scale) {
        Ok(bases) if (1e3..1e12).contains(&bases) => Ok(bases.round() as usize),
        _ => Err("expected at least 1000 bases, written like 50000, 50k or 893M".into()),
    }
}

fn parse_positive(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or_else(|| "expected a number above 0".into())
}

fn parse_share(text: &str) -> Result<f64, String> {
    let share = parse_positive(text).ok().filter(|share| *share <= 0.5);
    share.ok_or_else(|| "expected a number above 0 and at most 0.5".into())
}
