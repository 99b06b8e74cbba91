//! Aligns short reads to an index that all processes of a host share.
//!
//! An [`Aligner`] takes a batch of reads and gives their [`Alignments`]. It tries each pair on the
//! `fast` path, which looks seeds up in a hash table, and hands what is left to `minibwa`, unless
//! the index is `lean`. The [`builder`] writes the [`Index`], whose files are mapped and never copied.
//!
//! An alignment depends only on the pair, the index, the insert size and the [`Sensitivity`]:
//! never on the rest of the batch, nor on the processor.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod aligner;
mod alignment;
mod alt;
pub mod builder;
mod fast;
mod files;
mod genome;
mod index;
mod lean;
mod mapping;
mod minibwa;
mod simd;

pub use aligner::Aligner;
pub use alignment::{Alignments, Hit, InsertSize, Method, Operation, Query, Sensitivity};
pub use alt::AltContigs;
pub use files::{IndexKind, with_suffix};
pub use genome::{Contig, Genome};
pub use index::Index;
pub use simd::{Simd, prefetch};
