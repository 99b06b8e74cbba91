//! Tools around a campaign. None of them runs on the cluster.

pub mod demo;
pub mod score;
pub mod simulate;

mod allele;
mod fasta;
