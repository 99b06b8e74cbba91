//! The SAM header of a sample's file.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, ensure};
use logstep_align::{Contig, Genome};
use logstep_api::Values;

use crate::{digests, index::Dictionary, sheet::ReadGroup, study::Sample};

/// What a sample's file says about all its reads.
pub struct Header<'a> {
    pub genome: &'a Genome,
    pub dictionary: &'a Dictionary,
    pub sample: &'a Sample,
}

/// The orders of the values that are `@PG` lines start here.
pub const PROGRAMS: u64 = 1 << 40;

/// What the tasks have told the header.
pub struct Told {
    /// The text of each [`ReadGroup`].
    read_groups: Vec<String>,
    /// The `@PG` lines of copied files, each after its order.
    programs: BTreeSet<(u64, String)>,
}

impl Header<'_> {
    /// Adds to the sheet's read groups what the `values` of the header's key [describe](super::Emitter::describe).
    pub fn hear(&self, values: &mut Values) -> Result<Told> {
        let (mut groups, mut programs) = (self.sample.lanes.clone(), BTreeSet::new());
        while let Some(pair) = values.next_pair()? {
            if pair.order >= PROGRAMS {
                programs.insert((pair.order, String::from_utf8_lossy(pair.value).into_owned()));
                continue;
            }
            let Some(place) = (pair.order as usize).checked_sub(1) else { continue };
            let text = str::from_utf8(pair.value)?;
            if place < self.sample.lanes.len() {
                groups[place] = text.to_owned();
            } else if place == groups.len() {
                groups.push(text.to_owned());
            }
            ensure!(
                groups.get(place).is_some_and(|group| group == text),
                "the read groups in the files of sample {} have changed while they were read",
                self.sample.name
            );
        }
        Ok(Told { read_groups: groups, programs })
    }

    /// Names no path, date or command line of ours, so that the file's bytes depend on the input alone.
    pub fn lines(&self, told: &Told) -> impl Iterator<Item = String> {
        let contig = |(Contig { name, span, .. }, &md5): (Contig, &[u8; 16])| {
            let (name, length) = (String::from_utf8_lossy(name), span.end - span.start);
            format!("@SQ\tSN:{name}\tLN:{length}\tM5:{:032x}\n", u128::from_be_bytes(md5))
        };
        let own = format!("@PG\tID:logstep\tPN:logstep\tVN:{}", digests::CRAM);
        let (programs, mut ids) = (told.programs.iter().map(|it| it.1.clone()), Ids::default());
        let first = ["@HD\tVN:1.6\tSO:coordinate\n".to_owned()].into_iter();
        first
            .chain(self.genome.contigs().zip(&self.dictionary.checksums).map(contig))
            .chain(self.lines_of(&told.read_groups))
            .chain(programs.chain([own]).map(move |line| with_unique_id(&line, &mut ids)))
    }

    /// Picard and GATK insist on a library and a platform. The IDs and these defaults are sarek's.
    fn lines_of(&self, read_groups: &[String]) -> impl Iterator<Item = String> {
        let (sample, groups) =
            (&self.sample.name, read_groups.iter().map(|it| ReadGroup::parse(it)));
        let mut ids = Ids::default();
        groups.map(move |ReadGroup { lane, library, platform, unit }| {
            let id = match lane {
                "" => ids.take(sample),
                _ => ids.take(&format!("{sample}.{lane}")),
            };
            let library = if library.is_empty() { sample } else { library };
            let platform = if platform.is_empty() { "ILLUMINA" } else { platform };
            let unit = if unit.is_empty() { &id } else { unit };
            format!("@RG\tID:{id}\tSM:{sample}\tLB:{library}\tPU:{unit}\tPL:{platform}\n")
        })
    }
}

/// A whole line of the header, with an `ID` that is new among the `ids`.
fn with_unique_id(line: &str, ids: &mut Ids) -> String {
    let field = |it: &str| if it.starts_with("ID:") { ids.take(it) } else { it.to_owned() };
    Vec::from_iter(line.split('\t').map(field)).join("\t") + "\n"
}

/// The IDs that are taken, each with the last number that has been tried after it.
#[derive(Default)]
struct Ids(HashMap<String, u64>);

impl Ids {
    /// Takes `name`, with the first free number after it if it is taken already.
    fn take(&mut self, name: &str) -> String {
        let mut id = name.to_owned();
        while self.0.contains_key(&id) {
            let number = self.0.entry(name.to_owned()).or_default();
            *number += 1;
            id = format!("{name}.{number}");
        }
        self.0.insert(id.clone(), 1);
        id
    }
}
