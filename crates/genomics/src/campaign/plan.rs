//! A task for each lane, a group for each sample, and what each of them depends on.

use std::path::Path;

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Input, Layout, Plan};
use xxhash_rust::xxh3::xxh3_64;

use super::{Caller, Campaign, tasks::Tasks};
use crate::{Options, bcftools, cram, index, sheet::Sheet, study::Study};

pub fn make(reference: &Path, sheet: &Path, options: &Options) -> Result<Plan> {
    let manifest = index::check(reference)?;
    let sheet = Sheet::read(sheet)?;
    hint_at_splitting(&sheet);
    let (mut study, warnings) = Study::new(&sheet, &Genome::open(reference)?, options)?;
    warnings.iter().for_each(|warning| eprintln!("logstep: warning: {warning}"));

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
    let roster = format!("{} samples in {tasks} lanes ({roster:016x})", groups.len());
    let genome = format!("{} bases ({})", manifest.bases, manifest.digest);
    let mut inputs =
        vec![of_all("the reference", genome), of_all("the sheet's list of samples", roster)];
    inputs.push(of_all("the list of ALT contigs", index::check_alt_contigs(reference)?));
    if options.caller == Caller::Bcftools {
        inputs.push(of_all("bcftools", bcftools::version()?));
    }
    // One for each file, even of a pattern, so that mending a file undoes no other's work.
    for (task, lane) in lanes() {
        inputs.extend(
            lane.files.iter().map(|(path, stamp)| Input::file(path, *stamp, task..task + 1)),
        );
    }

    Ok(Plan {
        groups,
        stages: 2,
        inputs,
        shared: index::shared_files(reference),
        settings,
        layout: Layout::Joined(Campaign::VCF.into()),
        data: Tasks::encode(&study, &sheet.lanes)?,
        ..Plan::new(tasks)
    })
}

/// A lane is a poor task if it takes minutes, or is long and a good part of the whole job.
fn hint_at_splitting(sheet: &Sheet) {
    let total: u64 = sheet.lanes.iter().map(|lane| lane.bytes()).sum();
    let limit = (total / 16).clamp(32 << 20, 256 << 20);
    let largest = sheet.lanes.iter().max_by_key(|lane| lane.bytes());
    if let Some(lane) = largest.filter(|lane| lane.bytes() > limit) {
        eprintln!(
            "logstep: hint: the lane of {} has {} MiB, which one node must align alone and cannot \
             save half-way. `logstep split` cuts such lanes into tasks.",
            lane.files[0].0.display(),
            lane.bytes() >> 20
        );
    }
}
