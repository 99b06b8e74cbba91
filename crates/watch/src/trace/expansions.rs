//! Finds the pattern for which a shell lists a folder, where that has come from data and not from its text.
//!
//! No call shows it, but the expanded word is in the shell's memory for as long as it lists. Older words may be there too,
//! which only makes more names count.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::tracee::Tracee;

/// No larger part of its memory is read.
const MOST_BYTES: u64 = 16 << 20;

/// Bash puts these before a character that was quoted.
const ESCAPES: [char; 2] = ['\\', '\x01'];

/// The names with a wildcard that follow a `folder`'s in its memory, unless that cannot be read.
pub fn patterns_for(tracee: Tracee, folder: &Path) -> Option<BTreeSet<String>> {
    let (memory, mut patterns) = (File::open(tracee.entry("mem")).ok()?, BTreeSet::new());
    let start = format!("{}/", PathBuf::from_iter(folder.components()).display());
    for line in fs::read_to_string(tracee.entry("maps")).ok()?.lines() {
        let Some((addresses, _)) = line.split_once(" rw-p ") else { continue };
        let (first, end) = addresses.split_once('-')?;
        let [first, end] = [first, end].map(|it| u64::from_str_radix(it, 16).ok());
        let mut bytes = vec![0; Some(end? - first?).filter(|it| *it <= MOST_BYTES)? as usize];
        memory.read_exact_at(&mut bytes, first?).ok()?;
        for word in bytes.split(|&it| it == 0).filter(|it| it.contains(&b'/')) {
            let word = String::from_utf8_lossy(word).replace(ESCAPES, "");
            let names = word
                .split(&start)
                .skip(1)
                .filter_map(|it| it.split('/').find(|it| !["", "."].contains(it)));
            patterns.extend(names.filter(|it| is_expanded_pattern(it)).map(str::to_owned));
        }
    }
    Some(patterns)
}

/// The shell's own text, which is there too, has lines and unexpanded variables.
fn is_expanded_pattern(name: &str) -> bool {
    name.contains(['*', '?', '[']) && !name.contains(['\n', '$', ';'])
}
