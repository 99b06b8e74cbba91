//! What the fast path aligns to.

use super::table::SeedTable;
use crate::{AltContigs, Genome, Simd};

/// The parts of the index that the fast path reads, and the instructions that it may use.
#[derive(Clone, Copy)]
pub struct Reference<'a> {
    pub table: &'a SeedTable,
    pub genome: &'a Genome,
    pub alt: &'a AltContigs,
    pub simd: Simd,
}
