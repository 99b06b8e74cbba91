//! The map's part: every read is emitted, mapped or not, and so is each supplementary alignment of a
//! split read.
//!
//! Most pairs travel as one value, which [stands in](super::stand_ins) for the caller's. Other records travel with
//! one of the caller's values, under its key and with its order. Either way, the caller sees what it would without
//! `--cram`.

use std::borrow::Cow;

use anyhow::{Result, ensure};
use logstep_align::{Alignments, Genome, Hit, prefetch};
use logstep_api::Emit;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    bin::Bin,
    cigar,
    duplicates::End,
    header::PROGRAMS,
    junctions::Junctions,
    outlet::Outlet,
    value::{
        Placement, Records, Split, Template,
        features::Lister,
        name::{self, Name},
        qualities::Code,
    },
    verbatim::Copier,
};
use crate::{
    Options,
    align::Splits,
    fastq::{self, Batch},
    grid::Regions,
    read::Rank,
};

/// The SAM specification's limit.
const LONGEST_NAME: usize = 254;

/// The code of a batch's qualities is fitted to one read in so many. It is odd, to meet both mates.
const SAMPLING: usize = 61;

/// A read's name and bases are asked for so many reads before they are needed.
const AHEAD: usize = 8;

/// Emits the reads of one task, a fragment at a time.
///
/// It does not know the task's number. That depends on the other samples in the sheet, and a sample's
/// file must not.
pub struct Emitter<'a> {
    genome: &'a Genome,
    row: Row,
    /// Whether the file has [copies](Copier) of the input's records. Only the caller's values are then emitted here.
    has_copies: bool,
    regions: Regions,
    coder: Coder<'a>,
    outlet: Outlet,
    /// Those of each read of the fragment.
    bodies: [Vec<u8>; 2],
    cigars: [Vec<u8>; 2],
    name: name::Buffer,
}

/// Where a task's row stands among the read groups that the sheet gives its sample.
#[derive(Clone, Copy)]
pub struct Row {
    pub place: u32,
    pub count: u32,
}

/// Writes the bodies of records.
struct Coder<'a> {
    lister: Lister<'a>,
    code: Code,
}

impl<'a> Emitter<'a> {
    pub fn new(genome: &'a Genome, sample: u32, row: Row, options: &Options) -> Self {
        let (code, bodies, cigars, name) = Default::default();
        let coder = Coder { lister: Lister::new(genome), code };
        Self {
            genome,
            row,
            has_copies: options.keep_alignments,
            regions: options.caller.regions(),
            coder,
            outlet: Outlet::new(sample, options),
            bodies,
            cigars,
            name,
        }
    }

    /// One for the task's records, if they are copied.
    pub fn copier(&self) -> Option<Copier<'a>> {
        self.has_copies
            .then(|| Copier::new(self.genome, self.outlet.sample, self.row, self.regions))
    }

    /// Starts on the fragment whose first read has this `index`.
    #[inline(always)]
    pub fn begin(
        &mut self,
        (batch, hits, splits): (&Batch, &Alignments, &Splits),
        (index, rank): (usize, Rank),
        paired: bool,
        out: &mut dyn Emit,
    ) -> Result<()> {
        if self.has_copies {
            return Ok(());
        }
        let Self { genome, row, coder, outlet, bodies, cigars, name, .. } = self;
        outlet.rank = rank;
        if index == 0 {
            let fastq::Read { name, bases, qualities, .. } = batch.get(0);
            let first = [name, bases, qualities].concat();
            outlet.begin_batch(xxh3_64_with_seed(&first, row.place.into()));
            let sample = (0..batch.len()).step_by(SAMPLING).map(|read| batch.get(read).qualities);
            coder.code = Code::fit(sample);
        }
        for later in index + AHEAD..batch.len().min(index + AHEAD + 1 + usize::from(paired)) {
            let fastq::Read { name, bases, .. } = batch.get(later);
            [(name, 0), (bases, 16), (bases, 80)].into_iter().for_each(|(it, at)| prefetch(it, at));
        }
        let reads = [batch.get(index), batch.get(index + usize::from(paired))];
        let reads = &reads[..1 + usize::from(paired)];
        let found = [hits.get(index), if paired { hits.get(index + 1) } else { None }];
        let (mut placements, mut junctions) = ([Placement::default(); 2], Junctions::default());
        for (number, (read, cigar)) in reads.iter().zip(cigars).enumerate() {
            let (hit, length) = (found[number].as_ref(), read.bases.len() as u32);
            coder.write(read, hit, hits.mismatches(index + number), &mut bodies[number]);
            placements[number] = match hit {
                Some(hit) => Placement::of(hit, length, cigar),
                None => Placement::unmapped(found[number ^ 1].map_or(0, |it| it.start), length),
            };
            if let Some(&hit) = hit.filter(|hit| hit.clipped != [0; 2]) {
                junctions.add(read.name, &placements[number], splits.of(index + number, hit));
            }
        }

        let template = Template {
            name: Name::pack(&shared_name(reads)?, name),
            read_group: row.place_of(reads[0].extra_group),
            library: reads[0].library,
            number: (index >> usize::from(paired)) as u8,
            junctions,
            code: coder.code,
        };
        let led_by = |number: usize| Records {
            template,
            split: Split::default(),
            placements: [placements[number], placements[number ^ 1]],
            number: paired.then_some(number),
            bodies: [&bodies[number], if paired { &bodies[number ^ 1] } else { &[] }],
        };
        let whole = led_by(usize::from(paired && placements[1].start < placements[0].start));
        if junctions.is_empty() && outlet.can_carry(&whole) {
            return outlet.hold(0, &whole, out);
        }
        for (number, read) in reads.iter().enumerate() {
            let record = Records { bodies: [&bodies[number], &[]], ..led_by(number) };
            let primary = found[number].into_iter();
            let all = primary.clone().chain(primary.flat_map(|it| splits.of(index + number, it)));
            match &SmallVec::<[_; 3]>::from_iter(all)[..] {
                [] | [_] => outlet.hold(number, &record, out)?,
                all => coder.split(record, read, all, genome, |it| outlet.send(it, out))?,
            }
        }
        Ok(())
    }

    /// Emits the fragment in place of the caller's values, which must be those of
    /// [`Fragment::pair`](crate::read::Fragment::pair), or else says that it cannot.
    #[inline(always)]
    pub fn stand_in(&mut self, has_mismatches: bool, out: &mut dyn Emit) -> Result<bool> {
        self.outlet.stand_in(has_mismatches, out)
    }

    /// Emits one of the caller's values, whose read starts at `start`.
    #[inline(always)]
    pub fn emit_for_caller(
        &mut self,
        (region, order, start): (u32, u64, u64),
        value: &[u8],
        out: &mut dyn Emit,
    ) -> Result<()> {
        self.outlet.send_with((region, order, start), value, out)
    }

    /// Emits what is left of the fragment.
    #[inline(always)]
    pub fn end(&mut self, out: &mut dyn Emit) -> Result<()> {
        self.outlet.flush(out)
    }

    /// Tells the header of the read groups in a BAM or CRAM file, each by its number and its text.
    pub fn describe(&self, groups: &[(u32, String)], out: &mut dyn Emit) -> Result<()> {
        groups.iter().try_for_each(|(number, text)| {
            let order = 1 + u64::from(self.row.place_of(*number));
            out.emit_ordered(&Bin::Header.key(self.outlet.sample), order, text.as_bytes())
        })
    }

    /// Tells the header of the `@PG` `lines` of a file whose records are copied.
    pub fn name_programs(&self, lines: &[Box<[u8]>], out: &mut dyn Emit) -> Result<()> {
        let key = Bin::Header.key(self.outlet.sample);
        (PROGRAMS..).zip(lines).try_for_each(|(order, line)| out.emit_ordered(&key, order, line))
    }

    /// Makes sure that the file is begun and ended, even if the sample has no reads.
    pub fn finish(&self, out: &mut dyn Emit) -> Result<()> {
        [Bin::Header, Bin::End].iter().try_for_each(|it| out.emit(&it.key(self.outlet.sample), &[]))
    }
}

impl Row {
    /// The place in the header of an [extra group](crate::sheet::ReadOrigin::extra_group).
    pub fn place_of(self, extra_group: u32) -> u32 {
        extra_group.checked_sub(1).map_or(self.place, |extra| self.count + extra)
    }
}

impl Coder<'_> {
    /// Replaces `body`.
    #[inline(always)]
    fn write(
        &mut self,
        read: &fastq::Read,
        hit: Option<&Hit>,
        mismatches: Option<&[u64; 4]>,
        body: &mut Vec<u8>,
    ) {
        body.clear();
        self.lister.write(read.bases, hit, mismatches, body);
        self.code.write(read.qualities, body);
    }

    /// Gives `send` a record for each of `all` the alignments of a split read. The first is `primary`'s.
    #[cold]
    fn split(
        &mut self,
        primary: Records,
        read: &fastq::Read,
        all: &[Hit],
        genome: &Genome,
        mut send: impl FnMut(&Records) -> Result<()>,
    ) -> Result<()> {
        let [first, mate] = primary.placements;
        let [mut others, mut body, mut cigar] = Default::default();
        for (place, hit) in all.iter().enumerate() {
            self.write(read, Some(hit), None, &mut body);
            Vec::clear(&mut others);
            for other in all[..place].iter().chain(&all[place + 1..]) {
                let edits = self.lister.edit_distance(read.bases, other)?;
                cigar::write_split(other, edits, genome, &mut others)?;
            }
            let split = Split {
                others: &others,
                is_supplementary: place > 0,
                primary_end: End::of(&first),
            };
            let placements = [Placement::of(hit, first.length, &mut cigar), mate];
            send(&Records { split, placements, bodies: [&body, &[]], ..primary })?;
        }
        Ok(())
    }
}

/// SAM gives mates one name, where the Sequence Read Archive ends theirs in `.1` and `.2`.
#[inline(always)]
fn shared_name<'a>(fragment: &[fastq::Read<'a>]) -> Result<Cow<'a, [u8]>> {
    let [first, last] = [0, fragment.len() - 1].map(|read| fragment[read].name);
    let name = fastq::template_name(first, last).unwrap_or(first.into());
    ensure!(
        name.len() <= LONGEST_NAME,
        "the read `{}` has a name of over {LONGEST_NAME} letters, which CRAM cannot hold",
        name.escape_ascii()
    );
    Ok(if name.is_empty() { b"*".into() } else { name })
}
