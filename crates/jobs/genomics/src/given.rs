//! `--sites`: the alleles that the user asks for, whether or not anyone carries them.
//!
//! Nobody holds the file. Planning reads it through, to refuse mistakes and to take its digest. The first sample's
//! finisher reads it again and sends each site to its block, so the shuffle sorts them. See `journal/given-sites.md`.

mod parser;

use std::{io::BufRead, io::Read, path::Path};

use anyhow::{Context as _, Result, ensure};
use logstep_align::Genome;
use logstep_api::{Context, Emit};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use self::parser::Parser;
use crate::{
    allele::{Allele, Kind},
    grid::{Blocks, WINDOW},
    study::Study,
    text,
};

/// The rest of a longer line is passed over. It has a panel's genotypes.
const LONGEST_LINE: u64 = 1 << 20;

/// A window's sites travel in values of about this size.
const VALUE_BYTES: usize = 16 << 10;

/// One record of the output: the alleles of one line that have one kind and, once left-aligned, one position.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub position: u64,
    /// It is empty if the line has none.
    pub id: Vec<u8>,
    pub alleles: Vec<Wanted>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Wanted(#[serde(with = "StoredAllele")] pub Allele);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Allele")]
enum StoredAllele {
    Reference,
    Base(u8),
    Deletion(u32),
    Insertion(Vec<u8>),
}

impl Request {
    pub fn kind(&self) -> Kind {
        self.alleles.first().map_or(Kind::Snp, Wanted::kind)
    }

    /// Adds those of one of the values that [`send`] has emitted.
    pub fn decode(mut bytes: &[u8], all: &mut Vec<Self>) -> Result<()> {
        while !bytes.is_empty() {
            let request;
            (request, bytes) = postcard::take_from_bytes(bytes)?;
            all.push(request);
        }
        Ok(())
    }

    /// Adds it to the `earlier` ones of its locus, without the alleles that they have. If it has no other, the
    /// record with its first allele gets its ID too.
    pub fn join(mut self, earlier: &mut Vec<Self>) {
        let twin = earlier.iter().position(|it| it.alleles.contains(&self.alleles[0]));
        self.alleles.retain(|allele| earlier.iter().all(|it| !it.alleles.contains(allele)));
        match twin.filter(|_| self.alleles.is_empty()).map(|twin| &mut earlier[twin].id) {
            None => earlier.push(self),
            Some(id) if id.is_empty() => *id = self.id,
            Some(id)
                if self.id.is_empty() || id.split(|&it| it == b';').any(|it| it == self.id) => {}
            Some(id) => id.extend([b';'].into_iter().chain(self.id)),
        }
    }
}

impl Wanted {
    fn kind(&self) -> Kind {
        if self.0.change() == 0 { Kind::Snp } else { Kind::Indel }
    }
}

/// Checks the file, and says what it has in a few words, which change if its sites do.
pub fn describe(path: &Path, genome: &Genome) -> Result<String> {
    read(path, genome, |_, _| Ok(()))
}

/// Sends each site to its block.
pub fn send(
    path: &Path,
    (study, genome): (&Study, &Genome),
    out: &mut dyn Emit,
    cx: &Context,
) -> Result<()> {
    let (blocks, mut open, mut value) = (Blocks::new(study.samples.len()), 0, Vec::new());
    let mut sent = 0;
    let mut flush = |window: u32, value: &mut Vec<u8>| {
        let (key, order) = blocks.place_requests(window, sent);
        sent += 1;
        cx.note_progress();
        let value = std::mem::take(value);
        if value.is_empty() { Ok(()) } else { out.emit_ordered(&key.encode(), order, &value) }
    };
    let found = read(path, genome, |position, bytes| {
        let window = (position / WINDOW as u64) as u32;
        if window != open || value.len() > VALUE_BYTES {
            flush(std::mem::replace(&mut open, window), &mut value)?;
        }
        value.extend_from_slice(bytes);
        Ok(())
    })?;
    flush(open, &mut value)?;
    ensure!(
        Some(found) == study.given_sites,
        "--sites {} has changed since the job was started: run the command again",
        path.display()
    );
    Ok(())
}

/// Hands `take` the position and the bytes of each [`Request`], and [describes](describe) the file.
fn read(
    path: &Path,
    genome: &Genome,
    mut take: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<String> {
    let shown = path.display();
    let unreadable = || format!("--sites: cannot read {shown}");
    let (mut file, mut parser) = (text::open(path).with_context(unreadable)?, Parser::new(genome));
    let (mut line, mut bytes, mut digest) = (Vec::new(), Vec::new(), Xxh3::new());
    let (mut number, mut alleles) = (0u64, 0);
    while file.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut line).with_context(unreadable)?
        > 0
    {
        number += 1;
        let is_whole = line.len() < LONGEST_LINE as usize || line.ends_with(b"\n");
        let requests = parser.parse(line.trim_ascii_end(), is_whole);
        for request in requests.with_context(|| format!("--sites {shown}, line {number}"))? {
            bytes.clear();
            bytes = postcard::to_extend(&request, bytes)?;
            digest.update(&bytes);
            alleles += request.alleles.len();
            take(request.position, &bytes)?;
        }
        if !is_whole {
            file.skip_until(b'\n').with_context(unreadable)?;
        }
        line.clear();
    }
    ensure!(alleles > 0, "--sites {shown} has no alternate allele: give a VCF with records");
    Ok(format!("{alleles} alleles ({:016x})", digest.digest()))
}
