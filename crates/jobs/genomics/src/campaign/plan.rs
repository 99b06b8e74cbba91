//! A source for each set of the sheet's rows, a group for each sample, and what all depend on.

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use logstep_align::{AltContigs, Genome, IndexKind};
use logstep_api::{Input, Layout, Plan, Setting, Source, parallel};
use logstep_io::fs::unreadable;
use serde::{Deserialize, Serialize};

use super::{
    Caller, Campaign, finished,
    gone::Project,
    imports, kept, key,
    reuse::{self, Candidates},
    work::Rows,
};
use crate::{
    Options,
    archive::{Catalogue, REFERENCE, unless_trouble},
    bam, bcftools, cram, digests,
    index::{self, Roles, Sharing, Unindexed},
    sheet::{EvidenceId, Folders, Format, Row, RowSet, Sheet},
    study::{self, Provenance, Study, TARGETS},
};

/// What a plan's data has after its study.
#[derive(Default, Serialize, Deserialize)]
struct Rest {
    /// Each sample's [pin](study::Sample::pin).
    pins: Vec<Option<EvidenceId>>,
    /// How many samples of the earlier outputs, or of the job's last launch, the sheet has under no name.
    dropped: usize,
    /// See [`Project::way_to_sheet`].
    way_to_sheet: Option<PathBuf>,
    /// See [`Study::given_sites`].
    given_sites: Option<String>,
    sharing: Sharing,
    /// Whether each sample [has FASTQ files](study::Sample::has_fastq).
    have_fastq: Vec<bool>,
    /// What the planner's `$PATH` has for each command of `--each`.
    programs: Vec<Vec<PathBuf>>,
    /// See [`study::Karyotype::chosen_sex_chromosomes`].
    sex_chromosomes: Option<String>,
}

/// The folders that the job delivers for the samples in `own` are not reused. `saved` is the data of the last launch's
/// plan, if there has been one. If it `may_lack_outputs`, those that this has reused may be gone.
pub fn make(
    reference: &Path,
    project @ Project { options, folders, .. }: Project,
    (own, programs): (&BTreeSet<String>, &[Vec<PathBuf>]),
    (saved, may_lack_outputs): (Option<&[u8]>, bool),
) -> Result<Plan> {
    let (mut plan, sheet, mut study) = without_sources(reference, project.sheet, options, say)?;
    // A CRAM file would pass the wrong libraries on.
    if options.cram || options.finds_duplicates() {
        check_top_ups(&sheet, folders)?;
    }
    // Another build's plan may not decode.
    let earlier = saved.and_then(|saved| decode(saved).ok());
    let (mut left, mut gone) = (Options { reuse: Vec::new(), ..options.clone() }, Vec::new());
    for output in &options.reuse {
        let is_gone = match may_lack_outputs {
            true => !output.try_exists().with_context(|| unreadable(output))?,
            false => matches!(output.try_exists(), Ok(false)),
        };
        if is_gone { &mut gone } else { &mut left.reuse }.push(output.clone());
    }
    if !(may_lack_outputs || gone.is_empty() || only_commands_are_left((&sheet, &study), project)?)
    {
        left.reuse.clone_from(&options.reuse);
    }
    let outputs = reuse::Outputs::open(&study, &left, own)?;
    let mut candidates = outputs.find(&mut study)?;
    if let Some(saved) = saved.filter(|_| may_lack_outputs) {
        add_saved_candidates(saved, &gone, (&mut study, &mut candidates), options)?;
    }
    for ((sample, pin), candidates) in study.samples.iter().zip(&sheet.pins).zip(&candidates) {
        let place = || format!("{}: line {}", project.sheet.display(), pin.line);
        candidates.check_pinned(sample, pin, project).with_context(place)?;
    }
    imports::check_mix(&sheet, &candidates, options)?;
    kept::check_none_is_lost((&sheet, &study.samples), &candidates, project)?;
    let mut dropped = outputs.names();
    dropped.extend(earlier.iter().flat_map(|it| &it.0.samples).map(|it| &*it.name));
    let former_names =
        candidates.iter().flat_map(|it| &it.all).filter(|it| it.has_id || it.has_same_rows());
    for name in sheet.samples.iter().chain(former_names.map(|it| &it.sample)) {
        dropped.remove(&**name);
    }
    let (pins, dropped) = (study.samples.iter().map(|it| it.pin).collect(), dropped.len());
    let rest = Rest {
        pins,
        dropped,
        way_to_sheet: Some(project.way_to_sheet()?),
        given_sites: study.given_sites.clone(),
        sharing: study.sharing,
        programs: programs.to_vec(),
        sex_chromosomes: study.karyotype.chosen_sex_chromosomes.clone(),
        have_fastq: study.samples.iter().map(|it| it.has_fastq).collect(),
    };

    // No listing has the files that evidence stands for, and `--overwrite` must not delete them.
    for (number, _) in
        (0..).zip(&candidates).filter(|(_, it)| !it.all.is_empty() && options.replaces.is_some())
    {
        let named = sheet.rows_of(number).iter().flat_map(Row::named_results);
        plan.scripts.extend(named.map(|it| folders.root().join(it)));
    }
    plan.sources = sources(&sheet, &study, options, candidates)?;
    if let Some((earlier, Rest { way_to_sheet, .. })) = &earlier {
        let is_another_sheet = way_to_sheet.is_some() && *way_to_sheet != rest.way_to_sheet;
        project.check_samples_are_the_same((earlier, is_another_sheet), &study, &plan.sources)?;
    }
    plan.group_names.clone_from(&sheet.samples);
    let (mut offsets, mut rows) = (Vec::new(), Vec::new());
    for own in plan.sources.chunk_by(|a, b| a.group == b.group).filter(|_| options.may_reuse()) {
        offsets.extend((rows.len() as u64).to_le_bytes());
        rows.extend_from_slice(&own[0].data);
    }
    plan.data = postcard::to_stdvec(&(offsets, rows, &study, rest))?;
    if options.cram {
        plan.inputs.extend(lane_names(&study, &plan.sources)?);
    }
    Ok(plan)
}

/// Whether `--overwrite` has only the results of `--each` to check, since the old output has each sample as the sheet does.
/// Like any finished job, it then needs no folder of `--reuse`.
fn only_commands_are_left(samples: (&Sheet, &Study), project: Project) -> Result<bool> {
    let Options { replaces: Some(output), each, .. } = project.options else { return Ok(false) };
    Ok(each.is_given()
        && unless_trouble(finished::check_samples(samples, output, project))?.is_ok())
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
        let Ok(lanes) = unless_trouble(lanes)? else { return Ok(()) };
        let lanes = Vec::from_iter(lanes.into_iter().flatten());
        bam::check_libraries(&sheet.samples[sets[0].sample() as usize], &lanes, folders.root())
    };
    let mixed = Vec::from_iter(all.chunk_by(|a, b| a.sample() == b.sample()).filter(is_mixed));
    parallel::map_on(8, &mixed, check).into_iter().collect()
}

/// Takes what the outputs that are `gone`, and the job's own if that is, had for each sample from a `saved` plan. A saved
/// sample is then unchanged. Any other that needs such an output fails as it is listed.
fn add_saved_candidates(
    saved: &[u8],
    gone: &[PathBuf],
    (study, all): (&mut Study, &mut [Candidates]),
    options: &Options,
) -> Result<()> {
    let (earlier, is_own_gone) = (study_in(saved)?, has_lost_own_output(saved, options)?);
    let earlier =
        HashMap::<_, _>::from_iter(earlier.samples.iter().zip(0..).map(|it| (&it.0.name, it)));
    let mut unknown = gone.to_vec();
    for (sample, candidates) in study.samples.iter_mut().zip(all) {
        let Some(&(then, column)) = earlier.get(&sample.name) else { continue };
        let had = rows_to_reuse(saved, column)?.candidates.all;
        unknown.retain(|gone| !had.iter().any(|it| it.archived.output.starts_with(gone)));
        if sample.pin.is_some() && sample.pin == then.pin && candidates.all.is_empty() {
            (sample.paths, sample.libraries, sample.lanes) =
                (then.paths, then.libraries, then.lanes.clone());
        }
        if (then.pin, then.paths, then.libraries) == (sample.pin, sample.paths, sample.libraries) {
            let takes_own = is_own_gone && candidates.all.is_empty();
            candidates.all.extend(had.into_iter().filter(|it| match it.is_own {
                true => takes_own,
                false => gone.iter().any(|gone| it.archived.output.starts_with(gone)),
            }));
        }
    }
    ensure!(unknown.is_empty(), "the saved work has reused nothing of {unknown:?}");
    Ok(())
}

/// Whether a `saved` plan has evidence from the output that it was to replace, and that is gone.
pub fn has_lost_own_output(saved: &[u8], options: &Options) -> Result<bool> {
    let Some(output) = &options.replaces else { return Ok(false) };
    let mut all = (0..).map_while(|column| rows_to_reuse(saved, column).ok());
    Ok(!output.try_exists().with_context(|| unreadable(output))?
        && all.any(|rows| rows.candidates.all.iter().any(|it| it.is_own)))
}

/// The study in a plan's `data`.
pub fn study_in(data: &[u8]) -> Result<Study> {
    let (mut study, Rest { pins, given_sites, sharing, have_fastq, sex_chromosomes, .. }) =
        decode(data)?;
    study.karyotype.chosen_sex_chromosomes = sex_chromosomes;
    (study.given_sites, study.sharing) = (given_sites, sharing);
    study.samples.iter_mut().zip(pins).for_each(|(sample, pin)| sample.pin = pin);
    study.samples.iter_mut().zip(have_fastq).for_each(|(sample, has)| sample.has_fastq = has);
    Ok(study)
}

/// The programs that the commands of a plan's `data` are to find on `$PATH`.
pub fn programs_in(data: &[u8]) -> Result<Vec<Vec<PathBuf>>> {
    Ok(decode(data)?.1.programs)
}

/// How many samples the sheet of a plan's `data` has dropped.
pub fn dropped_in(data: &[u8]) -> Result<usize> {
    Ok(decode(data)?.1.dropped)
}

fn decode(data: &[u8]) -> Result<(Study, Rest)> {
    let ((_, _, study), rest) = postcard::take_from_bytes::<(&[u8], &[u8], _)>(data)?;
    // 4d26361e's plans lack the last field, for which a zero stands, and those before it have none of them.
    Ok((study, postcard::from_bytes(&[rest, &[0]].concat()).unwrap_or_default()))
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
pub fn by_output(reference: &Path, output: &Path, project: Project) -> Result<Option<Plan>> {
    if Catalogue::is_gone(output)? {
        return Ok(None);
    }
    let (plan, sheet, study) = without_sources(reference, project.sheet, project.options, say)?;
    finished::check_samples((&sheet, &study), output, project)?;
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
    let named = [reference, sheet].map(Path::to_owned);
    let sheet = Sheet::read(sheet)?;
    imports::check_options(&sheet, options)?;
    let Reference { genome, roles, mut inputs, sharing, manifest } =
        Reference::open(reference, &sheet, options)?;
    if !options.is_quiet {
        say(&roles.summary(reference, &genome));
    }
    let study = Study::new(&sheet, &genome, &roles, options);
    let (mut study, warnings) = genome.check_fetches().and(study)?;
    let warnings = roles.warning(reference, &genome).into_iter().chain(warnings);
    warnings.for_each(|warning| say(&format!("warning: {warning}")));

    if let Some(odd) = sheet.samples.iter().find(|name| options.gvcf && name.contains('/')) {
        anyhow::bail!("--gvcf cannot name a file for sample {odd:?}: rename it in the sheet");
    }
    check_lengths(&sheet.samples, options)?;
    let is_unfit = |name: &&String| name.contains(' ') || name.starts_with('#') || *name == "0";
    if let Some(odd) = sheet.samples.iter().find(is_unfit).filter(|_| options.pgen) {
        anyhow::bail!(
            "--pgen cannot name sample {odd:?}, since plink2 takes no name that has a space, starts \
             with # or is 0: rename it in the sheet"
        );
    }
    if options.each.is_given() {
        super::each::check_names(&sheet.samples)?;
    }
    if options.cram {
        cram::describe_files(&sheet, options.cram_version, &mut study)?;
    }

    study.index_kind = manifest.as_ref().map(index::Manifest::kind).unwrap_or_default();
    (study.alt_contigs, study.sharing) = (roles.listed.clone(), sharing);
    inputs.extend(study.karyotype.chosen_mitochondrion(&genome));
    study.provenance = provenance(&inputs, &study, options)?;
    let second_copies = study.shun_second_copies(roles.unlisted(&genome))?;
    let novelties = super::novelties::of(&study, second_copies.as_ref());
    inputs.extend(second_copies);
    if !aligns_any(&sheet, options) {
        do_without_index(&mut inputs, reference)?;
    }

    let shared = sharing.files(reference, study.index_kind);
    let mut checksums = manifest.map(|it| it.checksums(reference)).unwrap_or_default();
    checksums.retain(|file, _| shared.contains(file));
    let plan = Plan {
        stages: 3,
        novelties,
        inputs,
        shared,
        checksums,
        settings: study.settings()?,
        scripts: named
            .into_iter()
            .chain(options.targets.clone())
            .chain(options.sites.clone())
            .chain(options.par.clone())
            .chain(options.input_reference.clone())
            .chain(options.ped.clone())
            .collect(),
        layout: Layout::Joined(Campaign::VCF.into()),
        ..Plan::new(0)
    };
    Ok((plan, sheet, study))
}

/// Refuses any of the `samples` whose name is too long for the files that these `options` name after it.
fn check_lengths(samples: &[String], options: &Options) -> Result<()> {
    const LONGEST_FILE_NAME: usize = 255;
    let longest_endings =
        [(options.gvcf, "--gvcf", ".g.vcf.gz.tbi"), (options.cram, "--cram", ".cram.crai")];
    for (is_given, option, ending) in longest_endings {
        let most = LONGEST_FILE_NAME - ending.len();
        if let Some(long) = samples.iter().find(|name| is_given && name.len() > most) {
            anyhow::bail!(
                "{option} cannot name a file for sample {long:?}, which has over {most} bytes: rename it in the sheet"
            );
        }
    }
    Ok(())
}

fn aligns_any(sheet: &Sheet, options: &Options) -> bool {
    sheet.rows.iter().any(|it| it.is_fastq() || !it.is_gvcf() && !options.keep_alignments)
}

/// Leaves the letters of `reference` as all that tasks depend on of it, from whichever of its files they come.
fn do_without_index(inputs: &mut Vec<Input>, reference: &Path) -> Result<()> {
    inputs.retain(|it| !key::OF_ALIGNER.contains(&it.name.as_str()));
    inputs.extend(key::OF_ALIGNER.map(Input::unused));
    let reference = std::path::absolute(reference)?;
    let files = index::files(&reference, IndexKind::Fast).into_iter().chain([reference]);
    inputs.extend(files.map(|it| Input::unused(&it.display().to_string())));
    Ok(())
}

/// What a campaign takes of its reference.
struct Reference {
    genome: Genome,
    roles: Roles,
    /// What a sample's evidence depends on.
    inputs: Vec<Input>,
    sharing: Sharing,
    manifest: Option<index::Manifest>,
}

impl Reference {
    /// It needs an index only if the `sheet` has reads to align.
    fn open(path: &Path, sheet: &Sheet, options: &Options) -> Result<Self> {
        let has_reads = aligns_any(sheet, options);
        if !has_reads && !index::is_indexed(path)? {
            let Unindexed { genome, roles, digest } = Unindexed::read(path)?;
            let inputs = vec![reference_input(genome.size(), &digest)];
            return Ok(Self { genome, roles, inputs, sharing: Sharing::Fasta, manifest: None });
        }
        let (manifest, genome) = (index::check(path)?, Genome::read(path)?);
        let roles = manifest.roles(path, &genome)?;
        let inputs = evidence_inputs(&manifest, &roles.listed, options.caller)?;
        // The output names the arrays that the index knows, if its samples were aligned.
        let aligns_nothing = !has_reads && !sheet.rows.is_empty();
        let sharing = if aligns_nothing { Sharing::Letters } else { Sharing::Index };
        Ok(Self { genome, roles, inputs, sharing, manifest: Some(manifest) })
    }
}

fn reference_input(bases: u64, digest: &str) -> Input {
    Input::of_all_tasks(REFERENCE, format!("{bases} bases ({digest})"))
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
        reference_input(index.bases, &index.digest),
        Input::of_all_tasks(crate::archive::FAST_PATH, index.fast_path),
        Input::of_all_tasks(crate::archive::INDEX_DIGEST, index.digest_of_files()),
        Input::of_all_tasks(crate::archive::ALT_LIST, alt_contigs),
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
    candidates: Vec<Candidates>,
) -> Result<Vec<Source>> {
    let replaces_its_input =
        options.reuse.iter().any(|it| super::reused_folders::is_destination(it, options));
    let mut sources = Vec::new();
    for ((sample, sets), candidates) in
        (0..).zip(&study.samples).zip(sheet.sets_by_sample()).zip(candidates)
    {
        sources.extend(Rows::sources(sample, sets, (candidates, replaces_its_input), options)?);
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
