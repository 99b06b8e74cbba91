//! The file that the kernel opens by itself to run a program: that of a `#!` line, or a binary's loader.

use std::{
    ffi::OsStr,
    fs::File,
    io::{self, ErrorKind, Read},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::Version;
use logstep_io::fs::unreadable;

/// Linux follows five `#!` lines in a row, and the last may lead to a binary with a loader.
pub const MOST_LEVELS: usize = 6;

/// It reads so much of a script.
const HEAD_BYTES: u64 = 256;
const PROGRAM_HEADER_BYTES: usize = size_of::<libc::Elf64_Phdr>();

/// Its name as the program has it.
pub fn of(program: &Path) -> Result<Option<PathBuf>> {
    if Version::of(program)?.stamp().is_none() {
        return Ok(None);
    }
    match File::open(program).and_then(|file| name_in(&file)) {
        // Such a program does not start, or cannot be watched.
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound
                    | ErrorKind::PermissionDenied
                    | ErrorKind::UnexpectedEof
                    | ErrorKind::InvalidInput
            ) =>
        {
            Ok(None)
        }
        name => name.with_context(|| unreadable(program)),
    }
}

fn name_in(file: &File) -> io::Result<Option<PathBuf>> {
    let mut head = Vec::new();
    file.take(HEAD_BYTES).read_to_end(&mut head)?;
    if let Some(line) = head.strip_prefix(b"#!") {
        return Ok(first_word(line, b" \t\n\0"));
    }
    if !head.starts_with(b"\x7fELF\x02") || head.len() < size_of::<libc::Elf64_Ehdr>() {
        return Ok(None);
    }
    let (headers_at, count) = (number(&head[32..40]), number(&head[56..58]));
    let mut headers = vec![0; count as usize * PROGRAM_HEADER_BYTES];
    file.read_exact_at(&mut headers, headers_at)?;
    let is_of_loader = |header: &&[u8]| number(&header[..4]) == u64::from(libc::PT_INTERP);
    let Some(header) = headers.chunks(PROGRAM_HEADER_BYTES).find(is_of_loader) else {
        return Ok(None);
    };
    let (name_at, bytes) = (number(&header[8..16]), number(&header[32..40]));
    let mut name = vec![0; bytes.min(libc::PATH_MAX as u64) as usize];
    file.read_exact_at(&mut name, name_at)?;
    Ok(first_word(&name, b"\0"))
}

fn first_word(text: &[u8], separators: &[u8]) -> Option<PathBuf> {
    let word = text.split(|byte| separators.contains(byte)).find(|word| !word.is_empty());
    word.map(|word| OsStr::from_bytes(word).into())
}

pub fn number(little_endian: &[u8]) -> u64 {
    little_endian.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
