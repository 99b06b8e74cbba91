//! A read, from the sequencer's letters to the packed form that crosses the shuffle.
//!
//! It does no I/O, and knows nothing of the engine.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![expect(missing_docs, reason = "only the campaign uses it, so a plain name needs no comment")]

pub mod allele;
pub mod lanes;
pub mod read;
mod sequenced;

pub use self::sequenced::{Library, Read};
