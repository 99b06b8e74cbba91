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
    /// See [`Delivery::former_names`](logstep_api::Delivery::former_names). They are in order.
    former_names: Vec<[String; 2]>,
    lists: Mutex<BTreeMap<PathBuf, DatedList>>,
}

/// A file that has been linked.
pub struct Linked {
    pub sum: Sum,
    /// Its date before it was checked.
    pub date: SystemTime,
}

/// When the bytes of a linked file are checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Check {
    Now,
    /// The last stage reads them, as pairs.
    Later,
}

impl Linker {
    pub fn new(output: &Path, former_names: &[[String; 2]]) -> Self {
        let mut former_names = former_names.to_vec();
        former_names.sort();
        Self { output: output.to_owned(), former_names, lists: Mutex::default() }
    }

    /// The files of the old output that the one of this `name` may replace. It may be named after a group.
    fn predecessors(&self, name: &str) -> Vec<PathBuf> {
        let (path, file) = (self.output.join(name), name.rsplit('/').next().unwrap_or(name));
        let mut paths = vec![path.clone()];
        for (group, suffix) in file.match_indices('.').map(|(at, _)| file.split_at(at)) {
            let first = self.former_names.partition_point(|[it, _]| it.as_str() < group);
            let own = self.former_names[first..].iter().take_while(|[it, _]| it == group);
            paths.extend(own.map(|[_, former]| path.with_file_name(format!("{former}{suffix}"))));
        }
        paths
    }

    /// Puts the file `name` of an `earlier` output in the place of the empty `file` that has just been
    /// made in `folder`. Whatever stands in the way, it gives nothing and leaves the caller to delete
    /// `file`. The copy that the job then makes will say what is wrong, if anything is.
    pub fn link(
        &self,
        (earlier, name): (&Path, &str),
        (folder, file): (&Folder, &str),
        check: Check,
        cx: &Context,
    ) -> Option<Linked> {
        let (list, listed) = &*self.list_of(earlier)?;
        let predecessors = self.predecessors(name);
        let name = if list.0.contains_key(name) { name } else { name.rsplit('/').next()? };
        let (original, path) = (fs::resolve(earlier.join(name)).ok()?, folder.path_of(file));
        fs::have_same_access(&original, &path).ok().filter(|&is_same| is_same)?;
        // It will be closed like any file that it replaces, and the original must not be.
        for old in predecessors {
            let Some(old) = fs::unless_absent(fs::access(old)).ok()?.flatten() else { continue };
            fs::access(&path).ok()?.filter(|own| own.narrowed_to(&old).grants_as(own))?;
        }
        fs::remove_file(&path).and_then(|()| fs::hard_link(&original, &path)).ok()?;
        // The user may have just copied the earlier output into place.
        fs::File::open(&path).and_then(|it| it.sync_all()).ok()?;

        let (&sum, file) = (list.0.get(name)?, folder.open(file).ok()?);
        let (_, date) = file.size_and_date().ok().filter(|&(bytes, _)| bytes == sum.bytes)?;
        // One that has been written since its list is likely to be damaged, which is cheaper to find now.
        if date > *listed || check == Check::Now && !cx.trust().dates {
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
