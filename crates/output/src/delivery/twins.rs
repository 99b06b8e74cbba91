//! Keeping one copy of files that have been made again since they were delivered, as after an edit of the plan.
//!
//! Just before the output is assembled, each delivered file is read back, and takes the place of its saved twin.
//! Whatever stands in the way of that costs only space.

use std::{collections::BTreeMap, path::Path};

use logstep_api::Delivery;
use logstep_io::fs;
use logstep_protocol::{
    file_names::is_part,
    message::orders::Twins,
    saved::files::{AppendedFile, Content},
};
use logstep_state::slots::Slots;

use super::Depot;
use crate::read_back::{Progress, Reading};

/// The `files` of each group and subfolder, unless one of them is to be joined.
pub fn among(files: &[AppendedFile], slots: &Slots) -> Vec<Twins> {
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for AppendedFile { group, name, content, .. } in files {
        sets.entry((*group as usize, Path::new(name).parent()))
            .or_default()
            .push((name.clone(), content.clone()));
    }
    sets.retain(|_, files| files.iter().all(|(_, it)| is_part(&it.file)));
    let twins = |((slot, _), files): ((usize, _), _)| {
        Some(Twins { group: slots.0.get(slot)?.group.clone()?.0, files })
    };
    sets.into_iter().filter_map(twins).collect()
}

/// Replaces all of some saved files or none, so that no index comes to be older than its data.
pub fn share(
    Twins { group, files }: &Twins,
    delivery: &dyn Delivery,
    depot: &Depot,
    launch: u64,
    progress: Progress,
) {
    let (folder, mut links) = (&depot.folder, Vec::new());
    let link_and_read = |(name, Content { file, sum, .. }): &(String, Content)| {
        let (twin, saved) =
            (delivery.destination().join(group).join(delivery.rename(name)), folder.path_of(file));
        let found = fs::symlink_metadata(&twin).ok().filter(|it| it.is_file())?;
        if found.identity.0 == fs::metadata(&saved).ok()?.identity.0 {
            return Some(());
        }
        fs::have_same_access(&twin, &saved).ok().filter(|&is_same| is_same)?;
        let file = &format!("{file}.{:016x}.linked.part", fastrand::u64(..));
        links.push((folder.path_of(file), saved));
        // The user may have just copied the folder into place.
        fs::hard_link(&twin, folder.path_of(file))
            .and_then(|()| fs::File::open(&twin)?.sync_all())
            .ok()?;
        let reading = Reading { folder, file, name, sum: *sum, date: found.modified, launch };
        // The saved file may have left one, and have the same date.
        depot.bookmarks.remove(name, *sum);
        depot.bookmarks.read_back(&reading, progress).ok()
    };
    let are_sound = files.iter().try_for_each(link_and_read).is_some();
    for (link, saved) in links {
        if !are_sound || fs::rename(&link, saved).is_err() {
            let _ = fs::remove_file(link);
        }
    }
}
