//! How values are written in the state folder, and how those of earlier releases are read.
//!
//! A value is a mark, the format's version, and then the value in postcard. That has no field names, so
//! each released format has a schema here, by which its values are decoded into named fields. Today's
//! types are then read from those, much as from JSON:
//!
//! - A field that has gone is passed over.
//! - A new field needs `#[serde(default)]`, and a renamed one `#[serde(alias)]`.
//! - Any other change needs a line in `upgrade`.
//!
//! Nothing is rewritten on storage, so an upgrade has no step at which a kill could harm it.

#[cfg(feature = "fixtures")]
pub mod examples;
mod schema;
mod upgrade;

use std::ops::Range;

use anyhow::{Context, Result, bail};
use logstep_api::Item;
use logstep_store::{log::FORMAT, ranges::RangeSet};
use serde::{Serialize, de::DeserializeOwned};

use self::schema::SCHEMAS;
use crate::{
    message::record::{BadTasks, Record},
    saved::{
        files::{AppendedFile, SavedPart, SavedPiece},
        intake::Intake,
        manifest::Directory,
    },
};

/// The one format whose values have no [`MARK`].
const UNMARKED_FORMAT: u32 = 9;

/// Each unmarked value starts with a number, and postcard spells none like this.
const MARK: [u8; 2] = [0x80, 0];

/// A type that is stored by itself.
pub trait Stored: Serialize + DeserializeOwned {
    /// Its name in the released schemas.
    const NAME: &'static str;
    /// Whether it is a list of the type of that name.
    const IS_LIST: bool = false;
}

impl<T: Stored> Stored for Vec<T> {
    const NAME: &'static str = T::NAME;
    const IS_LIST: bool = true;
}

/// Declares types to be [`Stored`] under their own names, after a prefix if one is given.
#[macro_export]
macro_rules! stored {
    ($($type:ident),*) => { $crate::stored!("": $($type),*); };
    ($prefix:literal: $($type:ident),*) => {
        $(impl $crate::stored::Stored for $type {
            const NAME: &'static str = concat!($prefix, stringify!($type));
        })*
    };
}

stored!(Record, Directory, SavedPiece, AppendedFile, SavedPart, Intake, BadTasks);

impl Stored for (Range<u64>, Item) {
    const NAME: &'static str = "NumberedItem";
}

impl Stored for (String, RangeSet) {
    const NAME: &'static str = "FileOfUnits";
}

/// The bytes of a value, in today's format.
pub fn encode(value: &(impl Serialize + ?Sized)) -> postcard::Result<Vec<u8>> {
    postcard::to_stdvec(&(MARK, FORMAT, value))
}

/// Reads a value of today's format, or of any that has been released.
pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T> {
    take(bytes).map(|(value, _)| value)
}

/// As [`decode`], and also gives the bytes after the value.
pub fn take<T: Stored>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let (format, value) = match bytes.strip_prefix(&MARK) {
        Some(marked) => postcard::take_from_bytes(marked)?,
        None => (UNMARKED_FORMAT, bytes),
    };
    if format == FORMAT {
        return Ok(postcard::take_from_bytes(value)?);
    }
    SCHEMAS.with(|schemas| {
        let Some(schema) = schemas.iter().find(|it| it.format == format) else {
            bail!("it has format {format}, and this build reads those up to {FORMAT}")
        };
        schema.take(value).with_context(|| format!("it is no {} of format {format}", T::NAME))
    })
}
