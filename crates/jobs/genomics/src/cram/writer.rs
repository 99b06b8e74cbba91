//! Turns the values of a batch into containers.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use logstep_align::{Genome, Simd, prefetch};
use logstep_cram::{Containers, Encoder, Mate, Position, Record, Version, flags};

use super::{
    batch::{Batch, Slot},
    header::Header,
    value::{DAMAGED, Placement, Records, features, name},
    verbatim::{self, Copied},
};

/// A value is asked for so many records before it is needed.
const AHEAD: usize = 6;

/// Encodes one batch after another.
pub struct Writer {
    encoder: Encoder,
    /// Its containers, until they are taken.
    pub ready: Containers,
    /// For each entry of the batch, the places of its records among the slots.
    places: Vec<[u32; 2]>,
    /// The CIGAR of the last read that matched as a whole, after its length.
    plain_cigar: (u32, String),
    letters: Vec<u8>,
    name: name::Buffer,
}

/// The contig of a container.
struct Home<'a> {
    genome: &'a Genome,
    number: u32,
    span: Range<u64>,
}

impl Writer {
    pub fn new(version: Version) -> Self {
        let (ready, places, plain_cigar, letters, name) = Default::default();
        let encoder = Encoder::new(version);
        Self { encoder, ready, places, plain_cigar, letters, name }
    }

    /// Encodes a batch, all of whose reads have a position if it `is_placed`, or else none. Up to
    /// `most_waiting` containers are left to be finished beside later ones, or by [`flush`](Self::flush).
    pub fn encode(
        &mut self,
        batch: &Batch,
        is_placed: bool,
        header: &Header,
        most_waiting: usize,
    ) -> Result<()> {
        let Header { genome, dictionary, .. } = *header;
        self.places.clear();
        self.places.resize(batch.entries.len(), [u32::MAX; 2]);
        for (place, slot) in (0..).zip(&batch.slots) {
            self.places[slot.entry()][slot.which()] = place;
        }

        let (start_of, mut first) = (|slot: &Slot| batch.origin + slot.offset(), 0);
        while let Some(start) = batch.slots.get(first).map(start_of) {
            let contig = genome.contig_at(start);
            let home = Home { genome, number: contig.number as u32, span: contig.span };
            let left = batch.slots[first..].partition_point(|it| start_of(it) < home.span.end);
            let slots = first..first + left.div_ceil(left.div_ceil(Encoder::MOST_READS));
            let end = start_of(&batch.slots[slots.end - 1]) + u64::from(batch.longest_span.max(1));
            self.encoder.begin(is_placed.then(|| home.locate(start)), |letters| {
                let span = start..end.min(home.span.end);
                genome.fetch(span.clone(), letters);
                dictionary.restore(&span, letters);
            });
            Simd::detect().run(
                #[inline(always)]
                || self.write_records(batch, slots.clone(), &home),
            )?;
            first = slots.end;
            self.encoder.end(most_waiting, &mut self.ready)?;
        }
        Ok(())
    }

    /// Gives all its containers that have not been taken.
    pub fn flush(&mut self) -> &mut Containers {
        self.encoder.flush(&mut self.ready);
        &mut self.ready
    }

    #[inline(always)]
    fn write_records(&mut self, batch: &Batch, slots: Range<usize>, home: &Home) -> Result<()> {
        // A sample's records are all copies, or none is.
        let copy = |slot: &Slot| {
            let offset = batch.origin + slot.offset() - home.span.start;
            Some(Copied::in_part(batch.part(slot.entry()))?.map(|it| (offset, it)))
        };
        let copies =
            batch.slots[slots.clone()].iter().map_while(copy).collect::<Result<Vec<_>>>()?;
        if !copies.is_empty() {
            ensure!(copies.len() == slots.len(), DAMAGED);
            return verbatim::write(&copies, home.number, &mut self.encoder);
        }
        for place in slots.clone() {
            if let Some(later) = batch.slots.get(place + AHEAD).map(|it| batch.part(it.entry())) {
                [0, later.len() / 2, later.len()].into_iter().for_each(|at| prefetch(later, at));
            }
            let (number, which) = (batch.slots[place].entry(), batch.slots[place].which());
            let entry = &batch.entries[number];
            let records = Records::read(batch.part(number), entry.start).context(DAMAGED)?;
            let mate = self.places[number][which ^ 1] as usize;
            let distance = if slots.contains(&mate) { mate as i32 - place as i32 } else { 0 };
            self.write_record((&records, which), entry.is_duplicate, distance, home)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn write_record(
        &mut self,
        (records, which): (&Records, usize),
        is_duplicate: bool,
        distance: i32,
        home: &Home,
    ) -> Result<()> {
        let Self { encoder, plain_cigar, letters, name, .. } = self;
        let Records { template, split, placements, bodies, .. } = records;
        let (own, mate) = (&placements[which], &placements[which ^ 1]);
        let number = records.number.map(|number| number ^ which);
        let mate_cigar = match mate.cigar {
            [] if mate.is_mapped() => {
                if plain_cigar.0 != mate.length {
                    itoa::Buffer::new().format(mate.length).clone_into(&mut plain_cigar.1);
                    plain_cigar.1.push('M');
                    plain_cigar.0 = mate.length;
                }
                plain_cigar.1.as_bytes()
            }
            text => text,
        };
        let has_position = number.is_some() && (own.is_mapped() || mate.is_mapped());
        encoder.begin_read(&Record {
            name: template.name.unpack(name),
            flags: flags_of(own, mate, number)
                | flag(split.is_supplementary, flags::SUPPLEMENTARY)
                | flag(is_duplicate, flags::DUPLICATE),
            span: own.start - home.span.start..own.end() - home.span.start,
            length: own.length,
            mapping_quality: own.quality,
            read_group: template.read_group,
            mate: Mate {
                position: has_position.then(|| home.locate(mate.start)),
                template_length: template_length(own, mate, number == Some(0), home),
                distance,
                is_implied: is_implied(placements),
                mapping_quality: mate.quality,
                cigar: mate_cigar,
            },
            splits: split.others,
        });
        let qualities = features::read(
            bodies[which],
            letters,
            #[inline(always)]
            |index, feature| encoder.add(index, feature),
        )?;
        let (length, is_reverse) = (own.length as usize, own.is_reverse());
        encoder.end_read(
            #[inline(always)]
            |scores| template.code.read(qualities, length, is_reverse, scores).context(DAMAGED),
        )
    }
}

impl Home<'_> {
    #[inline(always)]
    fn locate(&self, position: u64) -> Position {
        if self.span.contains(&position) {
            return Position { contig: self.number, offset: position - self.span.start };
        }
        let contig = self.genome.contig_at(position);
        Position { contig: contig.number as u32, offset: position - contig.span.start }
    }
}

#[inline(always)]
fn flags_of(own: &Placement, mate: &Placement, number: Option<usize>) -> u16 {
    let alone = flag(!own.is_mapped(), flags::UNMAPPED) | flag(own.is_reverse(), flags::REVERSE);
    let Some(number) = number else { return alone };
    alone
        | flags::PAIRED
        | flags::FIRST_OF_PAIR << number
        | flag(!mate.is_mapped(), flags::MATE_UNMAPPED)
        | flag(mate.is_reverse(), flags::MATE_REVERSE)
        | flag(own.is_proper() && mate.is_proper(), flags::PROPER_PAIR)
}

#[inline(always)]
fn flag(is_set: bool, flag: u16) -> u16 {
    u16::from(is_set) * flag
}

/// From the leftmost aligned base to the rightmost, as htslib reckons it.
#[inline(always)]
fn template_length(own: &Placement, mate: &Placement, is_first: bool, home: &Home) -> i64 {
    if !own.is_mapped() || !mate.is_mapped() || !home.span.contains(&mate.start) {
        return 0;
    }
    let length = (own.end().max(mate.end()) - own.start.min(mate.start)) as i64;
    if own.start < mate.start + u64::from(is_first) { length } else { -length }
}

/// Whether readers agree on the length of a pair that does not state it. Picard measures between the
/// 5' ends, so the mates must face each other, and neither may reach past the other's.
#[inline(always)]
fn is_implied([left, right]: &[Placement; 2]) -> bool {
    let are_in_order = !left.is_reverse() && left.start < right.start && left.end() <= right.end();
    let coincide = (left.start, left.span) == (right.start, right.span);
    left.is_reverse() != right.is_reverse() && (are_in_order || coincide)
}
