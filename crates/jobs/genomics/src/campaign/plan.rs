//! A source for each set of the sheet's rows, a group for each sample, and what all depend on.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use logstep_align::{AltContigs, Genome};
use logstep_api::{Input, Layout, Plan, Setting, Source, parallel};
use logstep_io::fs::unreadable;

use super::{Caller, Campaign, finished, reuse, work::Rows};
use crate::{
    Options,
    archive::{Catalogue, provenance::Edition},
    bam, bcftools, cram, digests, index,
    sheet::{Folders, Format, RowSet, Sheet},
    study::{self, Provenance, Study, TARGETS},
};

/// The folders that the job delivers for the samples in `own` are not reused. With the data of a `saved`
/// plan, outputs that this has reused may be gone.
pub fn make(
    reference: &Path,
    sheet: &Path,
    options: &Options,
    own: &BTreeSet<String>,
    saved: Option<&[u8]>,
) -> Result<Plan> {
    let folders = Folders::new(crate::sheet::folder_of(sheet));
    let (mut plan, sheet, study) = without_sources(reference, sheet, options, say)?;
    // A CRAM file would pass the wrong libraries on.
    if options.cram || !options.keep_duplicates {
        check_top_ups(&sheet, &folders)?;
    }
    let (candidates, editions) = match saved {
        Some(saved) => candidates_after(saved, &study, options, own)?,
        None => {
            let outputs = reuse::Outputs::open(&study, options, own)?;
            (outputs.find(&study.samples)?, outputs.editions)
        }
    };
    plan.sources = sources(&sheet, &study, options, candidates)?;
    plan.group_names.clone_from(&sheet.samples);
    let (mut offsets, mut rows) = (Vec::new(), Vec::new());
    for own in plan.sources.chunk_by(|a, b| a.group == b.group).filter(|_| options.may_reuse()) {
        offsets.extend((rows.len() as u64).to_le_bytes());
        rows.extend_from_slice(&own[0].data);
    }
    plan.data = postcard::to_stdvec(&(offsets, rows, &study, &editions))?;
    if options.cram {
        plan.inputs.extend(lane_names(&study, &plan.sources)?);
    }
    Ok(plan)
}

/// [Checks](bam::check_libraries) each sample that names a library, but not for all its BAM files. Once files of one are gone, it is too late.
fn check_top_ups(sheet: &Sheet, folders: &Folders) -> Result<()> {
    let all = sheet.row_sets();
    let is_mixed = |sets: &&[RowSet]| {
        let libraries = || sets.iter().flat_map(RowSet::libraries);
        libraries().any(|it| it == (Format::Bam, "")) && libraries().any(|it| !it.1.is_empty())
    };
    let check = |sets: &&[RowSet]| {
        let lanes = sets.iter().map(|it| it.lanes(folders)).collect::<Result<Vec<_>>>();
        let Ok(lanes) = reuse::unless_trouble(lanes)? else { return Ok(()) };
        let lanes = Vec::from_iter(lanes.into_iter().flatten());
        bam::check_libraries(&sheet.samples[sets[0].sample() as usize], &lanes, folders.root())
    };
    let mixed = Vec::from_iter(all.chunk_by(|a, b| a.sample() == b.sample()).filter(is_mixed));
    parallel::map_on(8, &mixed, check).into_iter().collect()
}

/// Takes what the outputs that are gone had for each sample from a `saved` plan. A saved sample is then unchanged.
/// Any other that needs such an output fails as it is listed.
fn candidates_after(
    saved: &[u8],
    study: &Study,
    options: &Options,
    own: &BTreeSet<String>,
) -> Result<(Vec<reuse::Candidates>, Vec<Edition>)> {
    let (mut left, mut gone) = (Options { reuse: Vec::new(), ..options.clone() }, Vec::new());
    for output in &options.reuse {
        let is_there = output.try_exists().with_context(|| unreadable(output))?;
        if is_there { &mut left.reuse } else { &mut gone }.push(output.clone());
    }
    let outputs = reuse::Outputs::open(study, &left, own)?;
    let (mut all, mut unknown) = (outputs.find(&study.samples)?, gone.clone());
    let (earlier, is_own_gone) = (study_in(saved)?, has_lost_own_output(saved, options)?);
    let earlier =
        HashMap::<_, _>::from_iter(earlier.samples.iter().zip(0..).map(|it| (&it.0.name, it)));
    for (sample, candidates) in study.samples.iter().zip(&mut all) {
        let Some(&(then, column)) = earlier.get(&sample.name) else { continue };
        let reuse::Candidates { mut named, own, .. } = rows_to_reuse(saved, column)?.candidates;
        named.retain(|it| gone.iter().any(|gone| it.archived.output.starts_with(gone)));
        unknown.retain(|gone| !named.iter().any(|it| it.archived.output.starts_with(gone)));
        let is_as_before = (then.paths, then.libraries) == (sample.paths, sample.libraries);
        ensure!(named.is_empty() || is_as_before, "sample {} has other rows", sample.name);
        // Other evidence is weighed as if the job's own had never been there.
        if is_own_gone && is_as_before && candidates.is_empty() {
            candidates.own = own;
        }
        candidates.named.extend(named);
        let place_of = |output: &Path| options.reuse.iter().position(|it| output.starts_with(it));
        candidates.named.sort_by_key(|it| place_of(&it.archived.output));
    }
    ensure!(unknown.is_empty(), "the saved work has reused nothing of {unknown:?}");
    Ok((all, [outputs.editions, editions_in(saved)?].concat()))
}

/// Whether a `saved` plan has evidence from the output that it was to replace, and that is gone.
pub fn has_lost_own_output(saved: &[u8], options: &Options) -> Result<bool> {
    let Some(output) = &options.replaces else { return Ok(false) };
    let mut all = (0..).map_while(|column| rows_to_reuse(saved, column).ok());
    Ok(!output.try_exists().with_context(|| unreadable(output))?
        && all.any(|it| !it.candidates.own.candidates.is_empty()))
}

/// The study in a plan's `data`.
pub fn study_in(data: &[u8]) -> Result<Study> {
    Ok(postcard::from_bytes::<(&[u8], &[u8], _)>(data)?.2)
}

/// Those of the outputs that `--reuse` names, as the plan has found them.
pub fn editions_in(data: &[u8]) -> Result<Vec<Edition>> {
    Ok(postcard::from_bytes::<(&[u8], &[u8], Study, _)>(data)?.3)
}

/// The rows of a `sample` that may be reused. Its item does without them, since an edit of the sheet may
/// move them and change nothing.
pub fn rows_to_reuse(data: &[u8], sample: u32) -> Result<Rows> {
    // A table of offsets, so that no task goes through the rows of all samples.
    let (offsets, rows): (&[u8], &[u8]) = postcard::from_bytes(data)?;
    let start = offsets.as_chunks().0.get(sample as usize).copied().map(u64::from_le_bytes);
    let own = start.and_then(|start| rows.get(start as usize..));
    Ok(postcard::from_bytes(own.context("the plan lacks a sample's rows")?)?)
}

/// See [`Job::plan_by_output`](logstep_api::Job::plan_by_output).
pub fn by_output(
    reference: &Path,
    sheet: &Path,
    options: &Options,
    output: &Path,
    folders: &Folders,
) -> Result<Option<Plan>> {
    if Catalogue::is_gone(output)? {
        return Ok(None);
    }
    let (plan, sheet, study) = without_sources(reference, sheet, options, say)?;
    finished::check_samples((&sheet, &study), options, output, folders)?;
    Ok(Some(plan))
}

fn say(line: &str) {
    logstep_api::print_line(&format!("logstep: {line}"));
}

pub fn without_sources(
    reference: &Path,
    sheet: &Path,
    options: &Options,
    say: fn(&str),
) -> Result<(Plan, Sheet, Study)> {
    let manifest = index::check(reference)?;
    let named = [reference, sheet].map(Path::to_owned);
    let sheet = Sheet::read(sheet)?;
    let genome = Genome::open(reference)?;
    let roles = manifest.roles(reference, &genome)?;
    if !options.is_quiet {
        say(&roles.summary(reference, &genome));
    }
    let (mut study, warnings) = Study::new(&sheet, &genome, &roles, options)?;
    let warnings = roles.warning(reference, &genome).into_iter().chain(warnings);
    warnings.for_each(|warning| say(&format!("warning: {warning}")));

    if let Some(odd) = sheet.samples.iter().find(|name| options.gvcf && name.contains('/')) {
        anyhow::bail!("--gvcf cannot name a file for sample {odd:?}: rename it in the sheet");
    }
    if options.cram {
        cram::describe_files(&sheet, options.cram_version, &mut study)?;
    }

    (study.index_kind, study.alt_contigs) = (manifest.kind(), roles.listed.clone());
    let mut inputs = evidence_inputs(&manifest, &study.alt_contigs, options.caller)?;
    inputs.extend(study.karyotype.chosen_mitochondrion(&genome));
    study.provenance = provenance(&inputs, &study, options)?;
    let second_copies = study.shun_second_copies(roles.unlisted(&genome))?;
    let novelties = super::novelties::of(&study, second_copies.as_ref());
    inputs.extend(second_copies);

    let plan = Plan {
        stages: 3,
        novelties,
        inputs,
        shared: index::files(reference, manifest.kind()),
        checksums: manifest.checksums(reference),
        settings: study.settings()?,
        scripts: named
            .into_iter()
            .chain(options.targets.clone())
            .chain(options.par.clone())
            .chain(options.input_reference.clone())
            .chain(options.ped.clone())
            .collect(),
        layout: Layout::Joined(Campaign::VCF.into()),
        ..Plan::new(0)
    };
    Ok((plan, sheet, study))
}

/// What a sample's evidence depends on, apart from its reads and the options.
fn evidence_inputs(
    index: &index::Manifest,
    alt_contigs: &AltContigs,
    caller: Caller,
) -> Result<Vec<Input>> {
    let alt_contigs = match alt_contigs.spans() {
        [] => "none".into(),
        spans => format!("{} contigs ({})", spans.len(), study::digest(&spans)?),
    };
    let mut inputs = vec![
        Input::of_all_tasks("the reference", format!("{} bases ({})", index.bases, index.digest)),
        Input::of_all_tasks("the index's fast path", index.fast_path),
        Input::of_all_tasks(crate::archive::INDEX_DIGEST, index.digest_of_files()),
        Input::of_all_tasks("the list of ALT contigs", alt_contigs),
    ];
    if caller == Caller::Bcftools {
        inputs.push(Input::of_all_tasks(bcftools::NAME, bcftools::version()?));
    }
    Ok(inputs)
}

fn provenance(inputs: &[Input], study: &Study, options: &Options) -> Result<Provenance> {
    let inputs = inputs.iter().map(|input| (input.name.clone(), input.version.clone()));
    let targets = Setting::new(TARGETS, study.describe_targets()?);
    let settings = options.evidence_settings().into_iter().chain([targets, digests::evidence()]);
    Ok(inputs.chain(settings.map(|setting| (setting.name, setting.value))).collect())
}

fn sources(
    sheet: &Sheet,
    study: &Study,
    options: &Options,
    candidates: Vec<reuse::Candidates>,
) -> Result<Vec<Source>> {
    let replaces_its_input =
        options.reuse.iter().any(|it| super::reused_folders::is_destination(it, options));
    let (mut sets, mut sources) = (sheet.row_sets().into_iter().peekable(), Vec::new());
    for ((number, sample), candidates) in (0..).zip(&study.samples).zip(candidates) {
        let sets = std::iter::from_fn(|| sets.next_if(|set| set.sample() == number)).collect();
        sources.extend(Rows::sources(
            &sample.name,
            sets,
            (candidates, replaces_its_input),
            options,
        )?);
    }
    Ok(sources)
}

/// Under `--cram`, each of a sample's tasks depends on the names of all its lanes.
fn lane_names(study: &Study, sources: &[Source]) -> Result<Vec<Input>> {
    let (mut inputs, mut end) = (Vec::new(), 0);
    for (sample, own) in study.samples.iter().zip(sources.chunk_by(|a, b| a.group == b.group)) {
        let tasks = end..end + own.len() as u64 * Source::MAX_TASKS;
        end = tasks.end;
        let name = format!("the list of the lanes of {}", sample.name);
        let version = format!("{} names ({})", sample.lanes.len(), study::digest(&sample.lanes)?);
        inputs.push(Input { name, version, bytes: 0, tasks });
    }
    Ok(inputs)
}
