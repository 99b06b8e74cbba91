//! The SAM header of a sample's file.

use std::collections::HashSet;

use logstep_align::{Contig, Genome};

use crate::{digests, index::Dictionary, sheet::ReadGroup, study::Sample};

/// What a sample's file says about all its reads.
pub struct Header<'a> {
    pub genome: &'a Genome,
    pub dictionary: &'a Dictionary,
    pub sample: &'a Sample,
}

impl Header<'_> {
    /// The ID of each read group, as sarek forms it. Further groups of one lane are numbered.
    pub fn read_groups(&self) -> impl Iterator<Item = String> {
        let mut taken = HashSet::new();
        self.sample.lanes.iter().filter_map(move |text| {
            let id = match ReadGroup::parse(text).lane {
                "" => self.sample.name.clone(),
                lane => format!("{}.{lane}", self.sample.name),
            };
            let numbered = (2..).map(|number| format!("{id}.{number}"));
            [id.clone()].into_iter().chain(numbered).find(|id| taken.insert(id.clone()))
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
        // Picard and GATK insist on a library and a platform. These defaults are sarek's.
        let sample = &self.sample.name;
        let group = move |(id, text): (String, &String)| {
            let ReadGroup { library, platform, .. } = ReadGroup::parse(text);
            let library = if library.is_empty() { sample } else { library };
            let platform = if platform.is_empty() { "ILLUMINA" } else { platform };
            format!("@RG\tID:{id}\tSM:{sample}\tLB:{library}\tPU:{id}\tPL:{platform}\n")
        };
        let program = format!("@PG\tID:logstep\tPN:logstep\tVN:{}\n", digests::CRAM);
        let first = ["@HD\tVN:1.6\tSO:coordinate\n".to_owned()].into_iter();
        first
            .chain(contigs)
            .chain(self.read_groups().zip(&self.sample.lanes).map(group))
            .chain([program])
    }
}
