//! A container's columns, which the specification calls data series, and the scheme that names them.

use std::ops::{Index, IndexMut, Range};

use super::{given_tags::GivenTags, rans::Order};
use crate::layout::write_itf8;

/// One field of all reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Series {
    Flags,
    CramFlags,
    Length,
    /// From the start of the read before.
    Step,
    ReadGroup,
    Name,
    MateFlags,
    MateContig,
    MateStart,
    TemplateLength,
    ReadsToMate,
    /// Some of [`tags`], or the place of a set of [`GivenTags`].
    TagSet,
    FeatureCount,
    FeatureCode,
    FeatureStep,
    Substitute,
    Deleted,
    Inserted,
    Clipped,
    Bases,
    MappingQuality,
    Qualities,
    FewEdits,
    ManyEdits,
    MateMappingQuality,
    MateCigar,
    Splits,
    Skipped,
    HardClipped,
    Padding,
}

/// The tags that a read may have.
pub mod tags {
    pub const FEW_EDITS: u8 = 1;
    pub const OF_MATE: u8 = 2;
    pub const SPLITS: u8 = 4;
    pub const MANY_EDITS: u8 = 8;
}

/// How a column's bytes divide into values.
#[derive(Clone, Copy)]
pub enum Shape {
    /// In ITF-8.
    Numbers,
    Bytes,
    /// Each ends with this byte.
    Until(u8),
    /// Each has so many bytes.
    Sized(u8),
    /// Each follows the number of its bytes.
    Counted,
}

/// The name of each in the scheme. That of a tag has its type as a third letter.
const ALL: [(Series, &str, Shape); 30] = [
    (Series::Flags, "BF", Shape::Numbers),
    (Series::CramFlags, "CF", Shape::Numbers),
    (Series::Length, "RL", Shape::Numbers),
    (Series::Step, "AP", Shape::Numbers),
    (Series::ReadGroup, "RG", Shape::Numbers),
    (Series::Name, "RN", Shape::Until(0)),
    (Series::MateFlags, "MF", Shape::Numbers),
    (Series::MateContig, "NS", Shape::Numbers),
    (Series::MateStart, "NP", Shape::Numbers),
    (Series::TemplateLength, "TS", Shape::Numbers),
    (Series::ReadsToMate, "NF", Shape::Numbers),
    (Series::TagSet, "TL", Shape::Numbers),
    (Series::FeatureCount, "FN", Shape::Numbers),
    (Series::FeatureCode, "FC", Shape::Bytes),
    (Series::FeatureStep, "FP", Shape::Numbers),
    (Series::Substitute, "BS", Shape::Bytes),
    (Series::Deleted, "DL", Shape::Numbers),
    (Series::Inserted, "IN", Shape::Until(0)),
    (Series::Clipped, "SC", Shape::Until(0)),
    (Series::Bases, "BA", Shape::Bytes),
    (Series::MappingQuality, "MQ", Shape::Numbers),
    (Series::Qualities, "QS", Shape::Bytes),
    (Series::FewEdits, "NMC", Shape::Sized(1)),
    (Series::ManyEdits, "NMI", Shape::Sized(4)),
    (Series::MateMappingQuality, "MQC", Shape::Sized(1)),
    (Series::MateCigar, "MCZ", Shape::Until(b'\t')),
    (Series::Splits, "SAZ", Shape::Until(b'\t')),
    (Series::Skipped, "RS", Shape::Numbers),
    (Series::HardClipped, "HC", Shape::Numbers),
    (Series::Padding, "PD", Shape::Numbers),
];

/// The specification's numbers for encodings.
const EXTERNAL: u8 = 1;
const HUFFMAN: u8 = 3;
const BYTE_ARRAY_LEN: u8 = 4;
const BYTE_ARRAY_STOP: u8 = 5;

/// The bytes of each series.
#[derive(Default)]
pub struct Columns {
    series: [Vec<u8>; ALL.len()],
    pub given: GivenTags,
}

/// One of the names in their column, where each ends with a zero.
#[derive(Clone, Copy)]
pub struct Name {
    pub start: u32,
    pub length: u32,
    /// How many names back it is known to have come before, or else 0.
    pub repeats: u32,
}

impl Name {
    #[inline(always)]
    pub fn place(&self) -> Range<usize> {
        self.start as usize..(self.start + self.length) as usize
    }
}

impl Series {
    /// That of its block.
    pub fn id(self) -> u32 {
        self as u32 + 1
    }

    pub fn order(self) -> Order {
        match self {
            Self::Qualities | Self::Flags | Self::Length => Order::One,
            Self::Bases | Self::Clipped | Self::MateCigar => Order::One,
            _ => Order::Zero,
        }
    }
}

impl Shape {
    /// That of a column in the block of this `id`.
    fn encoding(self, id: u32) -> Vec<u8> {
        let external = encoding(EXTERNAL, &itf8(id));
        match self {
            Self::Numbers | Self::Bytes => external,
            Self::Until(stop) => encoding(BYTE_ARRAY_STOP, &[vec![stop], itf8(id)].concat()),
            Self::Sized(size) => encoding(BYTE_ARRAY_LEN, &[constant(&[size]), external].concat()),
            Self::Counted => encoding(BYTE_ARRAY_LEN, &external.repeat(2)),
        }
    }
}

impl Columns {
    pub fn clear(&mut self) {
        self.series.iter_mut().for_each(Vec::clear);
        self.given = GivenTags::default();
    }

    #[inline(always)]
    pub fn number(&mut self, series: Series, number: u32) {
        write_itf8(number, &mut self[series]);
    }

    #[inline(always)]
    pub fn text(&mut self, series: Series, text: &[u8]) {
        self[series].extend_from_slice(text);
        self[series].push(0);
    }

    /// Its value includes a final zero, as in BAM.
    #[inline(always)]
    pub fn text_tag(&mut self, series: Series, text: &[u8]) {
        self[series].extend_from_slice(text);
        self[series].extend_from_slice(b"\0\t");
    }

    /// The container's compression header, and the series that need a block. One whose numbers are all
    /// the same needs none.
    pub fn scheme(&self) -> (Vec<u8>, Vec<Series>) {
        let (mut fields, mut tags, mut stored) = (Vec::new(), Vec::new(), Vec::new());
        // htslib asks for the qualities even of reads that have no bases.
        let is_used = |&(series, ..): &(Series, _, _)| {
            series == Series::Qualities || !self[series].is_empty()
        };
        for (series, name, shape) in ALL.into_iter().filter(is_used) {
            let only = matches!(shape, Shape::Numbers).then(|| only_number(&self[series]));
            let encoding = only.flatten().map_or_else(|| shape.encoding(series.id()), constant);
            stored.extend((encoding[0] != HUFFMAN).then_some(series));
            match name.as_bytes() {
                // The three letters are a number in ITF-8.
                tag @ [_, _, _] => tags.push([&[0xe0], tag, &encoding].concat()),
                field => fields.push([field, &encoding].concat()),
            }
        }
        tags.extend(self.given.shapes().map(|(id, shape)| [itf8(id), shape.encoding(id)].concat()));
        ([self.preserved(), fields, tags].map(map).concat(), stored)
    }

    /// Names are kept, starts are steps, the reference is needed, and substitutes are numbered in the
    /// alphabet's order. Then come the tags of each [set](Series::TagSet).
    fn preserved(&self) -> Vec<Vec<u8>> {
        let names = [
            (tags::FEW_EDITS, "NMC"),
            (tags::MANY_EDITS, "NMI"),
            (tags::OF_MATE, "MQCMCZ"),
            (tags::SPLITS, "SAZ"),
        ];
        let line = |set: u8| {
            let held = names.into_iter().filter(move |(tag, _)| set & tag != 0);
            held.flat_map(|(_, names)| names.bytes()).chain([0])
        };
        let last = self[Series::TagSet].iter().copied().max().unwrap_or(0);
        let lines = match &self.given.dictionary[..] {
            [] => sized(&Vec::from_iter((0..=last).flat_map(line))),
            given => sized(given),
        };
        let lines = [b"TD".to_vec(), lines].concat();
        let fixed: [&[u8]; 4] = [b"RN\x01", b"AP\x01", b"RR\x01", b"SM\x1b\x1b\x1b\x1b\x1b"];
        fixed.into_iter().map(Vec::from).chain([lines]).collect()
    }
}

/// The first number of a column, if all are the same.
fn only_number(column: &[u8]) -> Option<&[u8]> {
    let (first, rest) = column.split_at(1 + column.first()?.leading_ones().min(4) as usize);
    column.starts_with(rest).then_some(first)
}

/// A Huffman code of one `number`, which takes no bits.
fn constant(number: &[u8]) -> Vec<u8> {
    encoding(HUFFMAN, &[&[1], number, &[1, 0]].concat())
}

fn encoding(kind: u8, parameters: &[u8]) -> Vec<u8> {
    [vec![kind], sized(parameters)].concat()
}

fn map(entries: Vec<Vec<u8>>) -> Vec<u8> {
    sized(&[itf8(entries.len() as u32), entries.concat()].concat())
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&itf8(bytes.len() as u32), bytes].concat()
}

fn itf8(number: u32) -> Vec<u8> {
    let mut out = Vec::new();
    write_itf8(number, &mut out);
    out
}

impl Index<Series> for Columns {
    type Output = Vec<u8>;

    #[inline(always)]
    fn index(&self, series: Series) -> &Vec<u8> {
        &self.series[series as usize]
    }
}

impl IndexMut<Series> for Columns {
    #[inline(always)]
    fn index_mut(&mut self, series: Series) -> &mut Vec<u8> {
        &mut self.series[series as usize]
    }
}
