//! The tags of records that are copied from another file. Each name and type has a column of its own.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use libdeflater::{CompressionLvl, Compressor};

use super::{codecs::Method, columns::Shape, container};
use crate::{
    layout::write_itf8,
    tags::{Tag, fixed_size},
};

/// Those of one container.
#[derive(Default)]
pub struct GivenTags {
    columns: BTreeMap<[u8; 3], Vec<u8>>,
    /// The keys of each set of tags that a record has, each set ended by a zero.
    pub dictionary: Vec<u8>,
    /// The place of each set in that.
    places: HashMap<Vec<u8>, u32>,
    set: Vec<u8>,
}

impl GivenTags {
    /// Adds those of a record, and gives the place of their set in the dictionary.
    pub fn add(&mut self, mut tags: &[u8]) -> Result<u32> {
        self.set.clear();
        while let Some(Tag { key, value }) = Tag::take(&mut tags)? {
            let column = self.columns.entry(key).or_default();
            if matches!(key[2], b'Z' | b'H' | b'B') {
                write_itf8(value.len() as u32, column);
            }
            column.extend_from_slice(value);
            self.set.extend(key);
        }
        if let Some(&place) = self.places.get(&self.set) {
            return Ok(place);
        }
        let place = self.places.len() as u32;
        self.places.insert(self.set.clone(), place);
        self.dictionary.extend(self.set.iter().chain(&[0]));
        Ok(place)
    }

    /// The id of each column's block, which is also its key in the scheme, and its shape.
    pub fn shapes(&self) -> impl Iterator<Item = (u32, Shape)> {
        let shape = |kind| fixed_size(kind).map_or(Shape::Counted, |it| Shape::Sized(it as u8));
        self.columns.keys().map(move |&key| (id_of(key), shape(key[2])))
    }

    /// Appends the block of each column.
    pub fn write(&self, out: &mut Vec<u8>) {
        let mut compressor = None;
        for (&key, column) in &self.columns {
            let compressor = compressor
                .get_or_insert_with(|| Compressor::new(CompressionLvl::new(4).unwrap_or_default()));
            let mut shorter = vec![0; column.len()];
            let (method, packed) = match compressor.gzip_compress(column, &mut shorter) {
                Ok(bytes) => (Method::Gzip, &shorter[..bytes]),
                Err(_) => (Method::Raw, &column[..]),
            };
            container::write_column(id_of(key), method, packed, column.len(), out);
        }
    }
}

fn id_of([first, second, kind]: [u8; 3]) -> u32 {
    u32::from_be_bytes([0, first, second, kind])
}
