//! Files that an output takes from an earlier one by a hard link, where that is as good as a copy.
//!
//! Such a file is still the earlier output's too. So nothing writes it, dates it or changes its mode.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use logstep_api::Context;
use logstep_io::{fs, sync::Mutex};
use logstep_store::{
    run::{Error, Folder},
    sum::Sum,
};

use super::checksums::{LIST, List};

/// An earlier output's list of checksums, and when that was written. All its files are older.
type DatedList = Arc<(List, SystemTime)>;

/// Links files of earlier outputs, and reads the list of each output once.
pub struct Linker {
    /// Where the job's own is to lie.
    output: PathBuf,
    lists: Mutex<BTreeMap<PathBuf, DatedList>>,
}

/// A file that has been linked.
pub struct Linked {
    pub sum: Sum,
    /// Its date before it was checked.
    pub date: SystemTime,
}

impl Linker {
    pub fn new(output: &Path) -> Self {
        Self { output: output.to_owned(), lists: Mutex::default() }
    }

    /// Puts the file `name` of an `earlier` output in the place of the empty `file` that has just been
    /// made in `folder`. Whatever stands in the way, it gives nothing and leaves the caller to delete
    /// `file`. The copy that the job then makes will say what is wrong, if anything is.
    pub fn link(
        &self,
        (earlier, name): (&Path, &str),
        (folder, file): (&Folder, &str),
        cx: &Context,
    ) -> Option<Linked> {
        let (list, listed) = &*self.list_of(earlier)?;
        let name = if list.0.contains_key(name) { name } else { name.rsplit('/').next()? };
        let (original, path) = (fs::resolve(earlier.join(name)).ok()?, folder.path_of(file));
        fs::have_same_access(&original, &path).ok().filter(|&is_same| is_same)?;
        // It will be closed like any file that it replaces, and the original must not be.
        if let Some(old) = fs::unless_absent(fs::access(self.output.join(name))).ok()?.flatten() {
            fs::access(&path).ok()?.filter(|own| own.narrowed_to(&old).grants_as(own))?;
        }
        fs::remove_file(&path).and_then(|()| fs::hard_link(&original, &path)).ok()?;
        // The user may have just copied the earlier output into place.
        fs::File::open(&path).and_then(|it| it.sync_all()).ok()?;

        let (&sum, file) = (list.0.get(name)?, folder.open(file).ok()?);
        let (_, date) = file.size_and_date().ok().filter(|&(bytes, _)| bytes == sum.bytes)?;
        if !(cx.trust().dates && date <= *listed) {
            let progress = |_: &[u8]| {
                cx.note_progress();
                if cx.is_cancelled() { Err(Error::Cancelled) } else { Ok(()) }
            };
            file.distrust_cache();
            file.verify(0, sum, progress).ok()?;
        }
        Some(Linked { sum, date })
    }

    fn list_of(&self, output: &Path) -> Option<DatedList> {
        let mut lists = self.lists.lock();
        if !lists.contains_key(output) {
            let (list, _) = List::read(&Folder::new(output, Arc::default())).ok()?;
            let date = fs::metadata(output.join(LIST)).ok()?.modified;
            lists.insert(output.to_owned(), Arc::new((list, date)));
        }
        lists.get(output).cloned()
    }
}
