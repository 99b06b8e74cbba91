//! The nodes' share in assembling the output.

#[cfg(test)]
mod tests;

use std::{io::ErrorKind, ops::Range, time::SystemTime};

use logstep_io::fs;
use logstep_protocol::message::{orders::AssemblyOp, saved::Content};
use logstep_store::run::{Error, Extent, Flaw, Folder, Reader};

use super::writer::ContentWriter;
use crate::{parallel, state::files::Folders};

/// Stretches of a joined file are whole multiples of this, the most that a file system is known to
/// lock as one. Two hosts that wrote within one chunk of MooseFS were held up for 30 s.
pub const STRIPE_BYTES: u64 = 64 << 20;

const BATCH_BYTES: u64 = 4 << 20;

/// A name in the output for each part.
pub fn links(parts: Vec<Content>, date: SystemTime) -> Vec<AssemblyOp> {
    let digits = parts.len().to_string().len().max(5);
    let link = |(at, part)| AssemblyOp::Link { part, name: format!("part-{at:0digits$}"), date };
    parts.into_iter().enumerate().map(link).collect()
}

/// The name that an operation gives a saved file, if it is a link.
pub fn linked_name(op: &AssemblyOp) -> Option<&str> {
    if let AssemblyOp::Link { name, .. } = op { Some(name) } else { None }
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
pub fn run(op: AssemblyOp, folders: &Folders, staging: &Folder) -> Result<Content, Error> {
    match op {
        AssemblyOp::Link { part, name, date } => {
            let file = folders.out.open(&part.file)?;
            file.distrust_cache();
            file.set_date(date);
            // However new it is, it lay on storage for as long as its reducer ran.
            verify(&part, &file)?;
            if file.size()? != part.bytes() {
                return Err(folders.out.damaged(&part.file, Flaw::SizeIsNot(part.bytes())));
            }
            let path = staging.path().join(&name);
            match fs::hard_link(folders.out.path_of(&part.file), &path) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => {
                    Err(folders.out.damaged(&part.file, Flaw::Missing))
                }
                // Nobody else makes this name, so it is a repeated request that found it.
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
                for ((_, _, wanted), bytes) in sources.iter().zip(read(sources, &folders.runs)?) {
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

/// The parts of a host's nodes follow each other, and their file is opened once for all of them.
fn read(sources: &[Source], folder: &Folder) -> Result<Vec<Vec<u8>>, Error> {
    let files: Vec<_> = sources.chunk_by(|(file, ..), (next, ..)| file == next).collect();
    let read = |sources: &&[Source]| {
        let file = folder.open(&sources[0].0)?;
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
