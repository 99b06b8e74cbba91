//! `--gvcf-from`: a command's gVCF goes to the cohort in place of the sample's evidence.
//!
//! That evidence is still written as ever, and so is all that comes of it alone: the sample's QC and its copy numbers.

use std::{fs::File, path::PathBuf};

use anyhow::{Context as _, Result, bail};
use logstep_api::Emit;
use logstep_io::fs::unreadable;

use super::{Task, results::Held};
use crate::{
    archive::Maker,
    baseline::{Counter, Level},
    campaign::imports,
    crew::Crew,
    evidence::Evidence,
    grid::Blocks,
    maker,
    spool::Spool,
};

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
        let spool = Spool::new(cx.scratch_bytes() / 8, cx.scratch_dir());
        let (mut emitted, mut levels) = (Ok(()), Levels::new(spool));
        let send = |window, evidence: &[u8]| {
            cx.note_progress();
            let (key, order) = blocks.place(window, column);
            emitted = out
                .emit_ordered(&key.encode(), order, evidence)
                .and_then(|()| levels.add(window, evidence));
            anyhow::ensure!(emitted.is_ok(), "the reading has been given up");
            Ok(())
        };
        // Other samples' commands have the node's other cores.
        let alone = (&Crew::default(), 1);
        let header = imports::read((file, bytes), sample.sex, (letters, study), alone, send, cx);
        // The engine's own errors are not the file's.
        emitted?;
        if header.is_ok() {
            levels.send(Counter::new(column, study, letters.0.size()), out)?;
        }
        let header = header.with_context(|| format!("--gvcf-from cannot take its {file_name}"));
        Ok(maker::of_gvcf(&self.unless_the_systems(name, header)?.0.source))
    }
}

/// The depths of a gVCF of logstep's own, by which the cohort finds unreliable regions. Its windows may come in any order.
struct Levels<'a> {
    /// Each value is a run of consecutive windows.
    runs: Spool<'a>,
    /// The first window of each.
    firsts: Vec<u32>,
    open: Vec<(u32, Level)>,
    evidence: Evidence,
}

impl<'a> Levels<'a> {
    const LONGEST_RUN: usize = 1024;

    fn new(runs: Spool<'a>) -> Self {
        Self { runs, firsts: Vec::new(), open: Vec::new(), evidence: Evidence::default() }
    }

    fn add(&mut self, window: u32, evidence: &[u8]) -> Result<()> {
        self.evidence.decode_sites(evidence)?;
        let Some(level) = Level::of(&self.evidence) else { return Ok(()) };
        let follows = self.open.last().is_some_and(|it| it.0 + 1 == window);
        if !follows || self.open.len() == Self::LONGEST_RUN {
            self.end_run()?;
        }
        self.open.push((window, level));
        Ok(())
    }

    fn end_run(&mut self) -> Result<()> {
        let Some(&(first, _)) = self.open.first() else { return Ok(()) };
        self.firsts.push(first);
        self.runs.push(&postcard::to_stdvec(&std::mem::take(&mut self.open))?)
    }

    /// Has the `counter` tell the blocks.
    fn send(mut self, mut counter: Counter, out: &mut dyn Emit) -> Result<()> {
        self.end_run()?;
        let mut numbers = Vec::from_iter(0..self.firsts.len());
        numbers.sort_unstable_by_key(|&it| self.firsts[it]);
        for number in numbers {
            self.runs.for_each(number..number + 1, |_, bytes| {
                let run: Vec<(u32, Level)> = postcard::from_bytes(bytes)?;
                run.into_iter().try_for_each(|(window, level)| counter.add(window, level, out))
            })?;
        }
        counter.finish(out)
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
