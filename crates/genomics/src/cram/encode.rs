//! The first reduce's part: a bin's reads become containers.

use anyhow::{Context, Result};
use logstep_align::Genome;
use logstep_api::{Emit, Values};
use logstep_cram::{Encoder, Position, Record, flags};

use super::{
    Bin, Header,
    duplicates::Duplicates,
    read::{Read, Value},
};
use crate::fastq::LONGEST_READ;

/// No read covers more of the reference, deletions included.
const LONGEST_SPAN: u64 = 4 * LONGEST_READ as u64;

/// Encodes the reads of `bin`, and emits the containers under `key`.
pub fn encode(
    header: &Header,
    bin: Bin,
    values: &mut Values,
    key: &[u8],
    out: &mut dyn Emit,
) -> Result<()> {
    let mut containers = 0;
    let mut encoder = Encoder::new(&header.text(), |container| {
        containers += 1;
        out.emit_ordered(key, bin.container_order(containers), container)
    })?;
    let (mut duplicates, mut contig, mut letters) = (Duplicates::default(), None, Vec::new());
    while let Some(value) = values.next_value()? {
        let read = match postcard::from_bytes(value)? {
            Value::Candidate(candidate) => {
                duplicates.add(candidate);
                continue;
            }
            Value::Read(read) => read,
        };
        let position = read.position.map(|start| locate(header.genome, start));
        if let Some((start, position)) = read.position.zip(position)
            && contig.replace(position.contig) != Some(position.contig)
        {
            let whole = header.genome.contig_at(start).span;
            let span = start..whole.end.min(bin.span().end + LONGEST_SPAN);
            header.genome.fetch(span.clone(), &mut letters);
            header.dictionary.restore(&span, &mut letters);
            encoder.set_reference(position, &letters, whole.end - whole.start)?;
        }
        let is_duplicate = read.candidate.is_some_and(|it| duplicates.is_duplicate(&it));
        let Read { name, mapping_quality, mate_cigar, template_length, bases, qualities, .. } = read;
        let read_group = header.read_groups.get(read.read_group as usize);
        let read_group = read_group.context("a read names no read group of its sample")?;
        let tags = [(*b"RG", read_group.as_bytes()), (*b"MC", mate_cigar)];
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
            tags: &tags[..if mate_cigar.is_empty() { 1 } else { 2 }],
        })?;
    }
    encoder.finish()
}

fn locate(genome: &Genome, position: u64) -> Position {
    let contig = genome.contig_at(position);
    Position { contig: contig.number as u32, offset: position - contig.span.start }
}
