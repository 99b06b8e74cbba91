//! All calls into htslib. It only writes: it is not safe to give it a file from outside.
#![expect(unsafe_code)]

mod writer;

use std::{
    ffi::{CStr, c_char, c_int},
    os::fd::{FromRawFd, IntoRawFd, OwnedFd},
};

use anyhow::{Result, bail};
use hts_sys as sys;
pub use writer::{READS_PER_CONTAINER, Writer};

unsafe extern "C" {
    fn logstep_cram_declare(file: *mut sys::htsFile, contig: c_int) -> c_int;
    fn logstep_cram_lend(
        file: *mut sys::htsFile,
        contig: c_int,
        bases: *mut c_char,
        length: i64,
    ) -> c_int;
    fn logstep_cram_choose_codecs(file: *mut sys::htsFile);
    fn logstep_cram_close(file: *mut sys::htsFile) -> c_int;
}

/// Opens a descriptor in one of `hts_open`'s modes.
fn open(descriptor: OwnedFd, mode: &CStr) -> Result<*mut sys::htsFile> {
    let descriptor = descriptor.into_raw_fd();
    // SAFETY: Each call owns its argument if it succeeds. If it fails, the argument is closed here.
    unsafe {
        let stream = sys::hdopen(descriptor, mode.as_ptr());
        if stream.is_null() {
            drop(OwnedFd::from_raw_fd(descriptor));
            bail!("htslib cannot open a stream");
        }
        let file = sys::hts_hopen(stream, c"logstep".as_ptr(), mode.as_ptr());
        if file.is_null() {
            sys::hclose_abruptly(stream);
            bail!("htslib cannot open it as CRAM");
        }
        Ok(file)
    }
}
