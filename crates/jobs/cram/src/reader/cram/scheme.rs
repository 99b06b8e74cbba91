//! A container's "compression header", which says how each field of its reads is encoded.

use std::collections::HashMap;

use anyhow::Result;

use super::encoding::{BlockNumbers, Encoding};
use crate::reader::{
    allowance::Allowance,
    input::{Input, split},
};

/// No byte of a scheme takes more memory than this, once it is parsed.
const MOST_EXPANSION: usize = 64;
const BASES: &[u8; 5] = b"ACGTN";

pub struct Scheme {
    pub has_names: bool,
    /// Whether a read's position is the distance from the one before.
    pub has_relative_positions: bool,
    pub needs_reference: bool,
    /// Whether a reversed read's qualities are in the order of sequencing.
    pub has_qualities_as_sequenced: bool,
    /// For each of [`BASES`] in the reference, the base that each code puts in its place.
    substitutions: [[u8; 4]; 5],
    pub fields: Fields,
    /// The sets of tags that a read may have. A tag is a name, a type and a place in `tags`.
    pub tag_sets: Vec<Vec<([u8; 3], Option<usize>)>>,
    pub tags: Vec<Encoding>,
    pub blocks: BlockNumbers,
}

/// The specification's "data series".
#[derive(Default)]
pub struct Fields {
    pub flags: Encoding,
    pub cram_flags: Encoding,
    pub contig: Encoding,
    pub length: Encoding,
    pub position: Encoding,
    pub read_group: Encoding,
    pub name: Encoding,
    pub mate_flags: Encoding,
    pub mate_contig: Encoding,
    pub mate_position: Encoding,
    pub template_length: Encoding,
    pub mate_distance: Encoding,
    pub tag_set: Encoding,
    pub features: Encoding,
    pub feature_kind: Encoding,
    pub feature_distance: Encoding,
    pub base: Encoding,
    pub bases: Encoding,
    pub quality: Encoding,
    pub qualities: Encoding,
    pub substitution: Encoding,
    pub insertion: Encoding,
    pub deletion: Encoding,
    pub skip: Encoding,
    pub padding: Encoding,
    pub soft_clip: Encoding,
    pub hard_clip: Encoding,
    pub mapping_quality: Encoding,
}

impl Scheme {
    pub fn parse(mut bytes: &[u8], allowance: &mut Allowance) -> Result<Self> {
        allowance.draw(bytes.len() * MOST_EXPANSION)?;
        let mut scheme = Self {
            has_names: false,
            has_relative_positions: true,
            needs_reference: true,
            has_qualities_as_sequenced: false,
            substitutions: substitutions([0b00_01_10_11; 5]),
            fields: Fields::default(),
            tag_sets: Vec::new(),
            tags: Vec::new(),
            blocks: BlockNumbers::new(),
        };
        let mut dictionary = &[][..];
        read_map(&mut bytes, |entry| {
            match &entry.array()? {
                b"RN" => scheme.has_names = entry.byte()? != 0,
                b"AP" => scheme.has_relative_positions = entry.byte()? != 0,
                b"RR" => scheme.needs_reference = entry.byte()? != 0,
                b"QO" => scheme.has_qualities_as_sequenced = entry.byte()? == 0,
                b"SM" => scheme.substitutions = substitutions(entry.array()?),
                b"TD" => dictionary = entry.size().and_then(|bytes| split(entry, bytes))?,
                _ => drop(entry.byte()?),
            }
            Ok(())
        })?;
        read_map(&mut bytes, |entry| {
            let (key, encoding) = (entry.array()?, Encoding::parse(entry, &mut scheme.blocks)?);
            if let Some(field) = scheme.fields.by_key(key) {
                *field = encoding;
            }
            Ok(())
        })?;
        let mut places = HashMap::new();
        read_map(&mut bytes, |entry| {
            let [_, tag @ ..] = entry.itf8()?.to_be_bytes();
            places.insert(tag, scheme.tags.len());
            scheme.tags.push(Encoding::parse(entry, &mut scheme.blocks)?);
            Ok(())
        })?;
        let with_place = |tag: &[u8; 3]| (*tag, places.get(tag).copied());
        let tag_set = |set: &[u8]| set.as_chunks().0.iter().map(with_place).collect();
        scheme.tag_sets = dictionary.split(|&byte| byte == 0).map(tag_set).collect();
        Ok(scheme)
    }

    /// The base that `code` puts in the place of the reference's `letter`.
    pub fn substitute(&self, letter: u8, code: u8) -> Option<u8> {
        let row = BASES.iter().position(|base| base.eq_ignore_ascii_case(&letter));
        self.substitutions[row.unwrap_or(BASES.len() - 1)].get(usize::from(code)).copied()
    }
}

impl Fields {
    fn by_key(&mut self, key: [u8; 2]) -> Option<&mut Encoding> {
        Some(match &key {
            b"BF" => &mut self.flags,
            b"CF" => &mut self.cram_flags,
            b"RI" => &mut self.contig,
            b"RL" => &mut self.length,
            b"AP" => &mut self.position,
            b"RG" => &mut self.read_group,
            b"RN" => &mut self.name,
            b"MF" => &mut self.mate_flags,
            b"NS" => &mut self.mate_contig,
            b"NP" => &mut self.mate_position,
            b"TS" => &mut self.template_length,
            b"NF" => &mut self.mate_distance,
            b"TL" => &mut self.tag_set,
            b"FN" => &mut self.features,
            b"FC" => &mut self.feature_kind,
            b"FP" => &mut self.feature_distance,
            b"BA" => &mut self.base,
            b"BB" => &mut self.bases,
            b"QS" => &mut self.quality,
            b"QQ" => &mut self.qualities,
            b"BS" => &mut self.substitution,
            b"IN" => &mut self.insertion,
            b"DL" => &mut self.deletion,
            b"RS" => &mut self.skip,
            b"PD" => &mut self.padding,
            b"SC" => &mut self.soft_clip,
            b"HC" => &mut self.hard_clip,
            b"MQ" => &mut self.mapping_quality,
            _ => return None,
        })
    }
}

/// A map is its size in bytes, a count, and the entries.
fn read_map<'a>(
    bytes: &mut &'a [u8],
    mut read_entry: impl FnMut(&mut &'a [u8]) -> Result<()>,
) -> Result<()> {
    let size = bytes.size()?;
    let mut entries = split(bytes, size)?;
    (0..entries.size()?).try_for_each(|_| read_entry(&mut entries))
}

/// Each byte has two bits for each of the other four bases: its code.
fn substitutions(matrix: [u8; 5]) -> [[u8; 4]; 5] {
    std::array::from_fn(|row| {
        let mut by_code = [b'N'; 4];
        let others = BASES.iter().filter(|&&base| base != BASES[row]);
        for (&base, shift) in others.zip([6, 4, 2, 0]) {
            by_code[usize::from(matrix[row] >> shift & 3)] = base;
        }
        by_code
    })
}
