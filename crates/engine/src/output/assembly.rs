//! The nodes' share in assembling the output.

#[cfg(test)]
mod tests;

use std::{collections::HashMap, io::ErrorKind, ops::Range, time::SystemTime};

use logstep_api::parallel;
use logstep_io::{fs, sync::Mutex};
use logstep_protocol::{message::orders::AssemblyOp, saved::files::Content};
use logstep_store::run::{Error, Extent, Flaw, Folder, Reader};

use super::writer::ContentWriter;
use crate::state::files::Folders;

/// Nodes write a joined file in stretches that are multiples of this, the largest region that any
/// file system is known to lock as one. Two hosts that wrote within one chunk of MooseFS were held
/// up for 30 s.
pub const STRIPE_BYTES: u64 = 64 << 20;

const BATCH_BYTES: u64 = 4 << 20;

/// The most part files in an output. File systems and `cat part-*` both cope badly with more.
pub const MOST_PART_FILES: usize = 10_000;

/// Smaller parts are not remembered as checked, since reading them again is quick.
const REMEMBERED_BYTES: u64 = 1 << 20;

/// The large parts that a node has read back and found sound, each with the date that it gave it.
///
/// A new epoch assembles the output afresh. If it also read every part afresh, an output that takes
/// longer to read than the time between two failures would never be finished.
#[derive(Default)]
pub struct CheckedParts(Mutex<HashMap<String, SystemTime>>);

impl CheckedParts {
    /// Sets a part's modification time and verifies its checksums. The read is skipped if the part
    /// was verified before, and its time shows no write since.
    fn check(&self, part: &Content, file: &Reader, date: SystemTime) -> Result<(), Error> {
        file.distrust_cache();
        let checked = self.0.lock().remove(&part.file);
        let is_unchanged = checked.is_some() && checked == Some(file.size_and_date()?.1);
        file.set_date(date);
        if !is_unchanged {
            // Verify even a part that was just finished. Its first bytes have been on storage for
            // as long as its reducer ran.
            verify(part, file)?;
        }
        if part.bytes() >= REMEMBERED_BYTES {
            self.0.lock().insert(part.file.clone(), date);
        }
        Ok(())
    }

    /// Forgets every check, since damage has been found.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

/// A file in the output for each part. If that would be over `most` files, some are joined from
/// consecutive parts instead.
pub fn part_files(parts: Vec<Content>, date: SystemTime, most: usize) -> Vec<AssemblyOp> {
    let count = parts.len().min(most);
    let file = |at: usize| {
        let name = format!("part-{at:05}");
        match &parts[at * parts.len() / count..(at + 1) * parts.len() / count] {
            [part] => vec![AssemblyOp::Link { part: part.clone(), name, date }],
            several => copies(&name, several, 1, STRIPE_BYTES),
        }
    };
    (0..count).flat_map(file).collect()
}

/// The name that an operation gives a saved file, and the one that it has, if it is a link.
pub fn link_names(op: &AssemblyOp) -> Option<(&str, &str)> {
    if let AssemblyOp::Link { name, part, .. } = op { Some((name, &part.file)) } else { None }
}

/// The file that an operation writes in, if it is a copy.
pub fn copied_name(op: &AssemblyOp) -> Option<&str> {
    if let AssemblyOp::Copy { name, .. } = op { Some(name) } else { None }
}

/// At most one stretch of the joined file for each node.
pub fn copies(name: &str, contents: &[Content], nodes: usize, stripe: u64) -> Vec<AssemblyOp> {
    let total: u64 = contents.iter().map(Content::bytes).sum();
    let stretch = total.div_ceil(nodes as u64).next_multiple_of(stripe).max(stripe);
    let mut stretches = vec![Vec::new(); total.div_ceil(stretch).max(1) as usize];
    let mut offset = 0;
    for Content { file, extents } in contents {
        for &extent in extents {
            let mut start = 0;
            while start < extent.bytes {
                let bytes = (extent.bytes - start).min(stretch - offset % stretch);
                stretches[(offset / stretch) as usize].push((
                    file.clone(),
                    extent,
                    start..start + bytes,
                ));
                (start, offset) = (start + bytes, offset + bytes);
            }
        }
    }
    let copy = |(sources, at): (_, u64)| AssemblyOp::Copy {
        name: name.to_owned(),
        offset: at * stretch,
        sources,
    };
    stretches.into_iter().zip(0..).map(copy).collect()
}

/// Does an operation, and gives what it has put in the staging folder.
pub fn run(
    op: AssemblyOp,
    folders: &Folders,
    staging: &Folder,
    checked: &CheckedParts,
) -> Result<Content, Error> {
    match op {
        AssemblyOp::Link { part, name, date } => {
            let file = folders.out.open(&part.file)?;
            checked.check(&part, &file, date)?;
            if file.size()? != part.bytes() {
                return Err(folders.out.damaged(&part.file, Flaw::SizeIsNot(part.bytes())));
            }
            let path = staging.path().join(&name);
            match fs::hard_link(folders.out.path_of(&part.file), &path) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => {
                    Err(folders.out.damaged(&part.file, Flaw::Missing))
                }
                // No other process makes this name. If it exists, an earlier try of the same
                // request made it.
                Err(cause) if cause.kind() != ErrorKind::AlreadyExists => {
                    Err(Error::Io { action: "create", path, cause })
                }
                _ => Ok(Content { file: name, extents: part.extents }),
            }
        }
        AssemblyOp::Copy { name, offset, sources } => {
            let file = staging.write_from(name, offset)?;
            let mut writer = ContentWriter::new(&file, 1 << 20);
            for sources in batches(&sources) {
                for ((_, _, wanted), bytes) in sources.iter().zip(read(sources, folders)?) {
                    writer.push(
                        bytes
                            .get(wanted.start as usize..wanted.end as usize)
                            .ok_or(Error::Malformed)?,
                    )?;
                }
            }
            let content = writer.finish()?;
            file.sync()?;
            Ok(content)
        }
    }
}

/// Reads content again, and checks it.
pub fn verify(content: &Content, file: &Reader) -> Result<(), Error> {
    content.extents.iter().try_for_each(|&extent| file.read(extent).map(drop))
}

type Source = (String, Extent, Range<u64>);

/// Reads the sources' extents. Neighbouring sources are often in the same pack, which is then
/// opened only once.
fn read(sources: &[Source], folders: &Folders) -> Result<Vec<Vec<u8>>, Error> {
    let files: Vec<_> = sources.chunk_by(|(file, ..), (next, ..)| file == next).collect();
    let read = |sources: &&[Source]| {
        let file = folders.of(&sources[0].0).open(&sources[0].0)?;
        sources.iter().map(|(_, extent, _)| file.read(*extent)).collect::<Result<Vec<_>, _>>()
    };
    let read: Result<Vec<_>, _> = parallel::map(&files, read).into_iter().collect();
    Ok(read?.into_iter().flatten().collect())
}

/// A large cluster leaves thousands of small parts, which are read a few megabytes at a time.
fn batches(sources: &[Source]) -> impl Iterator<Item = &[Source]> {
    let mut bytes = 0;
    sources.chunk_by(move |(_, extent, _), _| {
        bytes += extent.bytes;
        let full = bytes >= BATCH_BYTES;
        bytes = if full { 0 } else { bytes };
        !full
    })
}
