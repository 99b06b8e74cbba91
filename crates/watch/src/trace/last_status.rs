//! Reads `$?` out of a bash that is stopped.
//!
//! Under `lastpipe` a last stage may have no process, and no system call shows how it has ended. But bash exports
//! its variables, for the builtins that can be loaded into it.

use std::{
    collections::HashMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
};

use super::{interpreters::number, tracee::Tracee};

const VARIABLE: &[u8] = b"last_command_exit_value\0";

const SECTION_HEADER_BYTES: usize = size_of::<libc::Elf64_Shdr>();
const SYMBOL_BYTES: usize = size_of::<libc::Elf64_Sym>();
/// The types of the sections that have symbols: `SHT_SYMTAB` and `SHT_DYNSYM`.
const SYMBOL_TABLES: [u64; 2] = [2, 11];

/// How far that variable lies from the entry point of each program that has been looked into.
#[derive(Default)]
pub struct LastStatuses(HashMap<PathBuf, u64>);

impl LastStatuses {
    /// There is none if the shell has no symbols, or has been killed.
    pub fn of(&mut self, shell: Tracee) -> Option<i32> {
        let program = shell.program()?;
        let find = || distance_in(&File::open(shell.entry("exe")).ok()?);
        let distance = self.0.get(&program).copied().or_else(find)?;
        self.0.insert(program, distance);
        let facts = fs::read(shell.entry("auxv")).ok()?;
        let entry =
            facts.as_chunks::<16>().0.iter().find(|it| number(&it[..8]) == libc::AT_ENTRY)?;
        let mut status = [0; 4];
        shell.read(number(&entry[8..]).wrapping_add(distance), &mut status).ok()?;
        Some(i32::from_le_bytes(status))
    }
}

fn distance_in(program: &File) -> Option<u64> {
    let file_bytes = program.metadata().ok()?.len();
    let read = |at: u64, bytes: u64| {
        let mut all = vec![0; bytes.min(file_bytes) as usize];
        program.read_exact_at(&mut all, at).ok().map(|()| all)
    };
    let content = |section: &[u8]| read(number(&section[24..32]), number(&section[32..40]));
    let head = read(0, size_of::<libc::Elf64_Ehdr>() as u64)?;
    let sections =
        read(number(&head[40..48]), number(&head[60..62]) * SECTION_HEADER_BYTES as u64)?;
    let sections = sections.as_chunks::<SECTION_HEADER_BYTES>().0;
    sections.iter().filter(|it| SYMBOL_TABLES.contains(&number(&it[4..8]))).find_map(|table| {
        let names = content(sections.get(number(&table[40..44]) as usize)?)?;
        let is_sought = |symbol: &&[u8; SYMBOL_BYTES]| {
            names.get(number(&symbol[..4]) as usize..).is_some_and(|it| it.starts_with(VARIABLE))
        };
        let address = number(&content(table)?.as_chunks().0.iter().find(is_sought)?[8..16]);
        Some(address.wrapping_sub(number(&head[24..32])))
    })
}
