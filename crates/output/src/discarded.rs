//! Laying out the files of groups whose saved work `--overwrite` or a repair discards, as the output that they never reached.
//!
//! Their inputs may have been archived. So they are [replaced](crate::replaced) like any old output.

pub(super) mod unnamed;

use std::{collections::BTreeMap, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use logstep_api::{Job, Stage, parallel};
use logstep_collective::view::Epoch;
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
    sum::Sum,
};

use super::{access, checksums::List, make_folder, sync_rename, write_file, write_list};

pub(super) const README: (&str, &str) = (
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
    let mut manifests = saved.best_files();
    manifests.retain(|it| it.units.meets(&groups));
    let lists = parallel::map(&manifests, |it| manifests::appended_in(it, &groups, folders));
    let (mut files, mut lost) = (Vec::new(), Vec::new());
    for (manifest, list) in manifests.iter().zip(lists) {
        match list {
            Err(Error::Damaged { .. }) => lost.push(manifest.id),
            list => files.extend(list?),
        }
    }
    let unnamed = unnamed::find(&lost, saved, folders)?;
    if files.is_empty() && unnamed.is_empty() {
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
    let whole = find_withdrawn(&files, folders)?;
    keep((whole, &files, &unnamed), more, folders, kept).map(|()| true)
}

/// Keeps the files that have been written `since` an epoch began, by launches whose records are lost. It leaves out
/// those of the work that is still `saved`. Says whether there were any.
///
/// `has_log_grown` is asked once they are listed. If it has, they may be a running job's, and none is kept.
pub fn keep_leftovers(
    job: &dyn Job,
    folders: &Folders,
    (since, saved): (Epoch, Option<&Ledger>),
    kept: &Path,
    has_log_grown: impl Fn() -> Result<bool>,
) -> Result<bool> {
    let unnamed = unnamed::since(since, saved, folders)?;
    // Once an output is sealed, its files have no other names. Epoch 0 has only the drafts of `keep`.
    let is_output = |name: &str| name.ends_with(".staging") || name.ends_with(files::WITHDRAWN);
    let outputs = outputs_in(folders, |name| {
        is_output(name) && files::epoch_of(name) >= Some(since.max(Epoch(1)))
    })?;
    if unnamed.is_empty() && outputs.is_empty() || has_log_grown()? {
        return Ok(false);
    }
    let more = panics::catch("describe_discarded", || job.describe_discarded(&[], &[]))?;
    if more.is_empty() {
        return Ok(false);
    }
    for output in outputs {
        keep((output, &[], &[]), Vec::new(), folders, kept)?;
    }
    if !unnamed.is_empty() {
        keep((Whole::new(), &[], &unnamed), more, folders, kept)?;
    }
    Ok(true)
}

/// Files by their names in an output, each with a folder that has it under that name.
type Whole = BTreeMap<String, (Folder, Sum)>;

/// Makes the folder `kept`, of some `whole` files, `saved` ones, [`unnamed`] ones, and `more`. Like the state folder, it is its
/// owner's alone.
fn keep(
    (whole, saved, unnamed): (Whole, &[AppendedFile], &[String]),
    mut more: Vec<(String, Vec<u8>)>,
    folders: &Folders,
    kept: &Path,
) -> Result<()> {
    more.push((README.0.into(), README.1.into()));
    more.extend(unnamed::index(unnamed));
    let pieces = name_pieces(saved.iter().filter(|it| !whole.contains_key(&it.name)));
    // They are named as an old epoch's folders, so a sweep deletes what a kill leaves.
    let [draft, private] =
        [(); 2].map(|()| folders.out.child(&format!("0-{:016x}.staging", fastrand::u64(..))));
    let names = whole.keys().chain(pieces.keys()).chain(more.iter().map(|it| &it.0));
    make_folder(&draft, names.map(String::as_str))?;
    unnamed::take(unnamed, folders, &draft)?;
    let mut list = List::default();
    for (name, (folder, sum)) in whole {
        if fs::hard_link(folder.path_of(&name), draft.path_of(&name)).is_err() {
            copy(&folder, &Content { file: name.clone(), offset: 0, sum }, &draft, &name)?;
        }
        list.0.insert(name, sum);
    }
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

/// The `saved` files that a withdrawn folder has whole. Its last check has deleted their pieces.
fn find_withdrawn(saved: &[AppendedFile], folders: &Folders) -> Result<Whole> {
    let mut sums = BTreeMap::<_, Sum>::new();
    for AppendedFile { name, content, .. } in saved {
        let sum = sums.entry(name).or_default();
        *sum = sum.followed_by(content.sum);
    }
    let found = outputs_in(folders, |name| name.ends_with(files::WITHDRAWN))?.into_iter().flatten();
    Ok(found.filter(|(name, (_, sum))| sums.get(name) == Some(sum)).collect())
}

/// For each unpublished output that is `wanted` and has its list, the listed files that it has.
fn outputs_in(folders: &Folders, wanted: impl Fn(&str) -> bool) -> Result<Vec<Whole>> {
    let (out, mut outputs) = (folders.out.path(), Vec::new());
    for path in files::list(out, wanted).with_context(|| fs::unreadable(out))? {
        let folder = folders.out.child(&path.file_name().unwrap_or_default().to_string_lossy());
        let list = match List::read(&folder) {
            Err(Error::Damaged { .. }) => continue,
            read => read?.0,
        };
        let mut found = Whole::new();
        for (name, sum) in list.0 {
            let path = folder.path_of(&name);
            if files::describe(&path).with_context(|| fs::unreadable(&path))?.is_some() {
                found.insert(name, (folder.clone(), sum));
            }
        }
        outputs.push(found);
    }
    Ok(outputs)
}

/// To join a file that several waves have written, one host would have to copy it while all others wait.
fn name_pieces<'a>(saved: impl Iterator<Item = &'a AppendedFile>) -> BTreeMap<String, &'a Content> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    saved.for_each(|it| files.entry(&it.name).or_default().push(&it.content));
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
    content @ Content { file, .. }: &Content,
    folders: &Folders,
    folder: &Folder,
    name: &str,
) -> Result<()> {
    if is_part(file) && fs::hard_link(folders.path_of(file), folder.path_of(name)).is_ok() {
        return Ok(());
    }
    copy(folders.of(file), content, folder, name)
}

fn copy(
    from: &Folder,
    Content { file, offset, sum }: &Content,
    to: &Folder,
    name: &str,
) -> Result<()> {
    let (original, copy) = (from.open(file)?, to.write_from(name.to_owned(), 0)?);
    original.verify(*offset, *sum, |bytes| copy.append(bytes).map(drop))?;
    Ok(copy.sync()?)
}
