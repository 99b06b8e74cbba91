//! The first reduce's part: a bin's reads become containers.

use anyhow::{Context, Result};
use logstep_align::Genome;
use logstep_api::Values;
use logstep_cram::{Encoder, Position, Record, flags};
use smallvec::SmallVec;

use super::{
    bin::Bin,
    cigar::edit_distance,
    duplicates::Duplicates,
    header::Header,
    read::{Read, Value},
};
use crate::fastq::LONGEST_READ;

/// No read covers more of the reference, deletions included.
const LONGEST_SPAN: u64 = 4 * LONGEST_READ as u64;

/// Encodes the reads of `bin`, and hands each container to `sink`.
pub fn encode(
    header: &Header,
    bin: Bin,
    values: &mut Values,
    sink: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let mut encoder = Encoder::new(&header.without_contigs(), sink)?;
    let read_groups: Vec<_> = header.read_groups().collect();
    let (mut duplicates, mut contig) = (Duplicates::default(), None);
    let (mut span, mut letters) = (0..0, Vec::new());
    while let Some(value) = values.next_value()? {
        let read = match postcard::from_bytes(value)? {
            Value::Candidate(candidate) => {
                duplicates.add(candidate);
                continue;
            }
            Value::Read(read) => read,
            Value::End => continue,
        };
        let position = read.position.map(|start| locate(header.genome, start));
        if let Some((start, position)) = read.position.zip(position)
            && contig.replace(position.contig) != Some(position.contig)
        {
            let whole = header.genome.contig_at(start).span;
            span = start..whole.end.min(bin.span().end + LONGEST_SPAN);
            header.genome.fetch(span.clone(), &mut letters);
            header.dictionary.restore(&span, &mut letters);
            encoder.set_reference(position, &letters, whole.end - whole.start)?;
        }
        let is_duplicate = read.candidate.is_some_and(|it| duplicates.is_duplicate(&it));
        let Read { name, mapping_quality, mate_cigar, template_length, bases, qualities, .. } =
            read;
        let under = read.position.and_then(|start| letters.get((start - span.start) as usize..));
        let under = under.filter(|_| !read.cigar.is_empty());
        let read_group = read_groups.get(read.read_group as usize);
        let read_group = read_group.context("a read names no read group of its sample")?;
        let tags = [(*b"RG", read_group.as_bytes()), (*b"MC", mate_cigar), (*b"SA", read.splits)];
        let tags: SmallVec<[_; 3]> =
            tags.into_iter().filter(|(_, text)| !text.is_empty()).collect();
        encoder.write(&Record {
            name,
            flags: read.flags | if is_duplicate { flags::DUPLICATE } else { 0 },
            position,
            mapping_quality,
            cigar: &read.cigar,
            mate: read.mate_position.map(|start| locate(header.genome, start)),
            template_length,
            bases,
            qualities,
            edit_distance: under.map(|under| edit_distance(&read.cigar, bases, under)),
            tags: &tags,
        })?;
    }
    encoder.finish()
}

fn locate(genome: &Genome, position: u64) -> Position {
    let contig = genome.contig_at(position);
    Position { contig: contig.number as u32, offset: position - contig.span.start }
}
