//! The fields of one record, as far as they are needed.
//!
//! Nearly all records are reference blocks, and a genome has up to some hundred million. So nothing is copied, and a
//! FORMAT is looked into only when it differs from the last. `journal/gvcf-input.md` has the time of a library's parser.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use smallvec::SmallVec;

use super::{WEAK, typing::Typing, window::Depth};
use crate::{
    evidence::{Band, DECIBELS_A_READ, MOST_STATED_READS},
    lanes::{self, LANES},
};

/// One line of a gVCF.
#[derive(Clone)]
pub struct Record<'a> {
    pub contig: &'a [u8],
    /// The positions that it speaks of, counted from its contig's 0.
    pub span: Range<u64>,
    pub reference: &'a [u8],
    alternates: &'a [u8],
    quality: &'a [u8],
    filter: &'a [u8],
    info: &'a [u8],
    /// By [`Key`]. One that is missing is empty.
    values: [&'a [u8]; KEYS],
    /// Whether it is only another sample's line of a file that was split. A block of this one may run past it.
    pub is_blank: bool,
}

/// The fields of FORMAT that are read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Key {
    Genotype,
    Filter,
    /// A block's, which takes the place of `END`.
    Length,
    Quality,
    /// What Strelka and GATK may have instead.
    OtherQuality,
    Depth,
    LeastDepth,
    AlleleDepths,
    Likelihoods,
    LogLikelihoods,
    /// The alternate alleles that the next three are over, after the reference's.
    LocalAlleles,
    LocalDepths,
    LocalLikelihoods,
    LocalLogLikelihoods,
    PhaseSet,
    /// GATK's phase, and its set.
    PhysicalGenotype,
    PhysicalSet,
    Strands,
    /// The record that a block of logstep's own gVCF withholds.
    Held,
}

const KEYS: usize = Key::Held as usize + 1;

impl Key {
    fn of(name: &[u8]) -> Option<Self> {
        Some(match name {
            b"GT" => Self::Genotype,
            b"FT" => Self::Filter,
            b"LEN" => Self::Length,
            b"GQ" => Self::Quality,
            b"GQX" | b"RGQ" => Self::OtherQuality,
            b"DP" => Self::Depth,
            b"MIN_DP" => Self::LeastDepth,
            b"AD" => Self::AlleleDepths,
            b"PL" => Self::Likelihoods,
            b"GL" => Self::LogLikelihoods,
            b"LAA" => Self::LocalAlleles,
            b"LAD" => Self::LocalDepths,
            b"LPL" => Self::LocalLikelihoods,
            b"LGL" => Self::LocalLogLikelihoods,
            b"PS" => Self::PhaseSet,
            b"PGT" => Self::PhysicalGenotype,
            b"PID" => Self::PhysicalSet,
            b"SB" => Self::Strands,
            b"HELD" => Self::Held,
            _ => return None,
        })
    }
}

/// The last FORMAT, and the key of each of its fields.
#[derive(Default)]
pub struct Layout {
    format: Vec<u8>,
    keys: Vec<Option<Key>>,
    has_length: bool,
}

/// A record's `GT`.
#[derive(Clone, Copy, Default)]
pub struct Genotype {
    /// In the order in which they are written. A haploid one has its allele twice.
    pub alleles: [Option<usize>; 2],
    pub is_haploid: bool,
    pub is_phased: bool,
    /// Its alleles then count as missing.
    pub is_polyploid: bool,
}

/// The highest `GQ` that is kept.
const BEST_QUALITY: u32 = 99;

impl<'a> Record<'a> {
    pub fn parse(line: &'a [u8], layout: &mut Layout) -> Result<Self> {
        let mut columns = [&line[..0]; 10];
        let count = split_into(line, b'\t', |place, text| {
            columns.get_mut(place).map_or((), |it| *it = text)
        });
        if count != columns.len() {
            ensure!(
                !line.starts_with(b"#"),
                "a header comes among the records: join files with `bcftools concat`"
            );
            bail!("it has {count} columns, and a record of one sample has 10");
        }
        let [contig, position, _, reference, alternates, quality, filter, info, format, sample] =
            columns;
        let position = integer(position).filter(|&it| it > 0).context("its POS is no position")?;
        ensure!(!reference.is_empty(), "its REF is empty");

        if layout.format != format {
            layout.format.clear();
            layout.format.extend(format);
            layout.keys.clear();
            layout.keys.extend(format.split(|&it| it == b':').map(Key::of));
            layout.has_length = layout.keys.contains(&Some(Key::Length));
        }
        let mut values = [&line[..0]; KEYS];
        split_into(sample, b':', |field, text| {
            if let Some(&Some(key)) = layout.keys.get(field) {
                values[key as usize] = text;
            }
        });

        let start = u64::from(position - 1);
        // Beside `LEN`, `END` is the furthest of all the samples that the file has had.
        let end = match (values[Key::Length as usize], field_of(info, b"END=")) {
            (_, Some(end)) if !layout.has_length => integer(end)
                .filter(|&it| it >= position)
                .context("its END is no position from POS on")?
                .into(),
            ([] | b"." | b"0", _) => start + reference.len() as u64,
            (length, _) => start + u64::from(integer(length).context("its LEN is no length")?),
        };
        let (span, is_blank) =
            (start..end, layout.has_length && !sample.iter().any(u8::is_ascii_digit));
        Ok(Self { contig, span, reference, alternates, quality, filter, info, values, is_blank })
    }

    /// The record that this block of logstep's own gVCF withholds, if any, and the contested stretch around that.
    pub fn withheld(&self) -> Option<(Self, Range<u64>)> {
        let borders = field_of(self.info, b"CONTESTED=")?;
        let mut borders = borders.split(|&it| it == b',').map(integer);
        let stretch = u64::from(borders.next()??.checked_sub(1)?)..borders.next()??.into();
        // Once files have been merged and split again, INFO may be another sample's, but FORMAT is not.
        let mut held = self.values[Key::Held as usize].split(|&it| it == b'|');
        let (reference, alternates) = (held.next().filter(|it| !it.is_empty())?, held.next()?);
        let mut record = Self { reference, alternates, filter: WEAK.as_bytes(), ..self.clone() };
        for key in [Key::Genotype, Key::AlleleDepths, Key::Likelihoods, Key::Strands] {
            record.values[key as usize] = held.next()?;
        }
        Some((record, stretch))
    }

    /// Whether it names no alternate allele.
    pub fn is_block(&self) -> bool {
        self.alternates == b"." || stands_for_any_allele(self.alternates)
    }

    /// Whether it is a block that no plain VCF has. One that is cut down to a sample has sites without an ALT too.
    pub fn is_only_in_a_gvcf(&self) -> bool {
        let has_length = self.span.end - self.span.start > self.reference.len() as u64;
        stands_for_any_allele(self.alternates) || self.alternates == b"." && has_length
    }

    /// Its alleles, the reference's first.
    pub fn alleles(&self) -> SmallVec<[&'a [u8]; 4]> {
        [self.reference].into_iter().chain(self.alternates.split(|&it| it == b',')).collect()
    }

    pub fn passes(&self) -> bool {
        matches!(self.filter, b"PASS" | b".") && self.passes_for_its_sample()
    }

    /// A file that was split has FILTER of all its samples, and `FT` of this one.
    fn passes_for_its_sample(&self) -> bool {
        matches!(self.values[Key::Filter as usize], [] | b"PASS" | b".")
    }

    /// Whether it has the FILTER [`WEAK`], and no other.
    pub fn is_weak(&self) -> bool {
        self.filter == WEAK.as_bytes()
    }

    pub fn is_imprecise(&self) -> bool {
        field_of(self.info, b"IMPRECISE").is_some()
    }

    /// The mean of its reads' squared mapping qualities.
    pub fn mean_mapq_square(&self) -> Option<u32> {
        let mut both = field_of(self.info, b"RAW_MQandDP=")?.split(|&it| it == b',').map(integer);
        both.next()??.checked_div(both.next()??)
    }

    /// What it is in logstep's own gVCF.
    pub fn depth(&self) -> Option<Depth> {
        let kept = self.number(Key::Depth)?;
        Some(Depth {
            kept,
            full: field_of(self.info, b"FULL_DP=").and_then(integer).unwrap_or(kept),
        })
    }

    /// DeepVariant has this FILTER for a site that it takes for the reference.
    pub fn is_reference_call(&self) -> bool {
        self.filter == b"RefCall" && self.passes_for_its_sample()
    }

    /// There is none if it has no such field.
    pub fn genotype(&self) -> Result<Option<Genotype>> {
        let text = match self.values[Key::Genotype as usize] {
            [] => return Ok(None),
            b"0/0" => return Ok(Some(Genotype { alleles: [Some(0); 2], ..Genotype::default() })),
            // Since VCF 4.4, the first allele may have a phase of its own.
            [b'/' | b'|', text @ ..] | text => text,
        };
        let allele = |text: &[u8]| match text {
            b"." => Ok(None),
            _ => integer(text).map(|it| Some(it as usize)).context("its GT is no genotype"),
        };
        let mut alleles = text.split(|it| b"/|".contains(it)).map(allele);
        let (first, second) = (alleles.next().transpose()?.flatten(), alleles.next().transpose()?);
        if alleles.next().transpose()?.is_some() {
            return Ok(Some(Genotype { is_polyploid: true, ..Genotype::default() }));
        }
        let (is_haploid, is_phased) = (second.is_none(), text.contains(&b'|'));
        let alleles = [first, second.unwrap_or(first)];
        Ok(Some(Genotype { alleles, is_haploid, is_phased, is_polyploid: false }))
    }

    /// The alleles of its `genotype` in the order of their phase set, and that set's name, if it has one.
    pub fn phase(&self, genotype: Genotype) -> Option<([Option<usize>; 2], &'a [u8])> {
        let given =
            |key: Key| Some(self.values[key as usize]).filter(|&it| !matches!(it, [] | b"."));
        // `PGT` says only which chromosome has the reference's allele. `PID` is a position, and then that record's alleles.
        let physical = || {
            let ([Some(0), other] | [other, Some(0)]) = genotype.alleles else { return None };
            let alleles = match given(Key::PhysicalGenotype)? {
                b"0|1" => [Some(0), other],
                b"1|0" => [other, Some(0)],
                _ => return None,
            };
            Some((alleles, given(Key::PhysicalSet)?.split(|&it| it == b'_').next()?))
        };
        match (genotype.is_phased, given(Key::PhaseSet)) {
            (true, Some(set)) => Some((genotype.alleles, set)),
            // All phased genotypes that name no set are of one.
            (true, None) if given(Key::PhysicalSet).is_none() => Some((genotype.alleles, b"")),
            _ => physical(),
        }
    }

    /// What its `genotype` is worth. A block that has no such field is the reference's.
    #[inline]
    pub fn typing(&self, genotype: Option<Genotype>) -> Typing {
        match genotype {
            Some(Genotype { is_polyploid: true, .. }) => Typing::Polyploid,
            Some(Genotype { alleles: [None, None], .. }) => {
                let depths = [Key::Depth, Key::LeastDepth, Key::AlleleDepths, Key::LocalDepths];
                let has_reads = depths.into_iter().flat_map(|it| self.numbers(it)).any(|it| it > 0);
                if has_reads && self.passes() { Typing::Untyped } else { Typing::Bare }
            }
            _ => Typing::Typed,
        }
    }

    /// What it says as a block, given its `genotype`. Callers write `0/0` where they have no reads too, with a depth or a quality of 0.
    pub fn band(&self, genotype: Option<Genotype>) -> Band {
        let depth = self.number(Key::LeastDepth).or_else(|| self.number(Key::Depth));
        let quality =
            self.genotype_quality().unwrap_or_else(|| quality_of_reads(depth.unwrap_or(0)));
        let is_called = genotype.is_none_or(|it| it.alleles == [Some(0); 2]) && self.passes();
        Band {
            depth: depth.unwrap_or(0).min(MOST_STATED_READS),
            quality: (is_called && quality > 0 && depth != Some(0)).then_some(quality),
            is_haploid: genotype.is_some_and(|it| it.is_haploid),
        }
    }

    /// Its `GQ`, or else the lead of its best likelihood.
    pub fn genotype_quality(&self) -> Option<u8> {
        let of_likelihoods = || {
            let mut all = self.likelihoods();
            if all.is_empty() {
                all = self.local_likelihoods();
            }
            all.sort_unstable();
            Some(u32::from(all.get(1)? - all[0]))
        };
        let given = self.number(Key::Quality).or_else(|| self.number(Key::OtherQuality));
        given.or_else(of_likelihoods).map(|it| it.min(BEST_QUALITY) as u8)
    }

    /// Its `QUAL`, as if that were a genotype's.
    pub fn site_quality(&self) -> Option<u8> {
        number(self.quality).map(|it| it.min(BEST_QUALITY) as u8)
    }

    /// Its `PL`, or else its `GL` in the same units. It is empty if it has neither in full.
    pub fn likelihoods(&self) -> SmallVec<[u16; 10]> {
        self.in_decibels(Key::Likelihoods, Key::LogLikelihoods)
    }

    /// The same over its [local alleles](Key::LocalAlleles).
    pub fn local_likelihoods(&self) -> SmallVec<[u16; 10]> {
        self.in_decibels(Key::LocalLikelihoods, Key::LocalLogLikelihoods)
    }

    fn in_decibels(&self, phred: Key, logarithms: Key) -> SmallVec<[u16; 10]> {
        let phred = self.numbers(phred);
        if !phred.is_empty() {
            return phred.into_iter().map(in_16_bits).collect();
        }
        let logarithms = self.values[logarithms as usize].split(|&it| it == b',');
        let phred = logarithms.map(|it| decimal(it).map(|it| (-10.0 * it).round() as u16));
        phred.collect::<Option<_>>().unwrap_or_default()
    }

    /// A field of one number.
    pub fn number(&self, key: Key) -> Option<u32> {
        number(self.values[key as usize])
    }

    /// A field of several. It is empty if any is missing.
    pub fn numbers(&self, key: Key) -> SmallVec<[u32; 10]> {
        let all = self.values[key as usize].split(|&it| it == b',').map(number);
        all.collect::<Option<_>>().unwrap_or_default()
    }
}

/// The rest of the field of `info` that has this `start`.
#[inline]
fn field_of<'a>(info: &'a [u8], start: &[u8]) -> Option<&'a [u8]> {
    info.split(|&it| it == b';').find_map(|it| it.strip_prefix(start))
}

/// Whether an `allele` stands for all that a record does not list.
pub fn stands_for_any_allele(allele: &[u8]) -> bool {
    matches!(allele, b"<NON_REF>" | b"<*>" | b"<X>")
}

/// That of the reference's genotype, if nothing is known but the `depth`.
pub fn quality_of_reads(depth: u32) -> u8 {
    depth.saturating_mul(DECIBELS_A_READ.into()).min(BEST_QUALITY) as u8
}

/// Any larger number becomes the largest.
pub fn in_16_bits(number: u32) -> u16 {
    number.min(u16::MAX.into()) as u16
}

/// Gives `take` the place and the text of each field, and says how many there were. Most have a few bytes.
#[inline(always)]
fn split_into<'a>(text: &'a [u8], separator: u8, mut take: impl FnMut(usize, &'a [u8])) -> usize {
    let (mut start, mut count) = (0, 0);
    for at in (0..text.len()).step_by(LANES) {
        let (bytes, first, own) = lanes::load(text, at);
        let mut found = own & lanes::mask(|lane| bytes[lane] == separator);
        while let Some(lane) = lanes::pop_lowest(&mut found) {
            take(count, &text[start..first + lane]);
            (start, count) = (first + lane + 1, count + 1);
        }
    }
    take(count, &text[start..]);
    count + 1
}

#[inline]
pub fn integer(text: &[u8]) -> Option<u32> {
    let add =
        |sum: u64, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + u64::from(digit - b'0'));
    (1..=10).contains(&text.len()).then(|| text.iter().try_fold(0, add))??.try_into().ok()
}

fn decimal(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|it: &f64| !it.is_nan())
}

/// Some callers write qualities with decimals.
#[inline]
fn number(text: &[u8]) -> Option<u32> {
    match text {
        [] | b"." => None,
        _ => integer(text).or_else(|| decimal(text).map(|it| it.round() as u32)),
    }
}
