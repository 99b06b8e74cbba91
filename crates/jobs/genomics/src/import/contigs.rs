//! Finds a reference's contigs by name.

use logstep_align::{Contig, Genome};

/// It takes four bytes a contig, since each file that is being read has one, and a draft genome many contigs.
pub struct Contigs<'a> {
    genome: &'a Genome,
    /// Their numbers, in the order of their names.
    by_name: Vec<u32>,
}

impl<'a> Contigs<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        let mut by_name = Vec::from_iter(0..genome.contigs().len() as u32);
        by_name.sort_unstable_by_key(|&it| genome.contig(it as usize).name);
        Self { genome, by_name }
    }

    pub fn find(&self, name: &[u8]) -> Option<Contig<'a>> {
        let contig = |number: u32| self.genome.contig(number as usize);
        let place = self.by_name.binary_search_by_key(&name, |&it| contig(it).name).ok()?;
        Some(contig(self.by_name[place]))
    }
}
