//! CRAM 3.1's rANS, from htscodecs, which comes with htslib. It only encodes, and takes any bytes for that.
#![expect(unsafe_code)]

use std::ffi::{c_int, c_uint, c_void};

use anyhow::{Result, ensure};
use hts_sys as _;

/// The bits of an order.
pub const ORDER_1: u8 = 0x1;
/// Every fourth byte goes to the same stream.
pub const STRIPED: u8 = 0x8;
/// Several symbols share a byte, if there are at most 16.
pub const PACKED: u8 = 0x80;

unsafe extern "C" {
    fn rans_compress_4x16(
        bytes: *const u8,
        size: c_uint,
        packed: &mut c_uint,
        order: c_int,
    ) -> *mut u8;
    fn free(memory: *mut c_void);
}

/// Appends `bytes`, which must not be empty, in this `order`.
pub fn rans(order: u8, bytes: &[u8], out: &mut Vec<u8>) -> Result<()> {
    let mut size = 0;
    // SAFETY: It only reads the bytes. It gives null, or memory from `malloc` of the size that it sets.
    unsafe {
        let packed =
            rans_compress_4x16(bytes.as_ptr(), bytes.len().try_into()?, &mut size, order.into());
        ensure!(!packed.is_null(), "htscodecs is out of memory");
        out.extend_from_slice(std::slice::from_raw_parts(packed, size as usize));
        free(packed.cast());
    }
    Ok(())
}
