//! The ways in which a block may be compressed.
//!
//! Each decoder fills an output whose size is known. A stream that states another size is corrupt.

mod arithmetic;
mod names;
mod qualities;
pub mod rans;
mod transforms;

use std::io::Read;

use anyhow::{Result, bail, ensure};

use self::transforms::Coder;
use crate::reader::{CORRUPT, allowance::Allowance};

/// What bzip2 needs for its largest blocks.
const BZIP2_BYTES: usize = 4 << 20;

pub fn decode(codec: u8, packed: &[u8], out: &mut [u8], allowance: &mut Allowance) -> Result<()> {
    match codec {
        _ if out.is_empty() => Ok(()),
        0 => copy(packed, out),
        1 => gunzip(packed, out),
        2 => bunzip(packed, out, allowance),
        3 => bail!("it uses LZMA, which is not read: convert it with `samtools view`"),
        4 => rans::decode_4x8(packed, out),
        5 => transforms::decode(Coder::Rans, packed, out, allowance),
        6 => transforms::decode(Coder::Arithmetic, packed, out, allowance),
        7 => qualities::decode(packed, out, allowance),
        8 => names::decode(packed, out, allowance),
        _ => bail!(CORRUPT),
    }
}

fn copy(packed: &[u8], out: &mut [u8]) -> Result<()> {
    ensure!(packed.len() == out.len(), CORRUPT);
    out.copy_from_slice(packed);
    Ok(())
}

fn gunzip(packed: &[u8], out: &mut [u8]) -> Result<()> {
    ensure!(
        libdeflater::Decompressor::new().gzip_decompress(packed, out) == Ok(out.len()),
        CORRUPT
    );
    Ok(())
}

fn bunzip(packed: &[u8], out: &mut [u8], allowance: &mut Allowance) -> Result<()> {
    allowance.draw(BZIP2_BYTES)?;
    let mut decoder = bzip2::bufread::BzDecoder::new(packed);
    ensure!(decoder.read_exact(out).is_ok() && matches!(decoder.read(&mut [0]), Ok(0)), CORRUPT);
    Ok(())
}
