//! The files that a lost manifest or record may have named.
//!
//! Nothing tells whose they are, nor tells them from those of failed attempts. So they are all kept, until the
//! user removes them. They have no checksums, which one host would have to read them for.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result};
use logstep_api::parallel;
use logstep_collective::view::Epoch;
use logstep_io::fs;
use logstep_protocol::{
    file_names::{is_pack, is_part, is_section},
    saved::{
        ledger::Ledger,
        manifest::{Manifest, ManifestId},
    },
};
use logstep_state::{
    files::{Folders, epoch_of},
    manifests::loose_files,
};
use logstep_store::{
    run::{Error, Folder},
    storage::{ensure_dir, sync_dir},
};

use crate::replaced::{entries_in, name_of};

/// The subfolder that they are kept in.
const FOLDER: &str = "unnamed";

/// The file that names them.
pub const INDEX: &str = "unnamed.txt";

/// The names of all that the `lost` manifests of some `saved` work may have listed for the output.
pub(super) fn find(lost: &[ManifestId], saved: &Ledger, folders: &Folders) -> Result<Vec<String>> {
    if lost.is_empty() {
        return Ok(Vec::new());
    }
    let mut names = BTreeSet::new();
    for &id in lost {
        let packs = entries_in(&folders.packs_of(id))?;
        names.extend(packs.iter().map(|it| name_of(it)).filter(|it| is_pack(it)));
    }
    for root in [&folders.out, &folders.runs] {
        names.extend(written_in(root.path(), |epoch| lost.iter().any(|it| it.epoch == epoch))?);
    }
    without_those_of(saved.all_manifests().filter(|it| !lost.contains(&it.id)), names, folders)
}

/// The names of all that have been written since an `epoch` began, and are not of the work that is `saved`.
pub(super) fn since(
    epoch: Epoch,
    saved: Option<&Ledger>,
    folders: &Folders,
) -> Result<Vec<String>> {
    let mut names = BTreeSet::new();
    for root in [&folders.out, &folders.runs] {
        names.extend(written_in(root.path(), |it| it >= epoch)?);
    }
    without_those_of(
        saved.into_iter().flat_map(|it| it.all_manifests().chain(it.outdated())),
        names,
        folders,
    )
}

fn without_those_of<'a>(
    manifests: impl Iterator<Item = &'a Manifest>,
    mut names: BTreeSet<String>,
    folders: &Folders,
) -> Result<Vec<String>> {
    for named in parallel::map(&Vec::from_iter(manifests), |it| loose_files(it, folders)) {
        match named {
            Err(Error::Damaged { .. }) => {}
            named => named?.iter().for_each(|name| _ = names.remove(name)),
        }
    }
    Ok(names.into_iter().collect())
}

/// The names of the files for the output that nodes have written below a `root`, in the epochs that are `wanted`.
fn written_in(root: &Path, wanted: impl Fn(Epoch) -> bool) -> Result<BTreeSet<String>> {
    let (mut epochs, mut names) = (entries_in(root)?, BTreeSet::new());
    epochs.retain(|it| it.extension().is_none() && epoch_of(&name_of(it)).is_some_and(&wanted));
    for epoch in epochs {
        for files in parallel::map(&entries_in(&epoch)?, |writer| entries_in(writer)) {
            let files = files?.into_iter().map(|it| name_of(&it));
            names.extend(files.filter(|it| is_part(it) || is_section(it)));
        }
    }
    Ok(names)
}

/// The name and the bytes of the [`INDEX`], if there are any `names`.
pub(super) fn index(names: &[String]) -> Option<(String, Vec<u8>)> {
    let text = format!(
        "The records of some saved files were lost. They are among these, in {FOLDER}/. A .part is a whole\n\
         file, a .section is a piece of one, and a .pack has small files among other data.\n\n{}\n",
        names.join("\n")
    );
    (!names.is_empty()).then(|| (INDEX.into(), text.into()))
}

/// Links or copies the files of these `names` into a `draft` of the kept folder, durably.
pub(super) fn take(names: &[String], folders: &Folders, draft: &Folder) -> Result<()> {
    if names.is_empty() {
        return Ok(());
    }
    let folder = draft.child(FOLDER);
    let failure = || format!("cannot create {}", folder.path().display());
    ensure_dir(folder.path()).with_context(failure)?;
    for name in names {
        if fs::hard_link(folders.path_of(name), folder.path_of(name)).is_err() {
            let (original, copy) =
                (folders.of(name).open(name)?, folder.write_from(name.clone(), 0)?);
            original.stream(0..original.size()?, |bytes| copy.append(bytes).map(drop))?;
            copy.sync()?;
        }
    }
    sync_dir(folder.path()).with_context(failure)
}
