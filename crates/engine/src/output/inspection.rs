//! The final check of an output, between its seal and its rename.
//!
//! Reading every byte takes time, and a file may change while the others are read. So the check
//! ends with a quick pass over sizes and modification times (*dates*). Each file's date is set in
//! the past before it is read, so any later write changes it, however coarse the file system's
//! clock is. A file server may be slow to show a new date, so on one a small output is read
//! whatever its dates say.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use logstep_api::parallel;
use logstep_io::{fs, thread};
use logstep_protocol::{message::orders::SealedFile, saved::files::Content};
use logstep_store::{
    run::{Error, Flaw, Folder},
    storage::is_local,
};

use super::assembly;

/// A file that has changed at each of this many passes counts as damaged.
const LOOKS: usize = 4;

/// How long a file server may take to show a new date. MooseFS was seen to take 0.65 s, and its
/// clients cache a date for a second.
const DATE_LAG: Duration = Duration::from_secs(2);

/// Reading no more files and bytes than these is about as quick as waiting for their dates.
const FEW: (usize, u64) = (1000, 128 << 20);

/// The dates that the files of one staging folder are given.
#[derive(Clone, Copy)]
pub struct Dates {
    /// For parts that a node has checked.
    pub checked: SystemTime,
    /// For the other files. It is the later of the two, since tools distrust an index that is older
    /// than its data.
    pub unchecked: SystemTime,
}

impl Dates {
    /// Whole seconds before a new folder was made, by the clock of its own file system.
    pub fn before(folder: &Path) -> std::io::Result<Self> {
        let made = fs::metadata(folder)?.modified.duration_since(UNIX_EPOCH).unwrap_or_default();
        let back =
            |seconds| UNIX_EPOCH + Duration::from_secs(made.as_secs().saturating_sub(seconds));
        Ok(Self { checked: back(2), unchecked: back(1) })
    }
}

/// Returns `checked` if files with that date may be trusted without being read again. On a file
/// server it first waits for [`DATE_LAG`].
pub fn trusted(
    checked: Option<SystemTime>,
    contents: &[Content],
    folder: &Path,
) -> Option<SystemTime> {
    let is_small =
        contents.len() <= FEW.0 && contents.iter().map(Content::bytes).sum::<u64>() <= FEW.1;
    match checked {
        _ if is_local(folder) => checked,
        _ if is_small => None,
        _ => checked.inspect(|_| thread::sleep(DATE_LAG)),
    }
}

/// Gives each content the size of its whole file, and no first name.
pub fn sealed_files(contents: &[Content]) -> Vec<SealedFile> {
    let mut sizes: HashMap<&str, u64> = HashMap::new();
    for Content { file, extents } in contents {
        let size = sizes.entry(file).or_default();
        *size = extents.last().map_or(0, |last| last.end()).max(*size);
    }
    let sealed = |content: &Content| SealedFile {
        size: sizes[&*content.file],
        content: content.clone(),
        first_name: None,
    };
    contents.iter().map(sealed).collect()
}

/// Makes sure that a folder holds `files`. One that bears the date `checked` need not be read.
pub fn inspect(
    files: &[SealedFile],
    folder: &Folder,
    checked: Option<SystemTime>,
) -> Result<(), Error> {
    let sizes: BTreeSet<_> = files.iter().map(|it| (it.content.file.as_str(), it.size)).collect();
    let sizes = Vec::from_iter(sizes);
    let look = |&(name, size): &(&str, u64)| match folder.open(name)?.size_and_date()? {
        (found, date) if found == size => Ok((name.to_owned(), date)),
        _ => Err(folder.damaged(name, Flaw::SizeIsNot(size))),
    };

    let mut sound: HashMap<String, SystemTime> = HashMap::new();
    let mut unread = Vec::new();
    for _ in 0..LOOKS {
        let dates: HashMap<_, _> =
            parallel::map(&sizes, look).into_iter().collect::<Result<_, _>>()?;
        let is_unread = |Content { file, .. }: &&Content| {
            sound.get(file).copied().or(checked) != dates.get(file).copied()
        };
        unread = files.iter().map(|file| &file.content).filter(is_unread).collect();
        if unread.is_empty() {
            break;
        }
        let verify = |content: &&Content| {
            let file = folder.open(&content.file)?;
            file.distrust_cache();
            assembly::verify(content, &file)
        };
        parallel::map(&unread, verify).into_iter().collect::<Result<(), _>>()?;
        sound = dates;
    }
    unread.first().map_or(Ok(()), |content| Err(folder.damaged(&content.file, Flaw::Changing)))
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, atomic::Ordering::Relaxed};

    use logstep_store::run::{Extent, Traffic};

    use super::*;

    #[test]
    fn a_checked_file_is_read_again_only_if_it_has_been_written_to() {
        let (dir, traffic) = (tempfile::tempdir().unwrap(), Arc::new(Traffic::default()));
        let (folder, path) = (Folder::new(dir.path(), traffic.clone()), dir.path().join("part"));
        let checked = Dates::before(dir.path()).unwrap().checked;
        let contents = [Content { file: "part".into(), extents: vec![Extent::of(b"sound", 0)] }];
        let inspect = || {
            (inspect(&sealed_files(&contents), &folder, Some(checked)), traffic.read.load(Relaxed))
        };

        fs::write(&path, "sound").unwrap();
        folder.open("part").unwrap().set_date(checked);
        assert!(matches!(inspect(), (Ok(()), 0)));
        fs::write(&path, "sound").unwrap();
        assert!(matches!(inspect(), (Ok(()), 5)));
        fs::write(&path, "s0und").unwrap();
        assert!(matches!(inspect(), (Err(Error::Damaged { .. }), 10)));
    }
}
