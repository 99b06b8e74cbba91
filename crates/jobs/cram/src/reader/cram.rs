//! CRAM 2 and 3, as the specification (samtools.github.io/hts-specs) has them.
//!
//! A file is a row of containers. Each has a *scheme*, which says how its reads are encoded, and
//! some slices. A slice is a set of compressed blocks, over which the fields of its reads are spread.

pub mod codecs;
mod encoding;
pub mod genome;
mod mates;
mod records;
mod scheme;

use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};

use self::{
    encoding::Streams,
    genome::{Genome, Letters, MissingContig},
    records::Records,
    scheme::Scheme,
};
use super::{
    CORRUPT, Limits, NO_END, Reference, Take,
    allowance::Allowance,
    header,
    input::{Input, Source, split},
    primers::Clips,
};
use crate::layout::FILE_DEFINITION_BYTES;

/// The kinds of block.
const FILE_HEADER: u8 = 0;
const SCHEME: u8 = 1;
const SLICE_HEAD: u8 = 2;
const EXTERNAL: u8 = 4;
const CORE: u8 = 5;

pub struct Cram<'a> {
    file: Containers,
    first: u64,
    genome: Genome<'a>,
    read_groups: Vec<Box<[u8]>>,
    limits: Limits<'a>,
    pub gives_whole_records: bool,
}

/// Reads the heads of containers, and blocks.
struct Containers {
    source: Source,
    /// Version 3 has checksums, and counts reads in 64 bits.
    is_version_3: bool,
    /// Of what has been read of the current head or block.
    checksum: crc32fast::Hasher,
}

struct ContainerHead {
    start: i32,
    records: usize,
    blocks: usize,
    next_offset: u64,
}

struct Block {
    kind: u8,
    id: i32,
    bytes: Vec<u8>,
}

struct SliceHead {
    /// -1 for unmapped reads, and -2 for reads of several contigs.
    contig: i32,
    /// From 1.
    span: Range<u64>,
    records: usize,
    /// Where it is in the file. Its counter of reads starts again in each of some joined files.
    offset: u64,
    blocks: usize,
    /// The block that holds the reference under the span, unless it is negative.
    embedded: i32,
    /// Of the reference under the span, unless it is zero.
    md5: [u8; 16],
}

impl<'a> Cram<'a> {
    /// Reads the header, and gives its read groups.
    pub fn open(
        file: Source,
        reference: &'a dyn Reference,
        limits: Limits<'a>,
        see_header: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<(Self, header::Origins)> {
        let (mut file, mut allowance) = (Containers::open(file)?, Allowance::new(limits));
        let (text, first) = file.header(&mut allowance)?;
        let group_bytes = header::read_groups(&text).map(|name| name.len() + 48).sum::<usize>();
        limits.keep(group_bytes + Genome::bytes_for(&text))?;
        see_header(&text)?;
        let read_groups = header::read_groups(&text).map(Box::from).collect();
        let genome = Genome::new(&text, reference)?;
        let cram = Self { file, first, genome, read_groups, limits, gives_whole_records: false };
        Ok((cram, header::Origins::of(&text, limits)?))
    }

    /// The offset of the first container of reads.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// Gives the offset of the first container from `offset` on that does not start before `end`.
    pub fn skim(&mut self, mut offset: u64, end: u64) -> Result<u64> {
        while offset < end.min(self.file.source.file_bytes()) {
            offset = self.file.head(offset)?.next_offset;
        }
        Ok(offset)
    }

    pub fn read(
        &mut self,
        mut offset: u64,
        end: u64,
        clips: Clips,
        take: &mut Take,
    ) -> Result<u64> {
        let mut wants_more = true;
        while wants_more && offset < end.min(self.file.source.file_bytes()) {
            let head = self.file.head(offset)?;
            if head.records > 0 {
                let take: &mut Take = &mut |read| take(read).inspect(|&more| wants_more = more);
                self.read_container(&head, clips, take).map_err(|error| self.explain(error))?;
            }
            offset = head.next_offset;
        }
        Ok(offset)
    }

    fn read_container(
        &mut self,
        head: &ContainerHead,
        clips: Clips,
        take: &mut Take,
    ) -> Result<()> {
        let mut allowance = Allowance::new(self.limits);
        let scheme = self.file.block_of_kind(SCHEME, &mut allowance)?;
        let scheme = Scheme::parse(&scheme, &mut allowance)?;
        let mut left = head.records;
        while left > 0 {
            let records = allowance.briefly(|it| self.read_slice(&scheme, clips, it, take))?;
            left = left.checked_sub(records).context(CORRUPT)?;
            ensure!(self.file.source.offset() <= head.next_offset, CORRUPT);
        }
        Ok(())
    }

    /// Says how many reads it had.
    fn read_slice(
        &mut self,
        scheme: &Scheme,
        clips: Clips,
        allowance: &mut Allowance,
        take: &mut Take,
    ) -> Result<usize> {
        let head = self.file.slice_head(allowance)?;
        allowance.draw(head.blocks * 3 * size_of::<Block>())?;
        let blocks = (0..head.blocks).map(|_| self.file.block(allowance));
        let blocks = blocks.collect::<Result<Vec<_>>>()?;
        let core = blocks.iter().find(|block| block.kind == CORE).context(CORRUPT)?;
        let external = blocks.iter().filter(|block| block.kind == EXTERNAL);
        let external = external.map(|block| (block.id, &*block.bytes));

        let mut letters = if head.contig >= 0 && head.embedded >= 0 {
            let (_, letters) =
                external.clone().find(|&(id, _)| id == head.embedded).context(CORRUPT)?;
            Letters::Embedded { start: head.span.start.saturating_sub(1), letters }
        } else if scheme.needs_reference {
            Letters::Lent
        } else {
            Letters::None
        };
        if head.contig >= 0 && scheme.needs_reference && head.md5 != [0; 16] {
            let span = head.span.start.saturating_sub(1)..head.span.end.saturating_sub(1);
            letters = self.genome.check(letters, head.contig, span, head.md5)?;
        }
        let (genome, read_groups) = (&self.genome, &*self.read_groups);
        let records = |letters| {
            let streams = Streams::new(&core.bytes, &scheme.blocks, external.clone());
            Records { scheme, head: &head, streams, genome, letters, read_groups, clips }
        };
        let links =
            self.gives_whole_records.then(|| records(Letters::None).link(allowance)).transpose()?;
        records(letters).decode(links.as_deref(), allowance, take)?;
        Ok(head.records)
    }

    /// Names the contig that is missing. Names are not kept, since there may be millions.
    fn explain(&mut self, error: anyhow::Error) -> anyhow::Error {
        let Some(&MissingContig(index)) = error.downcast_ref() else { return error };
        let mut allowance = Allowance::new(self.limits);
        let Ok((text, _)) = self.file.header(&mut allowance) else { return error };
        let Some(Ok(contig)) = header::contigs(&text).nth(index) else { return error };
        let how = if self.genome.has_name_of(&contig) { "differs from" } else { "is not in" };
        anyhow!(
            "{error}: its contig {} {how} the one given. Give its own as --input-reference",
            header::shown(contig.name)
        )
    }
}

impl Containers {
    fn open(mut source: Source) -> Result<Self> {
        let [.., major, minor] = source.array::<6>()?;
        ensure!(
            major == 2 || major == 3,
            "it is CRAM {major}.{minor}, and only 2 and 3 are read: convert it with `samtools view`"
        );
        let mut file = Self { source, is_version_3: major == 3, checksum: Default::default() };
        // The marker is an empty container at a position that spells "EOF". CRAM 2.0 has none.
        if (major, minor) != (2, 0) {
            let marker_bytes = if file.is_version_3 { 38 } else { 30 };
            let offset = file.source.file_bytes().saturating_sub(marker_bytes);
            let head = match file.head(offset) {
                Err(error) if error.is::<std::io::Error>() => return Err(error),
                head => head.ok().context(NO_END)?,
            };
            ensure!(head.records == 0 && head.start.to_be_bytes() == *b"\0EOF", NO_END);
        }
        Ok(file)
    }

    /// The text of the SAM header, and the offset of the next container.
    fn header(&mut self, allowance: &mut Allowance) -> Result<(Vec<u8>, u64)> {
        let head = self.head(FILE_DEFINITION_BYTES as u64)?;
        let mut text = self.block_of_kind(FILE_HEADER, allowance)?;
        let mut rest = &text[..];
        let bytes = rest.u32()? as usize;
        split(&mut rest, bytes)?;
        text.drain(..size_of::<u32>());
        text.truncate(bytes);
        // Some old writers understate this container's size.
        for _padding in 1..head.blocks {
            allowance.briefly(|it| self.block(it).map(drop))?;
        }
        Ok((text, head.next_offset.max(self.source.offset())))
    }

    fn head(&mut self, offset: u64) -> Result<ContainerHead> {
        self.source.seek(offset)?;
        self.checksum.reset();
        let body_bytes = self.u32()?;
        let (_contig, start, _span) = (self.itf8()?, self.itf8()?, self.itf8()?);
        let records = self.size()?;
        let _counter = if self.is_version_3 { self.ltf8()? } else { self.itf8()? as u64 };
        let (_bases, blocks) = (self.ltf8()?, self.size()?);
        for _slice in 0..self.size()? {
            self.itf8()?;
        }
        self.check()?;
        let next_offset = self.source.offset() + u64::from(body_bytes);
        ensure!(next_offset <= self.source.file_bytes(), "it is truncated");
        Ok(ContainerHead { start, records, blocks, next_offset })
    }

    fn slice_head(&mut self, allowance: &mut Allowance) -> Result<SliceHead> {
        let offset = self.source.offset();
        let mut bytes = &self.block_of_kind(SLICE_HEAD, allowance)?[..];
        let (contig, start, length) = (bytes.itf8()?, bytes.size()? as u64, bytes.size()? as u64);
        let records = bytes.size()?;
        let _counter = if self.is_version_3 { bytes.ltf8()? } else { bytes.size()? as u64 };
        let blocks = bytes.size()?;
        for _id in 0..bytes.size()? {
            bytes.itf8()?;
        }
        let (span, embedded, md5) = (start..start + length, bytes.itf8()?, bytes.array()?);
        Ok(SliceHead { contig, span, records, offset, blocks, embedded, md5 })
    }

    fn block_of_kind(&mut self, kind: u8, allowance: &mut Allowance) -> Result<Vec<u8>> {
        let block = self.block(allowance)?;
        ensure!(block.kind == kind, CORRUPT);
        Ok(block.bytes)
    }

    fn block(&mut self, allowance: &mut Allowance) -> Result<Block> {
        self.checksum.reset();
        let ([codec, kind], id) = (self.array()?, self.itf8()?);
        let (packed_bytes, size) = (self.size()?, self.size()?);
        ensure!(packed_bytes as u64 <= self.source.file_bytes() - self.source.offset(), CORRUPT);
        let mut bytes = allowance.zeros(size)?;
        allowance.briefly(|allowance| {
            let mut packed = allowance.zeros(packed_bytes)?;
            self.fill(&mut packed)?;
            self.check()?;
            codecs::decode(codec, &packed, &mut bytes, allowance)
        })?;
        Ok(Block { kind, id, bytes })
    }

    /// Reads the checksum that ends a head or a block.
    fn check(&mut self) -> Result<()> {
        let checksum = self.checksum.clone().finalize();
        ensure!(!self.is_version_3 || self.source.u32()? == checksum, CORRUPT);
        Ok(())
    }
}

impl Input for Containers {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<()> {
        self.source.fill(bytes)?;
        self.checksum.update(bytes);
        Ok(())
    }
}
