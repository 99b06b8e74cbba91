//! Tools around a campaign. None of them runs on the cluster.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod demo;
pub mod score;
pub mod simulate;

mod allele;
mod fasta;
