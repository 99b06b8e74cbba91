//! A BAM or CRAM file that htslib reads.

use std::{ffi::c_int, fs::File, ops::Range, ptr, slice};

use anyhow::{Result, bail, ensure};
use hts_sys as sys;
use memmap2::{Advice, MmapMut, MmapOptions, UncheckedAdvice};

use super::{logstep_cram_close, logstep_cram_lend, open};

unsafe extern "C" {
    fn logstep_cram_container(file: *mut sys::htsFile, offset: i64, head: *mut Container) -> c_int;
    fn logstep_cram_tell(file: *mut sys::htsFile) -> i64;
    fn logstep_cram_used_lent_bases(file: *mut sys::htsFile) -> c_int;
}

const CORRUPT: &str = "it is corrupt";

/// An open file whose header has been read, and its latest read.
pub struct Handle {
    file: *mut sys::htsFile,
    header: *mut sys::sam_hdr_t,
    record: *mut sys::bam1_t,
    is_cram: bool,
    /// Letters that htslib has pointers to, and the range of each contig.
    lent: Option<(MmapMut, Vec<Range<usize>>)>,
}

/// The head of a CRAM container.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Container {
    /// -1 for unmapped reads, and -2 for reads of several contigs.
    pub contig: i64,
    /// From 1.
    pub start: i64,
    pub span: i64,
    pub records: i64,
    pub next_offset: i64,
}

/// A read as the file has it.
#[derive(Clone, Copy, Default)]
pub struct StoredRead<'a> {
    /// Its name.
    pub name: &'a [u8],
    /// The name of its read group, if it has one.
    pub read_group: &'a [u8],
    /// See [`flags`](crate::flags).
    pub flags: u16,
    /// Two bases a byte, as the genome runs.
    pub(crate) packed_bases: &'a [u8],
    /// Phred scores, as the genome runs. All are 255 if it has none.
    pub(crate) qualities: &'a [u8],
}

impl Handle {
    /// Refuses any other format, and a file that lacks its end marker.
    pub fn open(file: File) -> Result<Self> {
        let file = open(file.into(), c"r")?;
        // SAFETY: The file is open. The record is null, or memory that `drop` frees.
        let (format, record) = unsafe { ((*file).format, sys::bam_init1()) };
        let is_cram = format.format == sys::htsExactFormat_cram;
        let mut handle = Self { file, header: ptr::null_mut(), record, is_cram, lent: None };
        let is_bam = format.format == sys::htsExactFormat_bam
            && format.compression == sys::htsCompression_bgzf;
        ensure!(is_bam || is_cram, "it is neither BAM nor CRAM");
        // SAFETY: The file is open. The header is null, or memory that `drop` frees.
        let has_end = unsafe {
            let has_end = sys::hts_check_EOF(file);
            handle.header = sys::sam_hdr_read(file);
            has_end
        };
        ensure!(has_end != 0, "it is truncated: its end-of-file marker is missing");
        ensure!(
            has_end > 0 && !handle.header.is_null() && !record.is_null(),
            "its header is corrupt"
        );
        Ok(handle)
    }

    pub fn is_cram(&self) -> bool {
        self.is_cram
    }

    /// The text of the SAM header.
    pub fn header(&mut self) -> &[u8] {
        // SAFETY: The header is set, and owns its text, whose length htslib gives.
        unsafe {
            let text = sys::sam_hdr_str(self.header);
            let bytes = sys::sam_hdr_length(self.header);
            if text.is_null() { &[] } else { slice::from_raw_parts(text.cast(), bytes) }
        }
    }

    /// Where the next read is: BGZF's virtual offset or, between containers, CRAM's file offset.
    pub fn tell(&self) -> u64 {
        // SAFETY: The file is open, and is of the kind that it is taken for.
        unsafe {
            if self.is_cram {
                return logstep_cram_tell(self.file) as u64;
            }
            let bgzf = &*(*self.file).fp.bgzf;
            (bgzf.block_address as u64) << 16 | bgzf.block_offset as u64 & 0xffff
        }
    }

    /// Goes to an offset like [`tell`](Self::tell)'s. Any container must have been read to its end.
    pub fn seek(&mut self, offset: u64) -> Result<()> {
        // SAFETY: The file is open, and is of the kind that it is taken for.
        let status = unsafe {
            match self.is_cram {
                true => sys::cram_seek((*self.file).fp.cram, offset as i64, 0).into(),
                false => sys::bgzf_seek((*self.file).fp.bgzf, offset as i64, 0),
            }
        };
        ensure!(status >= 0, CORRUPT);
        Ok(())
    }

    /// Moves to the next read, and says whether there is one.
    pub fn advance(&mut self) -> Result<bool> {
        // SAFETY: The file is open, and the header and the record are its own.
        match unsafe { sys::sam_read1(self.file, self.header, self.record) } {
            0.. => Ok(true),
            -1 => Ok(false),
            _ => bail!(CORRUPT),
        }
    }

    /// The read that [`advance`](Self::advance) has just found.
    pub fn read(&self) -> StoredRead<'_> {
        // SAFETY: The record is allocated. htslib keeps `l_data` bytes at `data`, and has checked
        // that a text tag ends within them.
        let (core, data, read_group) = unsafe {
            let record = &*self.record;
            if record.data.is_null() {
                return StoredRead::default();
            }
            let tag = sys::bam_aux_get(record, c"RG".as_ptr());
            let text = if tag.is_null() { ptr::null_mut() } else { sys::bam_aux2Z(tag) };
            let read_group = if text.is_null() { c"" } else { std::ffi::CStr::from_ptr(text) };
            (record.core, slice::from_raw_parts(record.data, record.l_data as usize), read_group)
        };
        let mut rest = data;
        let mut take = |bytes: usize| rest.split_off(..bytes).unwrap_or_default();
        let name = take(core.l_qname.into()).split(|&byte| byte == 0).next().unwrap_or_default();
        let (_cigar, length) = (take(4 * core.n_cigar as usize), core.l_qseq as usize);
        let (packed_bases, qualities) = (take(length.div_ceil(2)), take(length));
        StoredRead {
            name,
            read_group: read_group.to_bytes(),
            flags: core.flag,
            packed_bases,
            qualities,
        }
    }

    /// The contig and the bases that the latest read is aligned to, if it is.
    pub fn place(&self) -> Option<(usize, Range<u64>)> {
        // SAFETY: The record is allocated, and one without data has no CIGAR to look at.
        let (core, end) = unsafe { ((*self.record).core, sys::bam_endpos(self.record)) };
        let contig =
            usize::try_from(core.tid).ok().filter(|_| core.flag & crate::flags::UNMAPPED == 0)?;
        Some((contig, core.pos.max(0) as u64..end.max(0) as u64))
    }

    /// Reads the head of a CRAM's container. [`seek`](Self::seek) before the next read.
    pub fn container(&mut self, offset: u64) -> Result<Container> {
        let mut head = Container::default();
        // SAFETY: The file is an open CRAM, and the head has the layout of C's.
        let is_sound = self.is_cram
            && unsafe { logstep_cram_container(self.file, offset as i64, &mut head) } == 0;
        ensure!(is_sound, CORRUPT);
        Ok(head)
    }

    /// Has a CRAM decode only where its reads lie, which takes no reference.
    pub fn decode_only_places(&mut self) -> Result<()> {
        let fields = sys::sam_fields_SAM_FLAG
            | sys::sam_fields_SAM_RNAME
            | sys::sam_fields_SAM_POS
            | sys::sam_fields_SAM_CIGAR;
        self.set(sys::hts_fmt_option_CRAM_OPT_REQUIRED_FIELDS, fields as c_int)?;
        self.skip_derived_tags()
    }

    /// Has a CRAM leave out the tags MD and NM, which it would work out.
    pub fn skip_derived_tags(&mut self) -> Result<()> {
        self.set(sys::hts_fmt_option_CRAM_OPT_DECODE_MD, 0)
    }

    /// Gives a CRAM blank letters for contigs of these lengths, which cost no memory until they are
    /// [filled in](Self::letters).
    pub fn lend(&mut self, lengths: &[u64]) -> Result<()> {
        ensure!(self.is_cram && self.lent.is_none(), "only a CRAM is lent letters, and only once");
        // htslib looks elsewhere for a contig that is empty.
        let mut end = 0usize;
        let range = |&length: &u64| {
            let start = end;
            end = end.saturating_add(length.max(1) as usize);
            start..end
        };
        let ranges: Vec<_> = lengths.iter().map(range).collect();
        let letters = MmapOptions::new().len(end.max(1)).no_reserve_swap().map_anon()?;
        // A huge page for each read would cost 512 times as much.
        let _ = letters.advise(Advice::NoHugePage);
        let (letters, ranges) = self.lent.insert((letters, ranges));
        for (contig, range) in (0..).zip(ranges) {
            let (start, length) = (letters[range.clone()].as_mut_ptr().cast(), range.len() as i64);
            // SAFETY: The file is an open CRAM. A mapping never moves, and is kept until it is closed.
            let status = unsafe { logstep_cram_lend(self.file, contig, start, length) };
            ensure!(status == 0, "its header is corrupt");
        }
        Ok(())
    }

    /// The letters of a contig that has been lent.
    pub fn letters(&mut self, contig: usize) -> Option<&mut [u8]> {
        let (letters, ranges) = self.lent.as_mut()?;
        letters.get_mut(ranges.get(contig)?.clone())
    }

    /// Makes all lent letters blank again, and frees their memory.
    pub fn blank_letters(&mut self) -> Result<()> {
        let Some((letters, _)) = &mut self.lent else { return Ok(()) };
        // SAFETY: This zeroes the mapping, which nothing borrows, and htslib reads only in our calls.
        Ok(unsafe { letters.unchecked_advise(UncheckedAdvice::DontNeed) }?)
    }

    /// Whether a CRAM's latest read was decoded with letters that were lent.
    pub fn used_lent_bases(&self) -> bool {
        // SAFETY: The file is an open CRAM.
        self.is_cram && unsafe { logstep_cram_used_lent_bases(self.file) } != 0
    }

    fn set(&mut self, option: sys::hts_fmt_option, value: c_int) -> Result<()> {
        // SAFETY: The file is open, and both options that come here take an integer.
        let status = unsafe { sys::hts_set_opt(self.file, option, value) };
        ensure!(status == 0, "htslib lacks an option");
        Ok(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // SAFETY: All three came from htslib, which accepts null for the last two, and nothing points
        // to them now.
        unsafe {
            if self.is_cram {
                logstep_cram_close(self.file)
            } else {
                sys::hts_close(self.file)
            };
            sys::bam_destroy1(self.record);
            sys::sam_hdr_destroy(self.header);
        }
    }
}
