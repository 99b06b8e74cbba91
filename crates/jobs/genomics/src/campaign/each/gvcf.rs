//! `--gvcf-from`: a command's gVCF goes to the cohort in place of the sample's evidence.
//!
//! That evidence is still written as ever, and so is all that comes of it alone: the sample's QC and its copy numbers.

use std::{fs::File, path::PathBuf};

use anyhow::{Context as _, Result, bail};
use logstep_api::Emit;
use logstep_io::fs::unreadable;

use super::{Task, results::Held};
use crate::{archive::Maker, campaign::imports, crew::Crew, grid::Blocks, maker};

/// How its name may end, without `.gz`. A caller may write its plain VCF too.
const ENDINGS: [&[&str]; 2] = [&[".g.vcf", ".gvcf"], &[".vcf"]];

impl Task<'_> {
    /// Emits the windows of the gVCF among the `results` of the command of this `name`, and gives its caller.
    pub(super) fn send_gvcf(
        &self,
        name: &str,
        results: &Held,
        out: &mut dyn Emit,
    ) -> Result<Maker> {
        let Self { letters, study, sample, slot, cx, .. } = *self;
        let (file_name, path) = self.unless_the_systems(name, gvcf_in(results))?;
        let (blocks, column) = (Blocks::new(study.samples.len()), cx.place_of_slot(slot)?);
        let open = || File::open(&path).and_then(|it| Ok((it.metadata()?.len(), it)));
        let (bytes, file) = open().with_context(|| unreadable(&path))?;
        let mut emitted = Ok(());
        let send = |window, evidence: &[u8]| {
            cx.note_progress();
            let (key, order) = blocks.place(window, column);
            emitted = out.emit_ordered(&key.encode(), order, evidence);
            anyhow::ensure!(emitted.is_ok(), "the reading has been given up");
            Ok(())
        };
        // Other samples' commands have the node's other cores.
        let alone = (&Crew::default(), 1);
        let header = imports::read((file, bytes), sample.sex, (letters, study), alone, send, cx);
        // The engine's own errors are not the file's.
        emitted?;
        let header = header.with_context(|| format!("--gvcf-from cannot take its {file_name}"));
        Ok(maker::of_gvcf(&self.unless_the_systems(name, header)?.0.source))
    }
}

fn gvcf_in(results: &Held) -> Result<(&str, PathBuf)> {
    for endings in ENDINGS {
        let fits = |name: &str| endings.iter().any(|it| name.trim_end_matches(".gz").ends_with(it));
        let mut found = results.files().filter(|it| fits(it.0));
        match (found.next(), found.next()) {
            (None, _) => {}
            (Some(only), None) => return Ok(only),
            (Some((one, _)), Some((other, _))) => {
                bail!("--gvcf-from takes one gVCF, and it has written both {one} and {other}")
            }
        }
    }
    bail!("it has written no gVCF for --gvcf-from, such as {{out}}/calls.g.vcf.gz")
}
