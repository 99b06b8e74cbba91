//! `REF.fa.roles`, in which the user gives contigs their roles: a name and a role on each line.

use std::{
    collections::{BTreeMap, HashMap},
    io::{BufRead, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use logstep_align::{Genome, with_suffix};
use logstep_io::fs::if_present;

use super::Role;
use crate::text;

const LONGEST_LINE: u64 = 1 << 16;

pub fn path(reference: &Path) -> PathBuf {
    with_suffix(reference, ".roles")
}

/// The role, or the lack of one, that the file gives each contig that it names.
pub fn read(path: &Path, genome: &Genome) -> Result<BTreeMap<usize, Option<Role>>> {
    let mut roles = BTreeMap::new();
    // A link that leads nowhere is a list that cannot be read.
    if if_present(path.symlink_metadata())?.is_none() {
        return Ok(roles);
    }
    let contigs = HashMap::<_, _>::from_iter(genome.contigs().map(|it| (it.name, it.number)));
    let mut file = text::open(path)?;
    for number in 1u64.. {
        let mut line = String::new();
        if file.by_ref().take(LONGEST_LINE).read_line(&mut line)? == 0 {
            break;
        }
        let mut take = || {
            let Some((name, role)) = parse(&line)? else { return Ok(()) };
            let contig = contigs.get(name.as_bytes());
            let contig = contig.with_context(|| format!("the reference has no contig {name}"))?;
            let earlier = roles.insert(*contig, role);
            ensure!(earlier.is_none_or(|it| it == role), "{name} has another role already");
            Ok(())
        };
        take().with_context(|| format!("line {number}"))?;
    }
    Ok(roles)
}

/// A contig's name and its role, unless the line is blank or a comment.
fn parse(line: &str) -> Result<Option<(&str, Option<Role>)>> {
    ensure!(!line.trim().contains('\r'), "it ends in a bare CR: save the file with LF or CRLF");
    let malformed = || {
        let start = String::from_iter(line.trim().chars().take(100));
        anyhow!("it must have a contig's name, and then X, Y, MT, ALT or none, but is {start:?}")
    };
    // Spreadsheets put commas or semicolons between the cells, and R puts each in quotes.
    let words = line.split(|it: char| it.is_whitespace() || ",;\"".contains(it));
    let words = words.filter(|it| !it.is_empty());
    let (name, role) = match Vec::from_iter(words.take_while(|it| !it.starts_with('#')))[..] {
        [] => return Ok(None),
        [name, role] => (name, role),
        _ => return Err(malformed()),
    };
    let role = match &*role.to_ascii_lowercase() {
        "x" => Some(Role::X),
        "y" => Some(Role::Y),
        "mt" | "m" | "mitochondrion" => Some(Role::Mitochondrion),
        "alt" => Some(Role::Alt),
        "none" | "autosome" => None,
        _ => return Err(malformed()),
    };
    Ok(Some((name, role)))
}
