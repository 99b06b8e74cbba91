//! minibwa, the general aligner, behind a safe interface.

#![allow(unsafe_code)]

mod aligner;
mod bounds;
mod contig_ends;
mod ffi;
mod fm_index;
mod hits;
#[cfg(test)]
pub mod tests;
mod walks;

pub use self::{
    aligner::Aligner,
    fm_index::{FmIndex, Header},
};
