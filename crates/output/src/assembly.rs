//! The nodes' share in assembling the output.

#[cfg(test)]
mod tests;

use std::{io::ErrorKind, net::SocketAddr, ops::Range, time::SystemTime};

use logstep_api::parallel;
use logstep_io::fs;
use logstep_protocol::{
    appended::STRIPE_BYTES,
    message::orders::AssemblyOp,
    saved::files::{Body, Content, InPack},
};
use logstep_state::files::{self, Folders};
use logstep_store::{
    note::Pace,
    retry::Outlast,
    run::{Appender, Error, Extent, Flaw, Folder, MAX_UNREADABLE},
    storage::{patiently, refresh, rename},
    sum::{Sum, Summer},
};
use rustix::io::Errno;

use super::{
    begun,
    packs::PackReader,
    read_back::{Bookmarks, Progress, Reading},
    register::{Register, Signature},
    vetting::Vetting,
    writer::Writer,
};

/// Where a node does its operations.
pub struct Site<'a> {
    /// Where the parts lie.
    pub folders: &'a Folders,
    /// The folder to fill.
    pub staging: Folder,
    /// How far earlier epochs have read.
    pub bookmarks: Bookmarks,
    /// The id of the launch.
    pub launch: u64,
    /// Where the node listens for as long as it lives.
    pub address: SocketAddr,
}

/// Takes the bytes of a copy.
type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), Error>;

const BATCH_BYTES: u64 = 4 << 20;

/// The reading of the `rest` of a file, in at most one stretch for each node. A few nodes more or less
/// seldom change the stretches, so those that an earlier epoch has begun go on.
pub fn reads(name: &str, reading: SystemTime, rest: Range<u64>, nodes: usize) -> Vec<AssemblyOp> {
    let share = rest.end.saturating_sub(rest.start).div_ceil(nodes as u64);
    let stretch = share.next_power_of_two().max(STRIPE_BYTES);
    let read = |at| AssemblyOp::Read {
        name: name.to_owned(),
        reading,
        range: at..rest.end.min(at + stretch),
    };
    rest.clone().step_by(stretch as usize).map(read).collect()
}

/// The stretches of a joined file of `total` bytes. There is at most one for each of its `writers`.
pub fn divide(total: u64, writers: usize, stripe: u64) -> Vec<Range<u64>> {
    let stretch = total.div_ceil(writers as u64).next_multiple_of(stripe).max(stripe);
    (0..total.max(1)).step_by(stretch as usize).map(|at| at..total.min(at + stretch)).collect()
}

/// The operations that write these stretches of the joined file, which must ascend.
pub fn copies(
    (name, register): (&str, Option<u64>),
    parts: &[Body],
    stretches: Vec<Range<u64>>,
    is_thorough: bool,
) -> Vec<AssemblyOp> {
    let (mut parts, mut part_start) = (parts.iter().peekable(), 0);
    let copy = |stretch: Range<u64>| {
        let mut sources = Vec::new();
        while let Some(part) = parts.peek().filter(|_| part_start < stretch.end) {
            let part_end = part_start + part.bytes();
            let (from, to) = (stretch.start.max(part_start), stretch.end.min(part_end));
            sources
                .extend((from < to).then(|| ((*part).clone(), from - part_start..to - part_start)));
            if part_end > stretch.end {
                break;
            }
            (part_start, _) = (part_end, parts.next());
        }
        let (name, offset) = (name.to_owned(), stretch.start);
        AssemblyOp::Copy { name, register, offset, sources, is_thorough }
    };
    stretches.into_iter().map(copy).collect()
}

/// On how many threads a node that has `threads` does these operations. Linking a small file takes ten
/// round trips, and hardly any memory or CPU, so many such get more.
pub fn threads_for<'a>(
    ops: impl ExactSizeIterator<Item = &'a AssemblyOp>,
    threads: usize,
) -> usize {
    let all = ops.len();
    let is_small =
        |it: &&AssemblyOp| matches!(it, AssemblyOp::Link { part, .. } if part.sum.bytes < 64 << 10);
    let small = ops.filter(is_small).count();
    if all - small > threads { threads } else { threads.max((small / 32).min(8)) }
}

/// Does an operation, and gives what it has put in the staging folder, or found there. It fails
/// with an error for each damaged part.
pub fn run(op: AssemblyOp, site: &Site, progress: Progress) -> Result<Content, Vec<Error>> {
    carry_out(op.clone(), site, progress).map_err(|error| match (op, error) {
        (AssemblyOp::Copy { sources, .. }, first @ Error::Damaged { .. }) => {
            read_on(first, &sources, site, progress)
        }
        (_, error) => vec![error],
    })
}

/// Finds the other damaged files among the sources of a copy. So one repair covers all, and an outage
/// shows by how many it hides.
fn read_on(
    first: Error,
    sources: &[(Body, Range<u64>)],
    site: &Site,
    progress: Progress,
) -> Vec<Error> {
    let mut errors = vec![first];
    for in_one_file in sources.chunk_by(|(a, _), (b, _)| a.file() == b.file()) {
        let file = site.folders.path_of(in_one_file[0].0.file());
        if errors.iter().any(|it| matches!(it, Error::Damaged { path, .. } if *path == file)) {
            continue;
        }
        errors.extend(copy(in_one_file, true, site, &mut |_| progress(), progress).err());
        let may_pass = |it: &&Error| matches!(it, Error::Damaged { flaw, .. } if flaw.may_pass());
        let is_outage = errors.iter().filter(may_pass).count() > MAX_UNREADABLE;
        if is_outage || !matches!(errors.last(), Some(Error::Damaged { .. })) {
            break;
        }
    }
    errors
}

fn carry_out(op: AssemblyOp, site: &Site, progress: Progress) -> Result<Content, Error> {
    let Site { folders, staging, bookmarks, launch, address } = site;
    progress()?;
    match op {
        AssemblyOp::Link { part, name, date } => {
            let (folder, sum) = (&folders.out, part.sum);
            let reading =
                Reading { folder, file: &part.file, name: &name, sum, date, launch: *launch };
            match bookmarks.read_back(&reading, progress) {
                Err(Error::Damaged { flaw: Flaw::Missing, .. })
                    if recover(&part.file, &name, site)? =>
                {
                    bookmarks.read_back(&reading, progress)
                }
                read => read,
            }?;
            match link(&part.file, &name, site) {
                Err(Error::Io { cause, .. }) if is_given_away(&cause) => {
                    put_in_a_copy(&part, &reading, site, progress)
                }
                linked => linked,
            }?;
            Ok(Content { file: name, ..part })
        }
        AssemblyOp::Vet { part, range } => {
            Vetting { part: &part, folders, notes: bookmarks }.vet(range, progress).or_else(
                |error| {
                    // The copy meets any damage again, and has it reported with that of other files.
                    if matches!(error, Error::Damaged { .. }) { Ok(Vec::new()) } else { Err(error) }
                },
            )?;
            Ok(part)
        }
        AssemblyOp::Copy { name, register, offset, sources, is_thorough } => {
            let register = register.map(|it| Register::new(it, staging.path()));
            let bytes = sources.iter().map(|(_, it)| it.end - it.start).sum();
            let is_resumable = bookmarks.are_kept_for(Sum { bytes: offset + bytes, crc: 0 });
            let leave_receipt = |sum| {
                if let Some(register) = register.as_ref().filter(|_| is_resumable) {
                    begun::leave_receipt((staging, register), offset, sum, bookmarks);
                }
            };
            let write = |file: Appender| {
                let (mut writer, mut pace) =
                    (Writer::<_, Summer>::new(&file, 1 << 20), Pace::start());
                let mut out = |bytes: &[u8]| {
                    writer.push(bytes)?;
                    let written = writer.checksums().sum();
                    if written.bytes > 0 && pace.is_due() {
                        file.sync().map(|()| leave_receipt(written))?;
                    }
                    Ok(())
                };
                let sum = match copy(&sources, is_thorough, site, &mut out, progress) {
                    // The leader takes this for a wrong sum, and has all such files tried again together.
                    Err(Error::Damaged { .. }) if !is_thorough => Sum { bytes, crc: 0 },
                    // What is buffered is dropped, so that the next writer starts on a page of its own.
                    Err(Error::Cancelled) if is_resumable => writer.checksums().sum(),
                    copied => copied.and_then(|()| writer.finish())?.sum(),
                };
                file.sync().map(|()| sum)
            };
            // In this order, no writer of an earlier try gets the file of a later one.
            let file = staging.write_from(name.clone(), offset)?;
            let signature = register.as_ref().map(|it| it.sign_in(*address)).transpose()?;
            let written = write(file).inspect(|&sum| leave_receipt(sum));
            let signed_out = signature.map_or(Ok(()), Signature::sign_out);
            let sum = written.and_then(|sum| signed_out.map(|()| sum))?;
            (sum.bytes == bytes)
                .then_some(Content { file: name, offset, sum })
                .ok_or(Error::Cancelled)
        }
        AssemblyOp::Read { name, reading, range } => {
            let read = staging.open(&name).and_then(|file| {
                file.distrust_cache();
                bookmarks.read_stretch(
                    &format!("{name}, {reading:?}"),
                    (&staging.path_of(&name), &file),
                    range.clone(),
                    progress,
                )
            });
            // The last check reads a file that the nodes could not, and judges any error.
            Ok(Content { file: name, offset: range.start, sum: read.unwrap_or_default() })
        }
    }
}

/// Whether a link is refused as one to another account's file is. The user may `chown` what has been delivered.
pub fn is_given_away(error: &std::io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::PERM)
}

/// Copies a part beside the staging folder, and then moves it in. A later epoch takes any file in the folder for whole.
fn put_in_a_copy(
    part: &Content,
    reading: &Reading,
    site: &Site,
    progress: Progress,
) -> Result<(), Error> {
    let (beside, name) = (site.folders.out.child(""), reading.name);
    let path = files::joined_path(site.staging.path(), fastrand::u128(..), part.sum.crc);
    let file = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let sources = vec![(Body::File(part.clone()), 0..part.sum.bytes)];
    let copy = AssemblyOp::Copy {
        name: file.clone(),
        register: None,
        offset: 0,
        sources,
        is_thorough: true,
    };
    carry_out(
        copy,
        &Site { staging: beside.clone(), bookmarks: site.bookmarks.clone(), ..*site },
        progress,
    )?;
    // The part's own would pass for the copy's.
    site.bookmarks.remove(name, part.sum);
    site.bookmarks.read_back(&Reading { folder: &beside, file: &file, ..*reading }, progress)?;
    let place = site.staging.path().join(name);
    let moved = rename(&path, &place).and_then(|()| site.staging.anchor().open(&place));
    moved.map(drop).map_err(|cause| Error::Io { action: "create", path: place, cause })
}

/// Gives a part a name in the staging folder. The leader will delete its saved name, so the new one
/// must be on the shared storage. But a link goes by paths, and a wrong mount may take it.
fn link(saved: &str, name: &str, Site { folders, staging, .. }: &Site) -> Result<(), Error> {
    let path = staging.path().join(name);
    let link = || match fs::hard_link(folders.out.path_of(saved), &path) {
        // No other process makes this name. If it exists, an earlier try made it.
        Err(cause) if cause.kind() != ErrorKind::AlreadyExists => Err(cause),
        _ => staging.anchor().open(&path).map(drop),
    };
    // If the new name is not there, the mount that took it has gone again. Or else this client has deleted
    // another name of the part, and believes that none is left until it asks the server.
    let may_pass = |cause: &std::io::Error| {
        cause.kind() == ErrorKind::NotFound
            && fs::fresh_metadata(folders.out.path_of(saved)).is_ok()
    };
    let linked = Outlast::Moment.errors(may_pass, link);
    linked.or_else(|cause| {
        folders.out.open(saved)?;
        Err(Error::Io { action: "create", path: path.clone(), cause })
    })
}

/// Gives a part its saved name again, if a withdrawn folder has it as `name`. Publishing deletes the
/// saved names, and one damaged file must not cost the work behind all the others.
fn recover(saved: &str, name: &str, Site { folders, .. }: &Site) -> Result<bool, Error> {
    let path = folders.out.path_of(saved);
    let failed = |cause| Error::Io { action: "create", path: path.clone(), cause };
    // A cached listing may be older than the withdrawal.
    refresh(folders.out.path());
    let withdrawn = files::list(folders.out.path(), |it| it.ends_with(files::WITHDRAWN));
    let mut withdrawn = withdrawn.map_err(failed)?;
    withdrawn.sort_by_cached_key(|folder| fs::metadata(folder).map(|it| it.modified).ok());
    // Some clients keep their listing even so.
    let note = files::last_withdrawn(folders.runs.anchor().home());
    let last = fs::if_present(patiently(|| fs::read_to_string(&note))).map_err(failed)?;
    withdrawn.extend(
        last.and_then(|it| Some(folders.out.path().join(std::path::Path::new(&it).file_name()?))),
    );
    for folder in withdrawn.iter().rev() {
        match patiently(|| fs::hard_link(folder.join(name), &path)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {}
            Err(cause) if cause.kind() != ErrorKind::AlreadyExists => return Err(failed(cause)),
            _ => return Ok(true),
        }
    }
    Ok(false)
}

fn copy(
    sources: &[(Body, Range<u64>)],
    is_thorough: bool,
    Site { folders, bookmarks, .. }: &Site,
    out: Sink,
    progress: Progress,
) -> Result<(), Error> {
    let mut packed = Vec::new();
    for (body, wanted) in sources {
        match body {
            Body::Packed { table, .. } => packed.push((table.clone(), wanted.clone())),
            Body::Stretch { table, range } => {
                packed.push((table.clone(), range.start + wanted.start..range.start + wanted.end));
            }
            Body::File(part) => {
                copy_packed(&std::mem::take(&mut packed), folders, out, progress)?;
                let vetting = Vetting { part, folders, notes: bookmarks };
                vetting.copy(wanted, is_thorough, &mut *out, progress)?;
            }
        }
    }
    copy_packed(&packed, folders, out, progress)
}

/// A large cluster leaves thousands of small parts, so several packs are read at once. Neighbouring
/// parts are often in the same pack, which one thread then reads.
fn copy_packed(
    parts: &[(InPack, Range<u64>)],
    folders: &Folders,
    out: Sink,
    progress: Progress,
) -> Result<(), Error> {
    let by_pack: Vec<_> = parts.chunk_by(|(a, _), (b, _)| a.pack == b.pack).collect();
    let located = parallel::map(&by_pack, |parts| {
        let (mut packs, mut slices) = (PackReader::new(folders), Vec::new());
        for (table, wanted) in *parts {
            let slice = |(extent, wanted)| Slice { pack: &table.pack, extent, wanted };
            slices.extend(packs.locate(table, wanted)?.into_iter().map(slice));
        }
        Ok(slices)
    });
    let slices = located.into_iter().collect::<Result<Vec<_>, Error>>()?;
    let slices: Vec<_> = slices.into_iter().flatten().collect();
    for batch in batches(&slices) {
        progress()?;
        let by_pack: Vec<_> = batch.chunk_by(|a, b| a.pack == b.pack).collect();
        let read = parallel::map(&by_pack, |slices| {
            let mut packs = PackReader::new(folders);
            slices.iter().map(|it| packs.read(it.pack, it.extent)).collect::<Vec<_>>()
        });
        for (slice, bytes) in batch.iter().zip(read.into_iter().flatten()) {
            out(&bytes?[slice.wanted.clone()])?;
        }
    }
    Ok(())
}

/// Some bytes of one extent.
struct Slice<'a> {
    pack: &'a str,
    extent: Extent,
    wanted: Range<usize>,
}

/// Runs of slices that are a few megabytes to read.
fn batches<'s, 'a>(slices: &'s [Slice<'a>]) -> impl Iterator<Item = &'s [Slice<'a>]> {
    let mut bytes = 0u64;
    slices.chunk_by(move |slice, _| {
        bytes = bytes.saturating_add(slice.extent.bytes);
        let full = bytes >= BATCH_BYTES;
        bytes = if full { 0 } else { bytes };
        !full
    })
}
