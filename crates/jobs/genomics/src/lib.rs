//! A variant-calling campaign as a logstep job: from FASTQ files to a cohort VCF.
//!
//! It uses only the engine's public job API, in three stages:
//!
//! | Step | Takes | Gives | Modules |
//! | --- | --- | --- | --- |
//! | map | a lane, or a slice of one | reads, by sample and region | `fastq` or `bam`, `align`, `read` |
//! | chain | a sample's region | evidence, by window | `sieve`, `pileup` or `bcftools`, `evidence` |
//! | chain | all windows of a sample | its files and its figures | `archive`, `vcf`, `qc` |
//! | reduce | a window of all samples | records of the VCF | `genotype`, `annotation`, `vcf` |
//!
//! `read` is in [`logstep_reads`]. `pileup` and `evidence` are in [`logstep_caller`], the built-in caller.
//! `sheet` and `archive` are in [`logstep_samples`]. A sample that the sheet gives as a gVCF becomes evidence in its one map task, by `import`.
//! `baseline` tells the last stage how deep each sample usually is.
//!
//! Every step is a function of the input alone, down to the last bit of each number.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod align;
mod annotation;
mod bam;
mod baseline;
mod bcftools;
mod campaign;
mod copies;
mod cram;
mod crew;
pub mod digests;
pub mod fastq;
mod genotype;
mod given;
mod grid;
mod import;
pub mod index;
mod maker;
mod options;
mod pgen;
mod pipeline;
mod qc;
mod sieve;
mod study;
mod vcf;
mod witnesses;

use logstep_caller::{evidence, haplotype, pile, pileup};
use logstep_reads::{allele, lanes, read};
use logstep_samples::{archive, scratch, spool, text};

pub use campaign::{Caller, Campaign, Outcome, Shell};
pub use logstep_samples::{pin, sheet, slice};
pub use options::Options;
