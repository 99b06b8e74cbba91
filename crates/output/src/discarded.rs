//! Laying out the files of groups whose saved work `--overwrite` or a repair discards, as the output that they never reached.
//!
//! Their inputs may have been archived. So they are [replaced](crate::replaced) like any old output.

use std::{collections::BTreeMap, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use logstep_api::{Job, Stage};
use logstep_io::fs;
use logstep_protocol::{
    file_names::is_part,
    saved::{
        files::{AppendedFile, Content},
        ledger::Ledger,
    },
};
use logstep_state::{
    files::{self, Folders},
    manifests, panics, plans,
};
use logstep_store::{
    ranges::RangeSet,
    run::{Error, Folder},
};

use super::{access, checksums::List, make_folder, sync_rename, write_file, write_list};

const README: (&str, &str) = (
    "README.txt",
    "These files were saved by an unfinished job, whose work --overwrite or a repair has discarded.\n\
     One that was saved in pieces is a folder here. To join it: cat FOLDER/* >FILE\n",
);

/// Keeps the files of the groups that lose these `tasks` of the `saved` work. A delivery is no copy, since the user
/// may remove it. Their folder's name starts with `kept`. Says whether there were any.
pub fn keep_files(
    job: &dyn Job,
    folders: &Folders,
    saved: &Ledger,
    tasks: &RangeSet,
    kept: &Path,
) -> Result<bool> {
    if !saved.shape().has_named_groups() {
        return Ok(false);
    }
    let groups =
        saved.shape().groups_fed_by(Stage::FIRST, &tasks.within(&saved.consumed(Stage::FIRST)));
    let files = match manifests::appended_by(&groups, saved, folders) {
        // One lost manifest must not cost the files that others name.
        Err(Error::Damaged { .. }) => {
            let each =
                groups.iter().map(|group| manifests::appended_by(&group.into(), saved, folders));
            each.filter(|it| !matches!(it, Err(Error::Damaged { .. })))
                .collect::<Result<Vec<_>, _>>()?
                .concat()
        }
        files => files?,
    };
    if files.is_empty() {
        return Ok(false);
    }

    let state = folders.runs.anchor().home();
    let places = plans::read_dependencies(state, saved.launch())?.slots.places();
    let noted = files.iter().filter(|it| !it.note.is_empty());
    let notes = Vec::from_iter(
        noted.filter_map(|it| Some(((*places.get(it.group as usize)?)?, it.note.clone()))),
    );
    let (data, _) = plans::read_sections(state, saved.launch())?;
    let more = panics::catch("describe_discarded", || job.describe_discarded(&data, &notes))?;
    if more.is_empty() {
        return Ok(false);
    }
    keep(&files, more, folders, kept).map(|()| true)
}

/// Makes the folder `kept`, of some `saved` files and `more`. Like the state folder, it is its owner's alone.
fn keep(
    saved: &[AppendedFile],
    mut more: Vec<(String, Vec<u8>)>,
    folders: &Folders,
    kept: &Path,
) -> Result<()> {
    more.push((README.0.into(), README.1.into()));
    let pieces = name_pieces(saved);
    // They are named as an old epoch's folders, so a sweep deletes what a kill leaves.
    let [draft, private] =
        [(); 2].map(|()| folders.out.child(&format!("0-{:016x}.staging", fastrand::u64(..))));
    make_folder(&draft, pieces.keys().chain(more.iter().map(|it| &it.0)).map(String::as_str))?;
    let mut list = List::default();
    for (name, content) in pieces {
        match take(content, folders, &draft, &name) {
            // It may be the reason for the `--overwrite`.
            Err(error) if matches!(error.downcast_ref(), Some(Error::Damaged { .. })) => {}
            taken => taken?,
        }
        list.0.insert(name, content.sum);
    }
    for (name, bytes) in more {
        list.0.insert(name.clone(), write_file(&draft, name, &bytes)?.sum);
    }
    let sum = write_list(&draft, &list)?;

    let kept = kept.with_added_extension(format!("{:08x}", sum.crc as u32));
    let renamed = fs::create_private_dir(private.path())
        .and_then(|()| access::copy(private.path(), draft.path()))
        .and_then(|()| files::rename(draft.path(), &kept));
    files::delete_all(&[draft, private].map(|it| it.path().to_owned()));
    match renamed {
        // An earlier try of this launch has made the same.
        Err(error)
            if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists) =>
        {
            Ok(())
        }
        renamed => renamed,
    }
    .and_then(|()| sync_rename(&kept))
    .with_context(|| format!("cannot create {}", kept.display()))
}

/// To join a file that several waves have written, one host would have to copy it while all others wait.
fn name_pieces(saved: &[AppendedFile]) -> BTreeMap<String, &Content> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    saved.iter().for_each(|it| files.entry(&it.name).or_default().push(&it.content));
    let mut named = BTreeMap::new();
    for (name, pieces) in files {
        match pieces[..] {
            [whole] => _ = named.insert(name.clone(), whole),
            _ => named.extend((0..).map(|number: u32| format!("{name}/{number:06}")).zip(pieces)),
        }
    }
    named
}

/// Links a saved file into a `folder`. A small one lies in a pack, and is copied.
fn take(
    Content { file, offset, sum }: &Content,
    folders: &Folders,
    folder: &Folder,
    name: &str,
) -> Result<()> {
    if is_part(file) && fs::hard_link(folders.path_of(file), folder.path_of(name)).is_ok() {
        return Ok(());
    }
    let (original, copy) = (folders.of(file).open(file)?, folder.write_from(name.to_owned(), 0)?);
    original.verify(*offset, *sum, |bytes| copy.append(bytes).map(drop))?;
    Ok(copy.sync()?)
}
