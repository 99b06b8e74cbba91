//! What is checked and planned once, before a launch's first epoch.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, bail, ensure};

use crate::job::Plan;

/// Refuses an output folder that is there already.
pub fn check_output_is_free(output: &Path) -> Result<()> {
    ensure!(
        output.symlink_metadata().is_err(),
        "{} exists and is not this job's output: remove it, or choose another --output",
        output.display()
    );
    Ok(())
}

/// Each shared file by the name that the job will find it under.
pub fn name_shared_files(plan: &Plan) -> Result<BTreeMap<&str, &Path>> {
    let mut named = BTreeMap::new();
    for file in &plan.shared {
        let name = file.file_name().and_then(|name| name.to_str());
        let name = name.with_context(|| format!("{} cannot be a shared file", file.display()))?;
        match named.insert(name, file.as_path()) {
            Some(twin) if twin != file => bail!(
                "the shared files {} and {} have the same name: rename one",
                twin.display(),
                file.display()
            ),
            _ => {}
        }
    }
    Ok(named)
}
