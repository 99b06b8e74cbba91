//! The files that `--input` stands for.

use std::{
    collections::HashSet,
    ffi::OsStr,
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Error, Result, ensure};
use logstep_api::{Found, parallel};
use logstep_io::fs::unreadable;

use crate::look;

/// The files that show a folder to be another job's: their names, how they start, and what to tell the user.
const OF_OTHER_JOBS: [(&str, &str, &str); 2] = [
    ("secret", "logstep secret\n", "the state folder of a job: move or delete it"),
    (
        "checksums.tsv",
        "#crc64nvme\t",
        "the output of a job, with its list of checksums: name its parts, as in FOLDER/part-*, or move it",
    ),
];

/// Replaces each `@LIST` with the paths in it, and each folder with the files below it. No folder may
/// hold one of the job's `own` paths, or files that logstep has made for itself.
pub fn expand(inputs: &[PathBuf], own: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let named = named(inputs)?;
    let mut files = Vec::new();
    for (is_folder, path) in parallel::map(&named, |it| look::is_folder(it)).into_iter().zip(named)
    {
        if !is_folder? {
            files.push(path);
            continue;
        }
        let first = files.len();
        let own = own.iter().map(|path| resolve(path)).collect::<Result<_>>()?;
        Walk { own, ..Walk::default() }.descend(&path, &mut files)?;
        files[first..].sort_unstable_by(|a, b| a.as_os_str().cmp(b.as_os_str()));
    }
    ensure!(!files.is_empty(), "there is no input file: --input names only empty folders or lists");
    Ok(files)
}

/// See [`Job::find_inputs`](logstep_api::Job::find_inputs).
pub fn find_in_folders(inputs: &[PathBuf], add: &dyn Fn(Found) -> Result<()>) -> Result<()> {
    let (named, mut errors) = (named(inputs)?, Vec::new());
    let look = |path: &PathBuf| fs::metadata(path).with_context(|| unreadable(path));
    for (place, (looked, base)) in parallel::map(&named, look).into_iter().zip(named).enumerate() {
        match looked {
            Ok(metadata) if metadata.is_dir() => {}
            Ok(_) => continue,
            Err(error) => {
                errors.push(error);
                continue;
            }
        }
        let (mut walk, mut files) =
            (Walk { passed: Some(Vec::new()), ..Walk::default() }, Vec::new());
        errors.extend(walk.descend(&base, &mut files).err());
        errors.extend(walk.passed.into_iter().flatten());
        files.sort_unstable();
        let [files, folders] = [files, walk.entered].map(|paths| {
            paths.iter().flat_map(|it| it.strip_prefix(&base)).map(PathBuf::from).collect()
        });
        // Its place, since hosts and launches may spell its path differently.
        add(Found { pattern: format!("input {place}"), base, files, folders })?;
    }
    // Only an error of storage may hide more.
    let is_refusal = |error: &Error| !error.chain().any(|cause| cause.is::<io::Error>());
    errors.into_iter().min_by_key(is_refusal).map_or(Ok(()), Err)
}

/// Replaces each `@LIST` with the paths in it.
fn named(inputs: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut named = Vec::new();
    for input in inputs {
        match input.as_os_str().as_bytes() {
            [b'@', list @ ..] => named.extend(read_list(OsStr::from_bytes(list).as_ref())?),
            _ => named.push(input.clone()),
        }
    }
    Ok(named)
}

fn read_list(list: &Path) -> Result<Vec<PathBuf>> {
    logstep_io::fs::revalidate(list);
    // Every host may plan, and more than once, so a pipe would be found empty.
    ensure!(
        fs::metadata(list).with_context(|| unreadable(list))?.is_file(),
        "the list {} is not a regular file, so it could not be read twice: save it to a file",
        list.display()
    );
    let text = fs::read(list).with_context(|| unreadable(list))?;
    let lines = text.split(|&byte| byte == b'\n').map(|it| it.strip_suffix(b"\r").unwrap_or(it));
    Ok(lines.filter(|line| !line.is_empty()).map(|line| OsStr::from_bytes(line).into()).collect())
}

/// A walk that follows links. Its paths are canonical.
#[derive(Default)]
struct Walk {
    own: Vec<PathBuf>,
    above: Vec<PathBuf>,
    /// The folders that it has listed, by the paths that led there.
    entered: Vec<PathBuf>,
    /// The errors that it has gone on after, unless the first is to end it.
    passed: Option<Vec<Error>>,
    /// The folders that it has entered since it met a loop. The paths to each may be countless.
    since_loop: Option<HashSet<PathBuf>>,
}

impl Walk {
    fn descend(&mut self, folder: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
        let (real, name) = (resolve(folder)?, folder.display());
        if let Some(own) = self.own.iter().find(|own| own.starts_with(&real)) {
            let own = own.display();
            anyhow::bail!(
                "the job would read its own {own} in the input folder {name}: put it elsewhere"
            );
        }
        if self.above.iter().any(|above| above.starts_with(&real)) {
            self.since_loop.get_or_insert_default();
            anyhow::bail!("{name} is a link to a folder that holds it");
        }
        if self.since_loop.as_mut().is_some_and(|entered| !entered.insert(real.clone())) {
            return Ok(());
        }
        logstep_io::fs::revalidate(folder);
        let entries = fs::read_dir(folder).with_context(|| unreadable(folder))?;
        self.above.push(real);
        self.entered.push(folder.to_owned());
        for entry in entries {
            let has_ended = entry.is_err();
            let entry = entry.with_context(|| unreadable(folder));
            if let Err(error) = entry.and_then(|entry| self.visit(folder, &entry, files)) {
                let Some(passed) = &mut self.passed else { return Err(error) };
                passed.push(error);
            }
            if has_ended {
                break;
            }
        }
        self.above.pop();
        Ok(())
    }

    fn visit(
        &mut self,
        folder: &Path,
        entry: &fs::DirEntry,
        files: &mut Vec<PathBuf>,
    ) -> Result<()> {
        let path = entry.path();
        // A listing tells most entries' kinds, so they cost no request.
        if !entry.file_type().is_ok_and(|it| it.is_file()) && look::is_folder(&path)? {
            return self.descend(&path, files);
        }
        let checked = check_is_no_jobs(folder, &path);
        files.push(path);
        checked
    }
}

/// Refuses a `folder` if this `file` in it is logstep's own.
fn check_is_no_jobs(folder: &Path, file: &Path) -> Result<()> {
    for (_, start, what) in OF_OTHER_JOBS.iter().filter(|(name, ..)| file.ends_with(name)) {
        let is_its = look::metadata(file)?.is_some_and(|it| it.is_file())
            && look::head(file, start.len() as u64)? == *start;
        ensure!(!is_its, "cannot take all of {} as input. It is {what}", folder.display());
    }
    Ok(())
}

/// The canonical form of a path whose last steps need not exist.
fn resolve(path: &Path) -> Result<PathBuf> {
    let path = path::absolute(path).with_context(|| unreadable(path))?;
    for known in path.ancestors() {
        if let Some(real) = look::canonical(known)? {
            return Ok(real.join(path.strip_prefix(known)?));
        }
    }
    Ok(path)
}
