//! The jobs that a campaign comes of, as witnesses of lost files.
//!
//! A sample that one release has left out is in no folder that the next command names. But each output says which it has
//! reused, and where it was made. Whatever is left in those places can refuse the sample, and never supplies it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use logstep_api::{FindShrunk, Shrunk};

use super::{gone::Project, kept::if_readable};
use crate::{
    Options,
    archive::provenance::Recorded,
    sheet::{self, Sheet},
};

/// What a command's outputs go back to. Much of it may be gone.
#[derive(Default)]
pub struct Lineage {
    /// The real paths of the outputs and the destinations that the command does not name.
    pub outputs: Vec<PathBuf>,
    /// The state folders of those, and of the ones that it does name.
    states: Vec<PathBuf>,
}

impl Lineage {
    pub fn of(options: &Options) -> Result<Self> {
        let real = |path: &Path| logstep_io::fs::resolve(path).unwrap_or_else(|_| path.to_owned());
        let mut outputs = Vec::from_iter(options.reuse.iter().map(|it| real(it)));
        outputs.push(real(&options.output));
        let (named, mut states, mut next) = (outputs.len(), Vec::new(), 0);
        while let Some(output) = outputs.get(next).cloned() {
            next += 1;
            let made = if_readable(Recorded::read_head(&output))?.unwrap_or_default();
            let place = made.place();
            // It may have moved alone, or together with the project.
            let both_places = |then: PathBuf| {
                let way = place.as_deref().and_then(Path::parent);
                let way = way.map(|from| sheet::way_between(from, &then));
                [way.map(|it| output.with_file_name(it)), Some(then)]
            };
            let find = |option| made.places_of(option).flat_map(both_places).flatten();
            add_new(&mut outputs, find("--reuse").chain(place.clone()).map(|it| real(&it)));
            let beside = output.with_added_extension("state");
            add_new(&mut states, find("--state").chain([beside]).map(|it| real(&it)));
        }
        Ok(Self { outputs: outputs.split_off(named), states })
    }
}

/// See [`Job::check_patterns_put_back`](logstep_api::Job::check_patterns_put_back).
pub fn check_patterns(project: Project, find: FindShrunk) -> Result<()> {
    let shrunk = find(&Lineage::of(project.options)?.states)?;
    if shrunk.is_empty() {
        return Ok(());
    }
    let sheet = Sheet::read(project.sheet)?;
    let refuse = || {
        for Shrunk { pattern, state } in &shrunk {
            if let Some(sample) = sheet.sample_that_trusts(pattern) {
                bail!(project.has_lost_files(sample, state));
            }
        }
        Ok(())
    };
    refuse().with_context(|| project.sheet.display().to_string())
}

fn add_new(all: &mut Vec<PathBuf>, paths: impl Iterator<Item = PathBuf>) {
    for path in paths {
        all.extend((!all.contains(&path)).then_some(path));
    }
}
