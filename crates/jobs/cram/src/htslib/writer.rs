//! A CRAM file that htslib writes.

use std::{
    ffi::c_int,
    fs::File,
    io::{Read, Seek},
    ptr,
};

use anyhow::{Context, Result, ensure};
use hts_sys as sys;
use memmap2::MmapMut;
use rustix::fs::{MemfdFlags, memfd_create};

use super::{
    logstep_cram_choose_codecs, logstep_cram_close, logstep_cram_declare, logstep_cram_lend, open,
};
use crate::{Position, Record};

/// Half of htslib's default. It holds a whole container's reads in memory, twice.
pub const READS_PER_CONTAINER: usize = 5_000;

/// A CRAM 3.0 file that htslib writes into memory. Each container has one slice, of one contig.
pub struct Writer {
    /// Null once closed.
    file: *mut sys::htsFile,
    header: *mut sys::sam_hdr_t,
    record: *mut sys::bam1_t,
    /// Shares its offset with the descriptor that htslib writes to.
    written: File,
    /// Contigs that htslib has pointers to.
    lent: Vec<MmapMut>,
}

impl Writer {
    /// Starts a file with this SAM header, whose every contig must have its `M5`.
    pub fn new(header: &str) -> Result<Self> {
        let written = File::from(memfd_create("cram", MemfdFlags::CLOEXEC)?);
        let theirs = written.try_clone()?;
        // SAFETY: The text is as long as stated. Both calls give null or memory that `drop` frees.
        let (header, record) =
            unsafe { (sys::sam_hdr_parse(header.len(), header.as_ptr().cast()), sys::bam_init1()) };
        let mut writer = Self { file: ptr::null_mut(), header, record, written, lent: Vec::new() };
        ensure!(!header.is_null() && !record.is_null(), "htslib refuses the CRAM's header");
        writer.file = open(theirs.into(), c"wc")?;

        let (file, version) = (writer.file, c"3.0".as_ptr());
        // SAFETY: The file is open, and each option is given the type that htslib documents.
        let statuses = unsafe {
            [
                sys::hts_set_opt(file, sys::hts_fmt_option_CRAM_OPT_VERSION, version),
                sys::hts_set_opt(file, sys::hts_fmt_option_CRAM_OPT_MULTI_SEQ_PER_SLICE, 0),
                sys::hts_set_opt(file, sys::hts_fmt_option_CRAM_OPT_EMBED_REF, 0),
                sys::hts_set_opt(
                    file,
                    sys::hts_fmt_option_CRAM_OPT_SEQS_PER_SLICE,
                    READS_PER_CONTAINER as c_int,
                ),
                sys::hts_set_opt(file, sys::hts_fmt_option_CRAM_OPT_STORE_NM, 1),
                sys::sam_hdr_write(file, header),
            ]
        };
        ensure!(statuses == [0; 6], "htslib cannot start a CRAM");
        // SAFETY: The file is open.
        unsafe { logstep_cram_choose_codecs(file) };
        Ok(writer)
    }

    /// Gives htslib the letters of a contig, which must be right wherever reads lie. The header must
    /// list no contigs, and they must be lent in ascending order.
    pub fn lend(&mut self, contig: u32, mut bases: MmapMut) -> Result<()> {
        let (start, length) = (bases.as_mut_ptr().cast(), bases.len() as i64);
        self.lent.push(bases);
        // SAFETY: The file is open.
        let status = unsafe { logstep_cram_declare(self.file, contig as c_int) };
        ensure!(status == 0, "contig {contig} is out of order");
        // SAFETY: The file is open. A mapping never moves, and is kept until the file is closed.
        let status = unsafe { logstep_cram_lend(self.file, contig as c_int, start, length) };
        ensure!(status == 0, "htslib has lost contig {contig}");
        Ok(())
    }

    /// Adds a read, whose contig has been lent.
    pub fn write(&mut self, read: &Record) -> Result<()> {
        let Record { name, cigar, bases, qualities, .. } = *read;
        let refused = || format!("htslib refuses the read `{}`", name.escape_ascii());
        ensure!(bases.len() == qualities.len(), refused());
        let split = |position: Option<Position>| {
            position.map_or((-1, -1), |it| (it.contig as i32, it.offset as i64))
        };
        let ((contig, offset), (mate_contig, mate_offset)) =
            (split(read.position), split(read.mate));
        // SAFETY: Each pointer comes with the length of its slice, and htslib copies what it reads.
        let set = unsafe {
            sys::bam_set1(
                self.record,
                name.len(),
                name.as_ptr().cast(),
                read.flags,
                contig,
                offset,
                read.mapping_quality,
                cigar.len(),
                cigar.as_ptr(),
                mate_contig,
                mate_offset,
                read.template_length,
                bases.len(),
                bases.as_ptr().cast(),
                qualities.as_ptr().cast(),
                0,
            )
        };
        ensure!(set >= 0, refused());
        let numbers =
            [(c"NM", read.edit_distance), (c"MQ", read.mate_mapping_quality.map(u32::from))];
        for (tag, number) in numbers.into_iter().filter_map(|(tag, it)| Some((tag, it?))) {
            // SAFETY: The record is set, and the tag has two letters.
            let added =
                unsafe { sys::bam_aux_update_int(self.record, tag.as_ptr(), number.into()) };
            ensure!(added == 0, refused());
        }
        for (tag, text) in read.tags {
            let length = c_int::try_from(text.len()).with_context(refused)?;
            // SAFETY: A tag has two letters. htslib copies `length` bytes, and adds the final zero.
            let added = unsafe {
                sys::bam_aux_update_str(
                    self.record,
                    tag.as_ptr().cast(),
                    length,
                    text.as_ptr().cast(),
                )
            };
            ensure!(added == 0, refused());
        }
        // SAFETY: The file is open, and the header and the record are its own.
        ensure!(unsafe { sys::sam_write1(self.file, self.header, self.record) } >= 0, refused());
        Ok(())
    }

    /// Encodes the last reads and the end marker, and gives the whole file.
    pub fn finish(mut self) -> Result<Vec<u8>> {
        ensure!(self.close() == 0, "htslib cannot finish a CRAM");
        let mut bytes = Vec::new();
        self.written.rewind()?;
        self.written.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn close(&mut self) -> c_int {
        let file = std::mem::replace(&mut self.file, ptr::null_mut());
        // SAFETY: The file is open, and its only pointer has just been taken.
        if file.is_null() { 0 } else { unsafe { logstep_cram_close(file) } }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.close();
        // SAFETY: Both came from htslib, which accepts null here, and nothing points to them now.
        unsafe {
            sys::bam_destroy1(self.record);
            sys::sam_hdr_destroy(self.header);
        }
    }
}
