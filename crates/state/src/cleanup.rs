//! Deleting files that no record will name again. A failure here costs only space.
//!
//! All of it happens in folders that only the job's owner can write in, and that were empty when the
//! job took them. It goes by `Pinned` paths, and descends through no symbolic link.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{parallel, remove_abandoned_folders};
use logstep_collective::view::{Epoch, NodeId, View};
use logstep_io::fs;
use logstep_protocol::{
    file_names::{WriteId, writer_and_serial, writer_of},
    message::record::{Record, Sealed},
    saved::{
        ledger::Ledger,
        manifest::{Manifest, ManifestId},
    },
};
use logstep_store::{
    run::{Error, Folder, MARKER},
    spare,
};

use super::{
    commit_log::CommitLog,
    files::{
        ATTEMPTS, CURSORS, Folders, REGISTER, REPORTS, SCRATCH, SWEPT, WITHDRAWN, delete_all,
        delete_output_files, epoch_of, is_host, is_second_name, leftovers, turn_of_staging,
    },
    manifests::{SavedOutput, appended_in, loose_files, saved_output},
    ownership::DRAFT,
    pinned::Pinned,
};
use crate::groups;

/// A sweep deletes nodes' own files only if the ledger names at most this many, since it must hold
/// all their names in memory. Otherwise the files of dead nodes stay until the job is complete.
const MOST_LOOSE_FILES: u64 = 100_000;

/// How often the last clean-up goes through a folder that does not stay empty.
const PASSES: usize = 3;

/// Deletes the files of manifests that a durable record has released.
pub fn release(manifests: &[Manifest], folders: &Folders, commit_log: &CommitLog) {
    let Some(Pinned { folders, .. }) = &Pinned::new(folders, commit_log) else { return };
    for manifest in manifests {
        let mut files = loose_files(manifest, folders).unwrap_or_default();
        files.push(manifest.file());
        delete_all(&Vec::from_iter(files.iter().map(|file| folders.path_of(file))));
        let packs = folders.packs_of(manifest.id);
        delete_all(&leftovers(&packs, |_| true));
        let _ = fs::remove_dir(packs);
    }
}

/// Deletes a manifest that no record names, and its folders if the final clean-up has had to leave them.
pub fn remove_manifest(name: &str, folders: &Folders, commit_log: &CommitLog) {
    let Some(pinned) = Pinned::new(folders, commit_log) else { return };
    for path in [pinned.folders.spare_of(name), pinned.folders.path_of(name)] {
        let _ = fs::remove_file(&path);
        let _ = path.parent().map(fs::remove_dir);
    }
    let _ = pinned.remove_root(pinned.folders.manifests.path());
}

/// Deletes what earlier epochs left behind: whatever none of the `ledgers` names, and no member of
/// `view` can still be holding. The last ledger is the one in force. The `launch`'s latest staging folder stays.
pub fn sweep(
    view: &View,
    launch: u64,
    ledgers: &[Ledger],
    folders: &Folders,
    commit_log: &CommitLog,
) {
    let Some(pinned @ Pinned { folders, .. }) = &Pinned::new(folders, commit_log) else { return };
    let is_old = |name: &str| epoch_of(name).is_some_and(|epoch| epoch < view.epoch);
    // While any part is saved, only the assembly can tell which joined files are of use.
    let keeps_joined =
        ledgers.last().is_some_and(|it| !it.parts().is_empty() || it.appended().next().is_some());
    let members: HashSet<_> = view.node_ids().map(|id| id.to_string()).collect();
    let is_of_lost_node = |name: &str| {
        name.split_once('-').is_some_and(|(epoch, node)| is_old(epoch) && !members.contains(node))
    };
    let attempts = leftovers(&pinned.scratch.join(ATTEMPTS), is_of_lost_node);
    parallel::map(&attempts, |folder| remove_abandoned_folders(folder));
    let (mut phases, mut hosts, mut stagings) = (Vec::new(), Vec::new(), Vec::new());
    for root in folders.roots() {
        let mut loose = leftovers(root, |name| {
            is_old(name)
                && name.contains('.')
                && !name.ends_with(WITHDRAWN)
                && !(keeps_joined && (is_second_name(name) || name.ends_with(REGISTER)))
        });
        for epoch in leftovers(root, |name| is_old(name) && !name.contains('.')) {
            hosts.extend(leftovers(&epoch, is_host));
            phases.extend(leftovers(&epoch, |name| !is_host(name)));
        }
        if !pinned.owns_entries_of(root) {
            return;
        }
        stagings.extend(loose.extract_if(.., |it| turn_of_staging(it, launch).is_some()));
        delete_all(&loose);
    }
    stagings.sort_by_key(|it| turn_of_staging(it, launch));
    stagings.pop();
    remove_stagings(&stagings);
    let paths_of = |it: &Manifest| [folders.packs_of(it.id), folders.path_of(&it.file())];
    let listings = ledgers.iter().flat_map(Ledger::listings);
    let listings = listings.map(|listing| folders.path_of(&listing.batch.file()));
    let listings = listings.flat_map(|path| [spare::path_of(&path), path]);
    let manifests =
        Vec::from_iter(ledgers.iter().flat_map(|it| it.all_manifests().chain(it.outdated())));
    let live: BTreeSet<_> = manifests.iter().copied().flat_map(paths_of).chain(listings).collect();
    phases.retain(|path| !live.contains(path));
    delete_all(&phases);

    let Some(saved) = (!hosts.is_empty()).then(|| all_loose_files(manifests, folders)).flatten()
    else {
        return;
    };
    let is_litter = |name: &str| {
        let outlives_epochs = name.ends_with(".spill") || name.ends_with(".large");
        let is_held = outlives_epochs && writer_of(name).is_some_and(|it| members.contains(it));
        !is_held && !saved.contains(name)
    };
    parallel::map(&hosts, |folder| {
        leftovers(folder, is_litter).into_iter().for_each(|file| _ = fs::remove_file(file));
    });
}

/// Deletes the folders of the attempts that were under way on some `lost` nodes. No record names those.
pub fn sweep_attempts(lost: &[NodeId], folders: &Folders, commit_log: &CommitLog) {
    let Some(pinned) = Pinned::new(folders, commit_log) else { return };
    let lost = HashSet::<_>::from_iter(lost.iter().map(NodeId::to_string));
    let is_of_lost_node = |name: &str| writer_of(name).is_some_and(|it| lost.contains(it));
    let attempts = leftovers(&pinned.scratch.join(ATTEMPTS), is_of_lost_node);
    parallel::map(&attempts, |folder| remove_abandoned_folders(folder));
}

/// Deletes what an `epoch` that goes on has no use for: the packs of `saves` that were given up, some `files`, and those that `lost`
/// nodes have begun after the last that a record names. Each node comes with the serial number of that, if there is any.
pub fn sweep_within(
    epoch: Epoch,
    lost: &[(NodeId, Option<u64>)],
    (saves, files): (&[WriteId], &[String]),
    folders: &Folders,
    commit_log: &CommitLog,
) {
    let Some(pinned @ Pinned { folders, .. }) = &Pinned::new(folders, commit_log) else { return };
    let hosts = BTreeSet::from_iter(lost.iter().map(|(node, _)| node.host.to_string()));
    let lost: HashMap<_, _> = lost.iter().map(|&(node, last)| (node.to_string(), last)).collect();
    let is_unnamed = |name: &str| {
        writer_and_serial(name)
            .is_some_and(|(node, serial)| lost.get(node).is_some_and(|&last| Some(serial) > last))
    };
    let mut litter = Vec::from_iter(
        saves.iter().map(|&write_id| folders.packs_of(ManifestId { epoch, write_id })),
    );
    litter.extend(files.iter().map(|file| folders.path_of(file)));
    for root in [&folders.runs, &folders.out].map(Folder::path) {
        let own = leftovers(root, |name| epoch_of(name) == Some(epoch) && !name.contains('.'));
        let writers =
            Vec::from_iter(own.iter().flat_map(|it| hosts.iter().map(|host| it.join(host))));
        litter.extend(parallel::map(&writers, |it| leftovers(it, is_unnamed)).concat());
        if !pinned.owns_entries_of(root) {
            return;
        }
    }
    delete_all(&litter);
}

/// Deletes staging folders of this launch. Each is renamed first, since a later leader may be taking it over.
pub fn remove_stagings(folders: &[PathBuf]) {
    for folder in folders {
        let swept = folder.with_extension(SWEPT);
        if fs::rename(folder, &swept).is_ok() {
            delete_all(&[swept]);
        }
    }
}

/// The epoch that made a seal. The files of any later one are those of a launch with `--overwrite`.
pub fn epoch_of_seal(sealed: &Sealed) -> Epoch {
    sealed.staging.file_name().and_then(|name| epoch_of(name.to_str()?)).unwrap_or_default()
}

/// The folders of all phases and hosts below `root`, up to the epoch `last`.
pub fn writers_folders(root: &Path, last: Epoch) -> Vec<PathBuf> {
    let epochs = leftovers(root, |name| is_made_by(name, last) && !name.contains('.'));
    epochs.iter().flat_map(|epoch| leftovers(epoch, |_| true)).collect()
}

/// Every other name in the folder `out` that a file of the output may have: the one that it was
/// written or kept under, and any in a withdrawn folder.
///
/// The folders take turns, since a client deletes only one file of a folder at a time.
pub fn parts_in(out: &Path, last: Epoch) -> Vec<PathBuf> {
    let hosts = writers_folders(out, last);
    let mut names = parallel::map(&hosts, |host| leftovers(host, |name| name.ends_with(".part")));
    names.push(leftovers(out, |name| is_second_name(name) && is_made_by(name, last)));
    let withdrawn = leftovers(out, |name| name.ends_with(WITHDRAWN));
    names.extend(withdrawn.iter().map(|folder| leftovers(folder, |_| true)));
    let mut names =
        Vec::from_iter(names.into_iter().flat_map(|folder| folder.into_iter().enumerate()));
    names.sort_by_key(|&(turn, _)| turn);
    names.into_iter().map(|(_, name)| name).collect()
}

/// The files of the unfinished work that a seal has superseded, apart from those that have gone into its output.
/// An `undo` finds the latter in the withdrawn folder.
pub fn files_for_undo(
    sealed: &Sealed,
    folders: &Folders,
    commit_log: &CommitLog,
) -> Result<HashSet<PathBuf>> {
    let files_after = |records| {
        let Some(ledger) = commit_log.ledger(records)? else { return Ok(HashSet::new()) };
        let SavedOutput { parts, mut appended } = match saved_output(&ledger, folders) {
            Err(Error::Damaged { .. }) => return Ok(HashSet::new()),
            saved => saved?,
        };
        for manifest in ledger.outdated() {
            match appended_in(manifest, &manifest.units, folders) {
                Err(Error::Damaged { .. }) => {}
                files => appended.extend(files?),
            }
        }
        let appended = appended.iter().map(|it| &it.content.file);
        let files = parts.iter().flat_map(|it| it.files()).chain(appended);
        anyhow::Ok(files.map(|it| folders.path_of(it)).collect())
    };
    let mut paths = HashSet::new();
    for &records in &sealed.superseded {
        if !matches!(commit_log.backwards(records).next().transpose()?, Some(Record::Sealed(_))) {
            paths.extend(files_after(records)?);
        }
    }
    Ok(if paths.is_empty() { paths } else { &paths - &files_after(commit_log.count()?)? })
}

/// Deletes one of the [`writers_folders`] of the runs, once the output is in place.
pub fn remove_writers_folder(folder: &Path, folders: &Folders, commit_log: &CommitLog) {
    let Ok(below) = folder.strip_prefix(folders.runs.path()) else { return };
    let Some(Pinned { folders, .. }) = &Pinned::new(folders, commit_log) else { return };
    let folder = folders.runs.path().join(below);
    delete_all(&leftovers(&folder, |_| true));
    let _ = fs::remove_dir(folder);
}

/// Deletes all but the listings, once the output of the epoch `last` is in place.
pub fn remove_all(pinned @ Pinned { folders, .. }: &Pinned, last: Epoch) {
    let listings = folders.listings.path();
    let (probes, kept): (Vec<_>, Vec<_>) = leftovers(listings, |name| name != MARKER)
        .into_iter()
        .partition(|path| path.extension().is_some_and(|it| it == "probe"));
    delete_all(&probes);
    if kept.is_empty() {
        let _ = remove_empty(pinned, listings, last);
    }
    for root in [&folders.manifests, &folders.out, &folders.runs].map(Folder::path) {
        // A process that wakes may make a file for as long as the folder is there, and die before it
        // has deleted that.
        let _ = (0..PASSES).any(|_| clear(pinned, root, last));
    }
    remove_litter(pinned, last);
}

/// Empties one of the job's folders, and removes it. Gives false if another pass may find more.
fn clear(pinned: &Pinned, root: &Path, last: Epoch) -> bool {
    let entries = leftovers(root, |name| is_made_by(name, last));
    let contents = parallel::map(&entries, |entry| leftovers(entry, |_| true));
    if !pinned.owns_entries_of(root) {
        return true;
    }
    let mut work = Vec::new();
    for (entry, content) in entries.iter().zip(contents) {
        match entry.extension().is_some_and(|it| it == "staging" || it == SWEPT || it == WITHDRAWN)
        {
            true => delete_output_files(&content),
            false => work.extend(content),
        }
    }
    // All at once, since a job may have had thousands of epochs.
    delete_all(&work);
    // A later job may have begun to fill an epoch's folder.
    let is_shared = |entry: &PathBuf| pinned.is_hidden_folder(root) && entry.extension().is_none();
    let (shared, own): (Vec<_>, Vec<_>) = entries.into_iter().partition(is_shared);
    parallel::map(&shared, |entry| _ = fs::remove_dir(entry));
    delete_all(&own);
    match &leftovers(root, |name| name != MARKER)[..] {
        [] => !remove_empty(pinned, root, last)
            .is_err_and(|it| it.kind() == ErrorKind::DirectoryNotEmpty),
        rest => {
            !rest.iter().filter_map(|it| it.file_name()?.to_str()).any(|it| is_made_by(it, last))
        }
    }
}

/// Removes a folder that holds only its marker, unless a launch with `--overwrite` has a later lease
/// in that.
fn remove_empty(pinned: &Pinned, root: &Path, last: Epoch) -> io::Result<()> {
    let marker = root.join(MARKER);
    let leases = leftovers(&marker, |name| is_made_by(name, last));
    if !pinned.owns_entries_of(root) {
        return Ok(());
    }
    delete_all(&leases);
    let _ = fs::remove_dir(marker);
    pinned.remove_root(root)
}

/// Deletes the drafts and probes that processes have left when they were killed. One that is still at
/// work takes no harm.
fn remove_litter(pinned @ Pinned { state, .. }: &Pinned, last: Epoch) {
    let is_probe = |name: &str| name.ends_with(".probe") && is_made_by(name, last);
    let litter = [leftovers(state, is_draft), leftovers(&state.join("log"), is_probe)].concat();
    if !litter.is_empty() && pinned.is_current() {
        delete_all(&litter);
    }
}

/// Whether a name in the state folder is one under which a file is written, before it gets its own.
fn is_draft(name: &str) -> bool {
    // A user may keep a copy as `report.json.1`.
    let is_number = |it: &str| it.len() == 16 && u64::from_str_radix(it, 16).is_ok();
    let is_drafted = |own: &str, end: &str| match own {
        "heartbeat" => end.parse::<u32>().is_ok(),
        _ => {
            (["waiting", groups::CACHE].contains(&own) || REPORTS.contains(&own)) && is_number(end)
        }
    };
    name.strip_prefix(DRAFT).is_some_and(is_number)
        || name.rsplit_once('.').is_some_and(|(own, end)| is_drafted(own, end))
}

fn is_made_by(name: &str, last: Epoch) -> bool {
    epoch_of(name).is_some_and(|epoch| epoch <= last)
}

/// Deletes the scratch folder, once the output is in place.
pub fn remove_scratch(pinned: &Pinned) {
    let entries = leftovers(&pinned.scratch, |_| true);
    entries.iter().for_each(|entry| delete_all(&leftovers(entry, |_| true)));
    delete_all(&entries);
    let _ = pinned.remove_root(&pinned.scratch);
}

/// Deletes all cursors. One that is left may make its task fail, but gives no wrong answer.
pub fn remove_cursors(state: &Path) {
    delete_all(&leftovers(&state.join(SCRATCH), |name| name == CURSORS));
}

/// Gives nothing if they are too many, or if a manifest cannot be read.
fn all_loose_files(mut manifests: Vec<&Manifest>, folders: &Folders) -> Option<HashSet<String>> {
    manifests.retain(|it| it.loose_files > 0);
    if manifests.iter().map(|manifest| manifest.loose_files).sum::<u64>() > MOST_LOOSE_FILES {
        return None;
    }
    let files = parallel::map(&manifests, |manifest| loose_files(manifest, folders).ok());
    Some(files.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
}
