//! Watches a node's workers, and tells the engine what each of their calls has used.

use std::{
    collections::HashMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{Change, Context, FILES, Use, Version};
use logstep_io::{
    fs::{if_present, unreadable},
    sync::Mutex,
};
use logstep_watch::{Folders, Gate, Rules, Watcher, Wording};

use crate::script::{
    deeds::Doer,
    host_files::{By, HostFiles, number_of_step},
};

#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "python-watching")]
pub struct Options {
    #[command(flatten)]
    pub user: logstep_watch::Options,
    /// The script's state folder, in which workers leave notes
    #[arg(long)]
    script_state: Option<PathBuf>,
    /// The folder of an earlier result, which tasks may only read
    #[arg(long)]
    result: Vec<PathBuf>,
    /// The script's output
    #[arg(long)]
    published: Option<PathBuf>,
    /// That output is there, and is to be replaced
    #[arg(long)]
    replaces: bool,
    /// A JSON file with the versions of the files that the script has written for this step
    #[arg(long)]
    written: Option<PathBuf>,
    /// A file or folder of the tasks' inputs, which is compared even if it lies in the likes of /tmp
    #[arg(long)]
    input_place: Vec<PathBuf>,
    /// A JSON file with the paths that the tasks name
    #[arg(long)]
    named_inputs: Option<PathBuf>,
}

pub struct Watch {
    options: Options,
    folders: OnceLock<Folders>,
    /// By their real paths.
    written: OnceLock<HashMap<PathBuf, Version>>,
    step: u64,
    host_files: OnceLock<Arc<Lister>>,
}

/// Of what a node's workers change in host paths.
struct Lister {
    files: HostFiles,
    doer: Mutex<Doer>,
    /// Each worker's last change to each path, in its present call.
    latest: Mutex<HashMap<u32, HashMap<PathBuf, Change>>>,
}

impl Watch {
    /// For the step with this `state` folder.
    pub fn new(options: Options, state: &Path) -> Self {
        let (folders, written, host_files) = Default::default();
        Self { options, folders, written, step: number_of_step(state).unwrap_or(0), host_files }
    }

    pub fn is_on(&self) -> bool {
        !self.options.user.unwatched
    }

    /// For a new worker, which waits meanwhile.
    pub fn attach(&self, worker: u32) -> Result<Option<Watcher>> {
        if !self.is_on() {
            return Ok(None);
        }
        let wording = Wording { out: "logstep.out()", host_path: ["host_path=\"", "\""] };
        let rules = Rules::fenced(self.folders()?.clone(), wording);
        Watcher::attach(worker, Rules { gate: self.lister_of_host_files(worker)?, ..rules })
            .map(Some)
    }

    fn lister_of_host_files(&self, worker: u32) -> Result<Option<Gate>> {
        let Some(state) = &self.options.script_state else { return Ok(None) };
        let (files, (doer, latest)) = (HostFiles::of(state)?, Default::default());
        let lister =
            Arc::clone(self.host_files.get_or_init(|| Arc::new(Lister { files, doer, latest })));
        let step = self.step;
        Ok(Some(Box::new(move |path, change| {
            let Lister { files, doer, latest } = &*lister;
            latest.lock().entry(worker).or_default().insert(path.to_owned(), change);
            doer.lock().before(path, change, |deed| files.note(step, By::Tasks, path, &deed))
        })))
    }

    /// After a worker's call.
    fn list_what_is_left(&self, worker: u32) -> Result<()> {
        let Some(Lister { files, doer, latest }) = self.host_files.get().map(|it| &**it) else {
            return Ok(());
        };
        let changes = latest.lock().remove(&worker);
        for (path, last) in changes.into_iter().flatten() {
            let note = |deed| files.note(self.step, By::Tasks, &path, &deed);
            doer.lock().after_call(&path, last, note).with_context(|| unreadable(&path))?;
        }
        Ok(())
    }

    pub fn folders(&self) -> Result<&Folders> {
        if let Some(folders) = self.folders.get() {
            return Ok(folders);
        }
        let inputs: Vec<PathBuf> =
            serde_json::from_slice(&list_in(self.options.named_inputs.as_deref())?)?;
        let folders = Folders::new(&self.options.user.host_path)?.with_inputs(&inputs);
        let beside = self.options.published.as_deref().and_then(Path::parent);
        let places = self.options.input_place.iter().map(PathBuf::as_path).chain(beside);
        let folders = places.fold(folders, Folders::sharing);
        let folders = self.options.script_state.iter().fold(folders, |all, it| all.ignoring(it));
        let published = self.options.published.iter().filter(|_| !self.options.replaces);
        let results = self.options.result.iter().chain(published);
        Ok(self.folders.get_or_init(|| results.fold(folders, |all, it| all.sealing(it))))
    }

    /// Fails unless a call that has succeeded counts.
    pub fn judge_call(&self, watcher: &Watcher, cx: &Context) -> Result<()> {
        let mut uses = Vec::new();
        for used in watcher.take()? {
            self.spare_old_output(&used)?;
            // The engine then finds two versions.
            uses.extend(self.as_the_script_wrote_it(&used)?);
            uses.push(used);
        }
        self.list_what_is_left(watcher.pid())?;
        cx.note_uses(uses)
    }

    /// If a call has found another version. A host that comes late may have written an earlier round's,
    /// above its `with` block, where it cannot know of the lead yet.
    fn as_the_script_wrote_it(&self, used: &Use) -> Result<Option<Use>> {
        let (written, Some(found)) = (self.written()?, used.version.stamp()) else {
            return Ok(None);
        };
        let real = (!written.is_empty()).then(|| used.path.canonicalize().ok()).flatten();
        let version = real.and_then(|real| written.get(&real));
        let other = version.filter(|it| it.stamp().is_some_and(|stamp| !stamp.is_like(found)));
        Ok(other.map(|version| Use { path: used.path.clone(), version: version.clone() }))
    }

    fn written(&self) -> Result<&HashMap<PathBuf, Version>> {
        if let Some(written) = self.written.get() {
            return Ok(written);
        }
        let uses: Vec<Use> = serde_json::from_slice(&list_in(self.options.written.as_deref())?)?;
        Ok(self.written.get_or_init(|| uses.into_iter().map(|it| (it.path, it.version)).collect()))
    }

    fn spare_old_output(&self, used: &Use) -> Result<()> {
        let Some(output) = self.options.published.as_ref().filter(|_| self.options.replaces) else {
            return Ok(());
        };
        if !(used.version.is_read() || matches!(used.version, Version::Listing(_))) {
            return Ok(());
        }
        let real = if_present(Path::new(".").join(&used.path).canonicalize());
        let Some(real) = real.with_context(|| unreadable(&used.path))? else { return Ok(()) };
        // Not by the file itself, since a hard link elsewhere outlives the output.
        let folder = real.parent().filter(|_| used.version.is_read()).unwrap_or(&real);
        // Another mount of a folder has another path, and may have another device.
        let identity = |folder: &Path| {
            let found = if_present(fs::metadata(folder)).with_context(|| unreadable(folder))?;
            anyhow::Ok(found.map(|it| (it.ino(), it.ctime(), it.ctime_nsec())))
        };
        let Some(old_output) = identity(output)? else { return Ok(()) };
        let holders = folder.ancestors().filter(|it| it.ends_with(FILES)).flat_map(Path::parent);
        let identities: Result<Vec<_>> = holders.chain([folder]).map(identity).collect();
        ensure!(
            !identities?.contains(&Some(old_output)),
            "overwrite=True would delete the input {} with the old output {}: copy it elsewhere \
             first, or choose another output. If it is no input, remove the old output yourself",
            used.name(),
            output.display()
        );
        Ok(())
    }
}

fn list_in(file: Option<&Path>) -> Result<Vec<u8>> {
    file.map_or(Ok(b"[]".into()), fs::read).context("cannot read the script's list of files")
}
