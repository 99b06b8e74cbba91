//! The SAM header of a sample's file.

use logstep_align::{Contig, Genome};

use crate::{digests, index::Dictionary, study::Sample};

/// What a sample's file says about all its reads.
pub struct Header<'a> {
    pub genome: &'a Genome,
    pub dictionary: &'a Dictionary,
    pub sample: &'a Sample,
}

impl Header<'_> {
    /// The ID of each read group, as sarek forms it.
    pub fn read_groups(&self) -> impl Iterator<Item = String> {
        self.sample.lanes.iter().map(|lane| match lane.as_str() {
            "" => self.sample.name.clone(),
            lane => format!("{}.{lane}", self.sample.name),
        })
    }

    /// Names no path, date or command line, so that the file's bytes depend on the input alone.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let contig = |(Contig { name, span, .. }, &md5): (Contig, &[u8; 16])| {
            let (name, length) = (String::from_utf8_lossy(name), span.end - span.start);
            format!("@SQ\tSN:{name}\tLN:{length}\tM5:{:032x}\n", u128::from_be_bytes(md5))
        };
        self.with(self.genome.contigs().zip(&self.dictionary.checksums).map(contig))
    }

    /// All that an encoder needs.
    pub fn without_contigs(&self) -> String {
        self.with(std::iter::empty()).collect()
    }

    fn with(&self, contigs: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
        // A sample is one library, since duplicates are sought across all its lanes. The sheet does
        // not name the platform, which Picard and GATK insist on, so this is sarek's default.
        let sample = &self.sample.name;
        let group =
            move |id| format!("@RG\tID:{id}\tSM:{sample}\tLB:{sample}\tPU:{id}\tPL:ILLUMINA\n");
        let program = format!("@PG\tID:logstep\tPN:logstep\tVN:{}\n", digests::CRAM);
        let first = ["@HD\tVN:1.6\tSO:coordinate\n".to_owned()].into_iter();
        first.chain(contigs).chain(self.read_groups().map(group)).chain([program])
    }
}
