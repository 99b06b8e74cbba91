//! minibwa, the general aligner, behind a safe interface.

#![allow(unsafe_code)]

mod aligner;
mod ffi;
mod hits;
mod index;

pub use self::{aligner::Aligner, index::Index};
