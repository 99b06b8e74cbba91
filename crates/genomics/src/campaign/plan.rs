//! A task for each slice of a lane, a group for each sample, and what each of them depends on.

use std::path::Path;

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Input, Layout, Plan};
use xxhash_rust::xxh3::xxh3_64;

use super::{Caller, Campaign, tasks::Tasks};
use crate::{Options, bcftools, cram, index, sheet::Sheet, study::Study};

pub fn make(reference: &Path, sheet: &Path, options: &Options) -> Result<Plan> {
    let manifest = index::check(reference)?;
    let mut sheet = Sheet::read(sheet)?;
    sheet.lanes = sheet.lanes.into_iter().flat_map(|lane| lane.slices(options.task_size)).collect();
    let (mut study, warnings) = Study::new(&sheet, &Genome::open(reference)?, options)?;
    warnings.iter().for_each(|warning| eprintln!("logstep: warning: {warning}"));

    if let Some(odd) = sheet.samples.iter().find(|name| options.gvcf && name.contains('/')) {
        anyhow::bail!("--gvcf cannot name a file for sample {odd:?}: rename it in the sheet");
    }
    let mut settings = study.settings()?;
    if options.cram {
        settings.push(cram::plan(&sheet, &mut study)?);
    }

    let tasks = sheet.lanes.len() as u64;
    let lanes = || (0..tasks).zip(&sheet.lanes);
    let mut firsts: Vec<_> = lanes().map(|(task, lane)| (lane.sample, task)).collect();
    firsts.dedup_by_key(|&mut (sample, _)| sample);
    let groups: Vec<u64> = firsts.into_iter().map(|(_, task)| task).collect();

    let of_all =
        |name: &str, version| Input { name: name.into(), version, bytes: 0, tasks: 0..tasks };
    let roster = xxh3_64(&postcard::to_stdvec(&(&sheet.samples, &groups))?);
    let roster = format!("{} samples in {tasks} tasks ({roster:016x})", groups.len());
    let genome = format!("{} bases ({})", manifest.bases, manifest.digest);
    let mut inputs = vec![of_all("the reference", genome)];
    inputs.push(of_all("the list of ALT contigs", index::check_alt_contigs(reference)?));
    if options.caller == Caller::Bcftools {
        inputs.push(of_all("bcftools", bcftools::version()?));
    }
    study.provenance = inputs.iter().map(|it| (it.name.clone(), it.version.clone())).collect();
    study.provenance.extend([
        ("the evidence's version".into(), super::VERSION.to_string()),
        ("--caller".into(), options.caller.to_string()),
        ("--keep-duplicates".into(), options.keep_duplicates.to_string()),
        ("--targets".into(), study.describe_targets()?),
    ]);
    inputs.push(of_all("the sheet's list of samples", roster));
    // One for each file, even of a pattern, so that mending a file undoes no other's work.
    let mut sequences = Vec::new();
    for (task, lane) in lanes().filter(|(_, lane)| lane.slice.index == 0) {
        let tasks = task..task + lane.slice.count;
        inputs.extend(
            lane.files.iter().map(|(path, stamp)| Input::file(path, *stamp, tasks.clone())),
        );
        sequences.extend((lane.slice.count > 1).then_some(tasks));
    }

    Ok(Plan {
        groups,
        sequences,
        stages: 2,
        inputs,
        shared: index::shared_files(reference),
        settings,
        layout: Layout::Joined(Campaign::VCF.into()),
        data: Tasks::encode(&study, &sheet.lanes)?,
        ..Plan::new(tasks)
    })
}
