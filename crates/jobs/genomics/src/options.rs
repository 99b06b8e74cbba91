//! What the user decides about a campaign, apart from its files.

mod bands;
mod each;

use std::{num::NonZeroU64, path::PathBuf};

use logstep_api::{Setting, Trust, size::parse_task_size};
use logstep_cram::Version;

pub use self::{
    bands::Bands,
    each::{Command, Each},
};
use crate::Caller;
use crate::archive::TASK_SIZE;

/// The options of `logstep call` that decide its answer.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(group(clap::ArgGroup::new("makes_cram").args(["cram", "commands"]).multiple(true)))]
pub struct Options {
    /// What turns reads into genotypes
    #[arg(long, value_enum, default_value_t)]
    pub caller: Caller,

    // Gains the depth of amplicons, whose reads all look like duplicates; the effect on errors was
    // not measured. Off, because in other libraries the copies of one molecule would count as so
    // many witnesses. Turn it on for amplicon panels. It has no journal entry of its own:
    // journal/cram.md says how duplicates are found.
    /// Count pairs with the same two ends as different molecules. Amplicon panels need this
    #[arg(long)]
    pub keep_duplicates: bool,

    // Gains calls that rest on an archive's own alignments and UMIs, and needs no index. Off, because our own
    // aligner's are the ones that the caller was tuned on, and the file must be of --reference. Turn it on
    // if the alignments are your standard. See journal/kept-alignments.md.
    /// Call from the positions, CIGARs, mapping qualities and duplicate flags of the sheet's BAM and CRAM
    /// files, without aligning. The reference needs no index
    #[arg(long)]
    pub keep_alignments: bool,

    // Gains a VCF without the thinly covered calls outside a panel; no gain in time was measured.
    // Off, because only the user knows the intervals. Give it for exomes and panels. It has no
    // journal entry of its own: see docs/calling.md.
    /// Call only the variants that overlap these intervals, of a BED file or a Picard interval list
    #[arg(long, value_name = "BED")]
    pub targets: Option<PathBuf>,

    /// Widen every target by so many bases on each side
    #[arg(long, value_name = "BASES", default_value_t = 0, requires = "targets")]
    pub padding: u64,

    // Gains a record at every site of a panel, for imputation, pharmacogenes and scores. Off, because only the
    // user knows the sites, and no other variant is written. See journal/given-sites.md.
    /// Genotype just the alleles of this VCF, in everybody, whether or not anyone carries them
    #[arg(long, value_name = "VCF")]
    pub sites: Option<PathBuf>,

    /// A PLINK pedigree. A parent that the genomes contradict gets a warning in qc.tsv
    #[arg(long, value_name = "FILE")]
    pub ped: Option<PathBuf>,

    /// The stretches of X that are diploid in XY samples. Those of GRCh37, GRCh38 and T2T-CHM13
    /// are built in
    #[arg(long, value_name = "BED")]
    pub par: Option<PathBuf>,

    // Gains the reads, for other tools, in 0.17 to 0.42 of the gzip input's size. Off, because it
    // adds half to the time where cores are the limit, and takes 1.23 to 1.45 times as long where
    // storage is. Turn it on to call structural variants or to look at reads. See journal/cram.md
    // and journal/dry-run.md.
    /// Also keep every read, sorted and indexed, in samples/NAME.cram
    #[arg(long, default_value_if("commands", clap::builder::ArgPredicate::IsPresent, "true"))]
    pub cram: bool,

    /// The FASTA file that CRAM inputs were made with, if that is not --reference or they have no MD5s
    /// to show it. It needs no index
    #[arg(long, value_name = "FILE")]
    pub input_reference: Option<PathBuf>,

    // Gains bcl2fastq's single reads as they are. Off, because a file that was cut between two blocks
    // looks the same. Give it once the files' checksums are verified. See
    // journal/bugs/calls/call-cut-lane-taken-for-whole.md.
    /// Take BGZF files of single reads for whole though they have no end-of-file block, as from bcl2fastq
    #[arg(long)]
    pub allow_missing_eof: bool,

    // 3.1 gains files that are a sixth smaller, for binned qualities. Off, because GATK up to 4.6 cannot
    // read them. Choose it if all your tools use htslib 1.12 or htsjdk 4.3, or later ones.
    // See journal/cram-columns.md.
    /// The version of the CRAM files: 3.0, or 3.1, which is smaller but takes samtools 1.12 or GATK 4.7
    #[arg(long, value_name = "VERSION", default_value_t, requires = "makes_cram")]
    pub cram_version: Version,

    /// How much of a lane's first file each task takes [default: all of a lane of up to 200MiB, or
    /// else 4MiB to 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_task_size)]
    pub task_size: Option<NonZeroU64>,

    // Gains files that other cohorts' tools can join: Hail's genotypes from them were ours at
    // 99.8%. Off, because they add a few percent of the input's size, and a time that was not
    // measured. Turn it on to join samples that were called elsewhere. See journal/reuse.md and
    // journal/cram.md.
    /// Also write each sample's gVCF, in GATK's conventions, to samples/NAME.g.vcf.gz
    #[arg(long, default_value_if("diploid_gvcf", "true", "true"))]
    pub gvcf: bool,

    // Gains gVCFs from which GLnexus keeps the variants of Y, the mitochondrion and men's X. Off,
    // because VCF gives a haploid site one allele, and GATK and Hail read that. Turn it on for GLnexus.
    // See journal/gvcf-records.md.
    /// As --gvcf, but with haploid genotypes written as diploid homozygotes, which GLnexus needs
    #[arg(long)]
    pub diploid_gvcf: bool,
    // Finer bands gain the exact confidence of positions that are sure already. Off, because they make the
    // file several times as large. Add 50,60 for GATK's bands above 40. See journal/real-genome.md.
    /// The values of GQ at which a gVCF's reference blocks are cut
    #[arg(long, value_name = "GQ,...", default_value_t, requires = "gvcf")]
    pub gvcf_bands: Bands,

    // Gains deletions and duplications of a kilobase or more. Off, because it takes whole genomes of even
    // depth, and writes a file that few pipelines expect. Turn it on for those. See journal/copy-number.md.
    /// Also call copy numbers, to cnv.vcf.gz. It takes whole genomes
    #[arg(long, conflicts_with = "targets")]
    pub cnv: bool,

    // Gains files that a file system and an index can hold, at any size of cohort. Off, because most tools
    // expect one file. Give it from some thousands of genomes on. See journal/shards.md.
    /// Write the VCF as N indexed files, cohort/*.vcf.gz, each over as much of the genome or the targets
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    pub shards: Option<u16>,

    // Gains genotypes that plink2 reads as they are, in a small fraction of the VCF's size. Off, because it
    // writes files that few pipelines expect. Turn it on for association studies. See journal/pgen.md.
    /// Also write the genotypes for plink2: pgen/*.pgen, sites/*.vcf.gz, samples.psam and shards.bed
    #[arg(long)]
    pub pgen: bool,

    // Gains the time and the room of the VCF, which is most of a large release. Off, because only the VCF has
    // each sample's depths and likelihoods. Give it if genotypes are enough. See journal/pgen.md.
    /// With --pgen, write no cohort VCF
    #[arg(long, requires = "pgen")]
    pub no_vcf: bool,

    /// With --pgen, take a genotype of a lower GQ for missing. The cohort VCF keeps it
    #[arg(long, value_name = "GQ", default_value_t = 0, requires = "pgen", value_parser = clap::value_parser!(u8).range(..=99))]
    pub min_gq: u8,

    /// With --pgen, take a genotype of fewer reads for missing. The cohort VCF keeps it
    #[arg(long, value_name = "READS", default_value_t = 0, requires = "pgen")]
    pub min_dp: u32,

    // Gains nearly all the CPU time of the old samples: 2.4 to 2.7 s against 35 to 43, for 1,001
    // patients over 100 kb. Off, because only the user can name an earlier output, and vouch for
    // it. Give it when you add patients to a cohort. See journal/reuse.md.
    /// Look for samples' evidence in this earlier output, or in what --deliver has put here. A sample is
    /// taken from it if the sheet gives its id under `evidence`, or names just the files that it was made
    /// from. May be given more than once
    #[arg(long, value_name = "OLD_OUT")]
    pub reuse: Vec<PathBuf>,

    // Gains each sample's files and QC as soon as it is done, for no second copy on one file system. Off,
    // because it makes a folder for every sample, in a place that only the user can name. Give it for any
    // campaign of more than some hours. See journal/delivery.md.
    /// Also put each sample's files, QC and evidence in DIR/NAME, complete and final, as soon as that
    /// sample is done
    #[arg(long, value_name = "DIR")]
    pub deliver: Option<PathBuf>,

    // Gains a cohort that can grow after an upgrade, though its reads are gone. Off, because the VCF is
    // then not that of a run from scratch, and versions may differ as batches do. Give it if aligning
    // everybody again costs more than that. See journal/sample-as-the-unit.md.
    /// Accept evidence or saved samples of another caller version, or gVCFs beside samples that logstep
    /// has called from reads. The VCF's header then records each sample's caller
    #[arg(long)]
    pub mix_callers: bool,

    /// The user's own commands.
    #[command(flatten)]
    pub each: Each,

    /// The job's output, for messages.
    #[arg(skip)]
    pub output: PathBuf,

    /// The output that `--overwrite` is to replace. Samples that have not changed are taken from it.
    #[arg(skip)]
    pub replaces: Option<PathBuf>,

    /// The job's [scratch folder](logstep_api::Context::scratch_dir), for planning.
    #[arg(skip)]
    pub scratch: Option<PathBuf>,

    /// What the cluster options vouch for, of the files that `--reuse` compares.
    #[arg(skip)]
    pub trust: Trust,

    /// Whether `--quiet` is given.
    #[arg(skip)]
    pub is_quiet: bool,

    /// A node's memory, if that is known.
    #[arg(skip)]
    pub memory_bytes: Option<u64>,
}

impl Options {
    /// The gVCFs' bands, unless they are the default.
    pub(crate) fn other_bands(&self) -> Option<Bands> {
        (self.gvcf_bands != Bands::default()).then_some(self.gvcf_bands)
    }

    /// Whether duplicates are found by their ends, and not kept or taken from their flags.
    pub(crate) fn finds_duplicates(&self) -> bool {
        !self.keep_duplicates && !self.keep_alignments
    }

    /// Whether evidence may take the place of some sample's reads.
    pub(crate) fn may_reuse(&self) -> bool {
        !self.reuse.is_empty() || self.replaces.is_some()
    }

    /// The options that must stay the same for a job to resume.
    pub(crate) fn settings(&self) -> Vec<Setting> {
        let outputs = [
            Setting::new("--cram", self.cram),
            Setting::new("--gvcf", self.gvcf).for_last_reduce(),
        ];
        // An option that earlier releases lacked counts only if it is given, so that their jobs are unchanged.
        let newer = [
            ("--diploid-gvcf", self.diploid_gvcf),
            ("--cnv", self.cnv),
            ("--pgen", self.pgen),
            ("--no-vcf", self.no_vcf),
            ("--deliver", self.deliver.is_some()),
        ];
        let newer = newer.into_iter().filter(|(_, is_given)| *is_given);
        let newer = newer.map(|(name, _)| Setting::new(name, true).for_last_reduce());
        let shards = self.shards.map(|count| Setting::new("--shards", count).for_last_reduce());
        let masks = [("--min-gq", self.min_gq.into()), ("--min-dp", self.min_dp)];
        let masks = masks.into_iter().filter(|&(_, least)| least > 0);
        let masks = masks.map(|(name, least)| Setting::new(name, least).for_last_reduce());
        let is_later = !self.cram_version.is_default();
        let version = is_later.then(|| Setting::new("--cram-version", self.cram_version));
        self.evidence_settings()
            .into_iter()
            .chain(outputs)
            .chain(version)
            .chain(self.keep_alignments.then(|| Setting::new("--keep-alignments", true)))
            .chain(newer)
            .chain(shards)
            .chain(masks)
            .chain(
                self.each
                    .gvcf_from
                    .iter()
                    .map(|it| Setting::new("--gvcf-from", it).for_last_reduce()),
            )
            .chain(self.other_bands().map(|it| Setting::new("--gvcf-bands", it).for_last_reduce()))
            .collect()
    }

    /// Those of them that a sample's evidence records.
    pub(crate) fn evidence_settings(&self) -> [Setting; 3] {
        let task_size = self.task_size.map_or("(none)".into(), |size| size.to_string());
        [
            Setting::new("--caller", self.caller),
            Setting::new("--keep-duplicates", self.keep_duplicates),
            Setting::new(TASK_SIZE, task_size),
        ]
    }
}
