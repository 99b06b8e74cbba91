//! A variant-calling campaign as a logstep job: from FASTQ files to a cohort VCF.

pub mod index;
