//! Tools around a campaign. None of them runs on the cluster.

pub mod demo;
pub mod score;
pub mod simulate;
pub mod split;

mod allele;
mod chunks;
mod fasta;
