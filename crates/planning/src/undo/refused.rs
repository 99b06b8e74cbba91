//! An `--overwrite` that was refused leaves no record. A user who then gives `undo` may mean that one, and
//! would lose all work since the one before. So it leaves a note, which stops the next `undo`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use logstep_io::fs;
use logstep_protocol::message::record::Launch;
use logstep_state::{JobSpec, commit_log::CommitLog, files::SCRATCH};
use logstep_timing::GRACE;

use crate::{earlier_run::was_superseded, rerun::while_it_advances};

/// For a command that has failed, and that began at this time. It was refused if it has launched nothing.
pub fn note_failure(spec: &JobSpec, began_unix_ms: u64) {
    if !spec.options.overwrite || !logstep_launcher::is_first(&spec.options).unwrap_or(true) {
        return;
    }
    let (spec, state) = (spec.clone(), spec.state.clone());
    let note = move || {
        let commit_log = CommitLog::open(&state, "checker");
        let records = commit_log.count()?;
        // Whoever gives the earlier command does want it back.
        if let Some(launch) = super::last_launch(&commit_log, records)?
            && !launch.superseded.is_empty()
            && launch.unix_ms < began_unix_ms
            && !was_superseded(&spec, &commit_log, records, &launch.superseded)?
        {
            let _ = fs::create_dir(state.join(SCRATCH));
            fs::File::create_new(path_of(&state, &launch))?;
        }
        anyhow::Ok(())
    };
    // It may be storage that has failed the command.
    let _ = while_it_advances(GRACE, move |_| note());
}

/// Fails, once, if an `--overwrite` has been refused since this `launch`.
pub fn check_none_since(state: &Path, launch: &Launch) -> Result<()> {
    let path = path_of(state, launch);
    let removed = fs::if_present(fs::remove_file(&path));
    if removed.with_context(|| format!("cannot remove {}", path.display()))?.is_some() {
        bail!(
            "the last --overwrite in {} was refused, so it has discarded nothing. To take back the one \
             before it, and give up all work since, run `logstep undo` again",
            state.display()
        );
    }
    Ok(())
}

fn path_of(state: &Path, launch: &Launch) -> PathBuf {
    state.join(SCRATCH).join(format!("{:016x}.refused", launch.id))
}
