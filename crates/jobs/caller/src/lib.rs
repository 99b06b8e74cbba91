//! The built-in caller: from one sample's reads in a region to its [`evidence`].
//!
//! Start at [`pileup`]. It keeps its reads in a [`pile`], learns their [`errors`], and hands the hard places
//! to [`haplotype`]. [`repeat`] and [`prior`] say what to expect of a tandem repeat.
//!
//! It does no I/O, and knows nothing of the engine. Its answer is the same to the last bit on any processor.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![expect(missing_docs, reason = "only the campaign uses it, so a plain name needs no comment")]

mod bits;
pub mod downsampler;
pub mod duplicates;
pub mod errors;
pub mod evidence;
pub mod grid;
pub mod haplotype;
pub mod pile;
pub mod pileup;
pub mod prior;
pub mod repeat;

use logstep_reads::{allele, lanes, read};
