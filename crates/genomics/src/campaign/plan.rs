//! A source for each set of the sheet's rows, a group for each sample, and what all depend on.

use std::path::Path;

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Input, Layout, Plan, Source};
use xxhash_rust::xxh3::xxh3_64;

use super::{Caller, Campaign};
use crate::{
    Options, bcftools, cram, index,
    sheet::{RowSet, Sheet},
    study::Study,
};

pub fn make(reference: &Path, sheet: &Path, options: &Options) -> Result<Plan> {
    let manifest = index::check(reference)?;
    let sheet = Sheet::read(sheet)?;
    let (mut study, warnings) = Study::new(&sheet, &Genome::open(reference)?, options)?;
    warnings.iter().for_each(|warning| eprintln!("logstep: warning: {warning}"));

    if let Some(odd) = sheet.samples.iter().find(|name| options.gvcf && name.contains('/')) {
        anyhow::bail!("--gvcf cannot name a file for sample {odd:?}: rename it in the sheet");
    }
    let mut settings = study.settings()?;
    if options.cram {
        settings.push(cram::plan(&sheet, &mut study)?);
    }

    let roster = xxh3_64(&postcard::to_stdvec(&sheet.samples)?);
    let roster = format!("{} samples ({roster:016x})", sheet.samples.len());
    let genome = format!("{} bases ({})", manifest.bases, manifest.digest);
    let mut inputs = vec![Input::of_all_tasks("the reference", genome)];
    inputs
        .push(Input::of_all_tasks("the list of ALT contigs", index::check_alt_contigs(reference)?));
    if options.caller == Caller::Bcftools {
        inputs.push(Input::of_all_tasks("bcftools", bcftools::version()?));
    }
    study.provenance = inputs.iter().map(|it| (it.name.clone(), it.version.clone())).collect();
    study.provenance.extend([
        ("the evidence's version".into(), super::VERSION.to_string()),
        ("--caller".into(), options.caller.to_string()),
        ("--keep-duplicates".into(), options.keep_duplicates.to_string()),
        ("--targets".into(), study.describe_targets()?),
    ]);
    inputs.push(Input::of_all_tasks("the sheet's list of samples", roster));
    let source = |rows: RowSet| {
        let name =
            format!("{} of {}", rows.name().display(), sheet.samples[rows.sample() as usize]);
        Ok(Source { name, group: rows.sample().into(), data: postcard::to_stdvec(&rows)? })
    };

    Ok(Plan {
        stages: 2,
        inputs,
        shared: index::shared_files(reference),
        settings,
        layout: Layout::Joined(Campaign::VCF.into()),
        data: postcard::to_stdvec(&study)?,
        ..Plan::of_sources(sheet.row_sets().into_iter().map(source).collect::<Result<_>>()?)
    })
}
