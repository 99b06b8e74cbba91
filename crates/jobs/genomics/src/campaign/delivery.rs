//! `--deliver`: what a sample's own folder holds, and when one that is there already will do.
//!
//! Such a folder is an output of one sample, with that sample's files at its top. Nothing in it depends on
//! the rest of the cohort.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs, io,
    path::{Path, PathBuf},
    slice,
    sync::PoisonError,
};

use anyhow::{Context as _, bail, ensure};
use logstep_api::{
    Context, Delivered, Delivery, EVIDENCE_MANIFEST, Result,
    checksums::{LIST, List},
    parallel,
};
use logstep_io::fs::{if_present, unless_absent, unreadable};
use xxhash_rust::xxh3::Xxh3;

use super::{Campaign, finished, joint::SampleNote, plan, replaced, reuse::unless_trouble};
use crate::{
    Options,
    archive::{self, Candidate, Catalogue, Choice, Chunk, Manifest, Section},
    cram, digests,
    options::TASK_SIZE,
    qc,
    sheet::{RowSet, is_absence},
    study::{self, Provenance, Sample, Study},
};

/// The file that has a folder's [`settings`].
const SETTINGS: &str = "evidence/settings.json";

/// What a folder is held against, besides its sample's files.
struct Others {
    /// The evidence of `--reuse`, and of the output that is to be replaced.
    catalogue: Catalogue,
    /// Whether some that `--reuse` names are gone. They may have had files that are gone too.
    has_lost_outputs: bool,
    /// See [`Delivery::note_own`].
    own: BTreeSet<String>,
}

impl Delivery for Campaign {
    fn destination(&self) -> &Path {
        self.options.deliver.as_deref().unwrap_or(Path::new(""))
    }

    fn rename<'a>(&self, file: &'a str) -> &'a str {
        cram::delivered_name(file)
    }

    fn more_files(
        &self,
        slot: u32,
        notes: &[Vec<u8>],
        cx: &Context,
    ) -> Result<Vec<(String, Vec<u8>)>> {
        let study = self.study(cx)?;
        let sample = study.in_slot(slot, cx)?;
        let settings = serde_json::to_vec_pretty(&settings(sample, study, &self.options)?)?;
        let note = notes.first().map(|note| postcard::from_bytes(note)).transpose()?;
        let Some(SampleNote::Evidence(all)) = note else {
            bail!("{} has no evidence", sample.name)
        };
        let (profile, receipt, maker) = *all;
        Ok(vec![
            (SETTINGS.into(), settings),
            ("qc.tsv".into(), qc::own_tsv(sample, &profile, study).into_bytes()),
            Manifest::write(study, [(sample, (receipt, maker))])?,
        ])
    }

    fn could_have_delivered(&self, folder: &List) -> bool {
        folder.0.contains_key(SETTINGS)
    }

    fn check(&self, found: &[Delivered]) -> Result<Vec<Option<String>>> {
        if found.is_empty() {
            return Ok(Vec::new());
        }
        let (_, sheet, study) =
            plan::without_sources(&self.reference, &self.sheet, &self.options, |_| {})?;
        let sets = sheet.row_sets();
        let samples = study.samples.iter().zip(sets.chunk_by(|a, b| a.sample() == b.sample()));
        let samples: HashMap<_, _> = samples.map(|it| (it.0.name.as_str(), it)).collect();
        let own = self.own_deliveries.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let (named, replaced) = match found.iter().all(|it| it.is_from_saved_work) {
            true => Default::default(),
            false => {
                (outputs_to_reuse(&study, &self.options, &own)?, self.options.replaces.clone())
            }
        };
        let mut outputs = finished::those_left(named.clone())?;
        let has_lost_outputs = outputs.len() < named.len();
        if unless_trouble(Catalogue::open(replaced.as_slice(), None))?.is_ok() {
            outputs.extend(replaced);
        }
        let others = Others { catalogue: Catalogue::open(&outputs, None)?, has_lost_outputs, own };
        let check = |folder: &Delivered| {
            let &(sample, sets) =
                samples.get(folder.name).context("the sheet has changed just now")?;
            self.check_folder(*folder, sample, sets, &study, &others)
        };
        let differences = parallel::map(found, check).into_iter().collect::<Result<Vec<_>>>()?;

        // After a swap of names, a folder that is to be replaced is of another sample's rows.
        let differing = found.iter().zip(&differences).filter(|(folder, difference)| {
            difference.is_some() && !folder.is_from_saved_work && self.options.replaces.is_some()
        });
        let doomed = Vec::from_iter(differing.map(|(it, _)| self.destination().join(it.name)));
        for (sample, old) in renamed_in(&doomed, &study)? {
            self.is_chosen(&old.archived.output, samples[&*sample.name], false, &others)?;
        }
        Ok(differences)
    }

    fn former_names(&self, folders: &[PathBuf]) -> Result<Vec<[String; 2]>> {
        if folders.is_empty() {
            return Ok(Vec::new());
        }
        let (.., study) =
            plan::without_sources(&self.reference, &self.sheet, &self.options, |_| {})?;
        let renamed = renamed_in(folders, &study)?.into_iter();
        Ok(renamed.map(|(sample, old)| [sample.name.clone(), old.sample]).collect())
    }

    fn former_file(&self, file: &str, [name, former]: &[String; 2]) -> String {
        let [evidence, former_evidence] = [name, former].map(|it| Section::file_of(it));
        match file.strip_prefix(&format!("samples/{name}")) {
            Some(suffix) => format!("samples/{former}{suffix}"),
            None => file.replace(&evidence, &former_evidence),
        }
    }

    fn compare(&self, slot: u32, old: &Path, new: &Path, cx: &Context) -> Result<Option<String>> {
        let (study, options) = (self.study(cx)?, &self.options);
        let sample = study.in_slot(slot, cx)?;
        let both = || Ok([evidence_in(old, sample, options)?, evidence_in(new, sample, options)?]);
        let both = unless_trouble(both())?;
        both.iter().try_for_each(|both| self.check_is_no_step_back(both, study))?;
        let compare = || {
            check_settings(old, sample, study, options)?;
            let [old, new] = both?;
            old.maker.check("it", options)?;
            // Once its files are gone, a sample is found by its rows.
            ensure!(old.has_same_rows() || options.replaces.is_none(), "its rows are not the same");
            check_patient(&old, options)?;
            ensure!(has_same_reads([&old, &new], cx)?, "its reads are not the same");
            if options.replaces.is_some() && old.maker.other_version().is_some() {
                ensure!(gvcf_of(&old)? == gvcf_of(&new)?, "an earlier release wrote its gVCF");
            }
            Ok(())
        };
        Ok(unless_trouble(compare())?.err().map(|difference| format!("{difference:#}")))
    }

    fn note_own(&self, samples: BTreeSet<String>) {
        *self.own_deliveries.lock().unwrap_or_else(PoisonError::into_inner) = samples;
    }
}

impl Campaign {
    /// How a folder differs from what would be delivered for a `sample` that has these `sets` of rows. Under
    /// `--overwrite`, it fails if the folder may have better evidence than its replacement would.
    fn check_folder(
        &self,
        Delivered { name, is_from_saved_work }: Delivered,
        sample: &Sample,
        sets: &[RowSet],
        study: &Study,
        others: &Others,
    ) -> Result<Option<String>> {
        let (folder, options) = (self.destination().join(name), &self.options);
        let evidence = match unless_trouble(evidence_in(&folder, sample, options))? {
            Ok(evidence) => evidence,
            Err(flaw) => return Ok(Some(flaw.root_cause().to_string())),
        };
        let fits = check_settings(&folder, sample, study, options).and(if is_from_saved_work {
            Ok(())
        } else {
            evidence.maker.check("it", options)
        });
        let fits = fits.and(check_patient(&evidence, options));
        let mut difference =
            unless_trouble(fits)?.err().map(|difference| format!("{difference:#}"));
        let is_to_be_replaced = options.replaces.is_some();
        if difference.is_some() && is_to_be_replaced {
            let fitting = unless_trouble(Catalogue::open(slice::from_ref(&folder), Some(study)))?;
            let found =
                fitting.map_or(vec![evidence.clone()], |it| it.find_by_name(sample, options.cram));
            let left = RowSet::files_left(sets, &self.folders)?.len();
            if unless_trouble(evidence.archived.inventory())?.is_ok() {
                found.iter().try_for_each(|it| replaced::check_nothing_is_dropped(it, left))?;
            }
        }
        if !is_from_saved_work && (difference.is_none() || is_to_be_replaced) {
            let needs_cram = options.cram && difference.is_none();
            let is_chosen = match self.is_chosen(&folder, (sample, sets), needs_cram, others) {
                Err(refusal) if is_to_be_replaced && Manifest::is_in(&folder)? => {
                    return Err(refusal);
                }
                is_chosen => is_chosen,
            };
            difference = difference.or(finished::change_in(sample, &folder, is_chosen)?);
        }
        Ok(difference)
    }

    /// Whether the choice for a `sample` falls on its evidence in a delivered `folder`. It fails if the job,
    /// which takes nothing from there unasked, would choose less.
    fn is_chosen(
        &self,
        folder: &Path,
        (sample, sets): (&Sample, &[RowSet]),
        needs_cram: bool,
        Others { catalogue, has_lost_outputs, own }: &Others,
    ) -> Result<bool> {
        let Self { options, folders, .. } = self;
        let readable = |candidates| {
            let (mut found, _) =
                replaced::Replaced { candidates, ..Default::default() }.examine()?;
            found.retain(|it| it.unfit.is_none());
            anyhow::Ok(found)
        };
        let delivered = Catalogue::open(&[folder.to_owned()], None)?;
        let held = delivered.find(sample, needs_cram);
        let Some(evidence) = readable(delivered.find(sample, false))?.pop() else {
            return Ok(false);
        };
        // Saved work may have taken the place of the others. It is compared once it is ready.
        if own.contains(&sample.name) && RowSet::files_left(sets, folders)?.is_empty() {
            return finished::is_chosen(
                held,
                Vec::new(),
                !options.reuse.is_empty(),
                sets,
                options,
                folders,
            );
        }
        let others = readable(catalogue.find(sample, needs_cram))?;
        if !finished::is_chosen(held, others.clone(), *has_lost_outputs, sets, options, folders)? {
            return Ok(false);
        }
        let files = evidence.archived.inventory()?.files();
        if RowSet::files_left(sets, folders)?.len() < files
            && let Ok(Choice::Evidence(other)) =
                unless_trouble(archive::choose(&others, sets, folders, &options.trust))?
        {
            ensure!(
                other.inventory()?.files() >= files,
                "{} has more of sample {} than {}, and those files are gone. Add --reuse {}, or move that \
                 folder elsewhere",
                folder.display(),
                sample.name,
                other.output.display(),
                self.destination().display()
            );
        }
        Ok(true)
    }

    /// Refuses to replace an `old` folder, unless the `new` one has all its files, or is from the files that are
    /// there, or its rows are now another sample's. Another job may have delivered it since this one was planned.
    fn check_is_no_step_back(&self, [old, new]: &[Candidate; 2], study: &Study) -> Result<()> {
        let Ok(theirs) = unless_trouble(old.archived.contents())? else { return Ok(()) };
        let ours = new.archived.contents()?;
        if ours.includes(&theirs) != Some(false)
            || !renamed_in(slice::from_ref(&old.archived.output), study)?.is_empty()
        {
            return Ok(());
        }
        for file in ours.inputs() {
            let path = self.folders.root().join(file.path);
            let found = unless_absent(fs::metadata(&path)).with_context(|| unreadable(&path))?;
            ensure!(
                found.is_some_and(|it| it.len() == file.bytes),
                "{} has evidence from files that this job has not read, and {} is gone or has changed, so \
                 either may be the right one. If this job's is, move that folder elsewhere",
                old.archived.output.display(),
                path.display()
            );
        }
        Ok(())
    }
}

/// Each sample whose rows have had another name in one of some `folders`, with that evidence.
fn renamed_in<'a>(folders: &[PathBuf], study: &'a Study) -> Result<Vec<(&'a Sample, Candidate)>> {
    let if_readable = |folder: &PathBuf| {
        let opened = unless_trouble(Catalogue::open(slice::from_ref(folder), None))?;
        Ok(opened.is_ok().then(|| folder.clone()))
    };
    let readable = parallel::map(folders, if_readable).into_iter().filter_map(Result::transpose);
    let catalogue = Catalogue::open(&readable.collect::<Result<Vec<_>>>()?, None)?;
    let renamed = |sample: &'a Sample| {
        let is_renamed = move |it: &Candidate| it.has_same_rows() && it.sample != sample.name;
        catalogue.find(sample, false).into_iter().filter(is_renamed).map(move |it| (sample, it))
    };
    Ok(study.samples.iter().flat_map(renamed).collect())
}

/// The outputs that `--reuse` names. A destination of `--deliver` stands for the folders in it, apart from
/// those that this job delivers for the samples in `own`.
pub fn outputs_to_reuse(
    study: &Study,
    options: &Options,
    own: &BTreeSet<String>,
) -> Result<Vec<PathBuf>> {
    let samples = HashSet::<_>::from_iter(study.samples.iter().map(|it| it.name.as_str()));
    let mut outputs = Vec::new();
    for named in &options.reuse {
        let is_destination = is_destination(named, options);
        let names = match Manifest::is_in(named)? {
            true => Vec::new(),
            false => names_in(named)
                .with_context(|| format!("--reuse cannot read {}", named.display()))?,
        };
        let is_wanted = |name: &String| {
            let folder = [named.join(name)];
            // One that the sheet does not name may be of a sample that has been renamed.
            let may_serve = || {
                let fits = || unless_trouble(Catalogue::open(&folder, Some(study)));
                anyhow::Ok(samples.contains(&**name) || fits()?.is_ok())
            };
            let is_own = is_destination && own.contains(name);
            // A job that is delivering here has a hidden folder, which nobody else may read.
            let is_no_sample = name.starts_with('.') || name == "lost+found";
            if is_own || is_no_sample && !samples.contains(&**name) {
                return Ok(None);
            }
            let is_delivered = Manifest::is_in(&folder[0]).with_context(|| {
                format!(
                    "--reuse cannot tell whose evidence {} has. If it is nobody's in the sheet, give \
                     --reuse the other folders instead",
                    folder[0].display()
                )
            })?;
            if !is_delivered && samples.contains(&**name) {
                check_is_no_remnant(&folder[0])?;
            }
            anyhow::Ok((is_delivered && may_serve()?).then(|| named.join(name)))
        };
        let folders = parallel::map(&names, is_wanted).into_iter().filter_map(Result::transpose);
        match folders.collect::<Result<Vec<_>>>()? {
            folders if folders.is_empty() && !is_destination => outputs.push(named.clone()),
            folders => outputs.extend(folders),
        }
    }
    Ok(outputs)
}

/// Refuses a `folder` without a manifest, if it once had one. Lesser evidence would win in its place.
fn check_is_no_remnant(folder: &Path) -> Result<()> {
    for sign in [LIST, archive::FOLDER].map(|name| folder.join(name)) {
        ensure!(
            if_present(fs::metadata(&sign)).with_context(|| unreadable(&sign))?.is_none(),
            "--reuse: {} has lost {EVIDENCE_MANIFEST}. Restore that, or move the folder elsewhere to do without it",
            folder.display()
        );
    }
    Ok(())
}

/// Whether a `folder` is that of `--deliver`.
pub fn is_destination(folder: &Path, options: &Options) -> bool {
    let real = |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path)).ok();
    options.deliver.as_deref().is_some_and(|it| real(it) == real(folder))
}

/// Those of a folder's entries, ascending. It has none if it is not there.
fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let entries: Vec<_> = match fs::read_dir(folder) {
        Err(error) if is_absence(&error) => Vec::new(),
        entries => entries?.collect::<io::Result<_>>()?,
    };
    let names = entries.into_iter().filter_map(|it| it.file_name().into_string().ok());
    Ok(BTreeSet::from_iter(names).into_iter().collect())
}

/// Everything but its reads and the caller's version that decides a sample's folder.
fn settings(sample: &Sample, study: &Study, options: &Options) -> Result<Provenance> {
    let own = [
        ("the sample", sample.name.clone()),
        ("its sex", sample.sex.to_string()),
        (
            "the digest of its lanes' names and libraries",
            study::digest(&(&sample.lanes, sample.libraries))?,
        ),
        ("--par", study.describe_par()?),
        ("--cram", options.cram.to_string()),
        ("--cram-version", options.cram_version.to_string()),
        ("--gvcf", options.gvcf.to_string()),
        ("--diploid-gvcf", options.diploid_gvcf.to_string()),
    ];
    let mut settings = study.provenance.clone();
    settings.remove(&digests::evidence().name);
    settings.extend(own.map(|(name, value)| (name.to_owned(), value)));
    Ok(settings)
}

fn check_settings(folder: &Path, sample: &Sample, study: &Study, options: &Options) -> Result<()> {
    let path = folder.join(SETTINGS);
    let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let old: Provenance =
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))?;
    let new = settings(sample, study, options)?;
    let difference = |name: &String| {
        let [then, now] = [&old, &new].map(|it| it.get(name).map_or("not set", String::as_str));
        (then != now && (name != TASK_SIZE || options.cram))
            .then(|| format!("{name} was {then}, and is now {now}"))
    };
    let names = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let differences = Vec::from_iter(names.into_iter().filter_map(difference));
    ensure!(differences.is_empty(), differences.join("; "));
    Ok(())
}

/// `--overwrite` corrects a folder's patient too, or a later job would take its `evidence` for a stranger's.
fn check_patient(evidence: &Candidate, options: &Options) -> Result<()> {
    ensure!(
        !evidence.has_other_patient || options.replaces.is_none(),
        "its patient is not the same"
    );
    Ok(())
}

/// Whether two folders are of the same files, used in the same way. Only their stamps may differ.
fn has_same_reads([old, new]: [&Candidate; 2], cx: &Context) -> Result<bool> {
    if old.maker == new.maker && old.archived.cram != new.archived.cram {
        return Ok(false);
    }
    let is_identical = old.archived.receipt.checksum() == new.archived.receipt.checksum();
    let sums = (old.archived.contents()?.sums(), new.archived.contents()?.sums());
    let (Some(mut then), Some(mut now)) = sums else { return Ok(is_identical) };
    if !old.has_same_rows() {
        if old.maker != new.maker && !is_identical {
            return Ok(false);
        }
        // The files may have other names, since what was made of them shows how they were used.
        then.sort();
        now.sort();
    }
    if then != now || is_identical {
        return Ok(then == now);
    }
    let read = |Candidate { archived, .. }: &Candidate| {
        let mut windows = Xxh3::new();
        let tally = archive::read(&archived.path(), &archived.receipt, cx, |chunk| {
            for window in Chunk::windows(chunk) {
                let (number, bytes) = window?;
                [&number.to_le_bytes(), bytes].into_iter().for_each(|it| windows.update(it));
            }
            Ok(())
        })?;
        anyhow::Ok((tally.reads, tally.pairs, windows.digest128()))
    };
    // Another caller version weighs the same reads otherwise.
    Ok(old.maker.other_version() != new.maker.other_version() || read(old)? == read(new)?)
}

/// The checksum of the gVCF in a sample's folder, if it has one.
fn gvcf_of(evidence: &Candidate) -> Result<Option<impl PartialEq + use<>>> {
    let path = evidence.archived.output.join(LIST);
    let text = fs::read(&path).with_context(|| unreadable(&path))?;
    let list = List::decode(&text).with_context(|| format!("{} is damaged", path.display()))?;
    Ok(list.0.into_iter().find(|(name, _)| name.ends_with(".g.vcf.gz")).map(|(_, sum)| sum))
}

fn evidence_in(folder: &Path, sample: &Sample, options: &Options) -> Result<Candidate> {
    let catalogue = Catalogue::open(&[folder.to_owned()], None)?;
    let found = catalogue.find_by_name(sample, options.cram).pop();
    found.with_context(|| format!("it has no evidence of sample {}", sample.name))
}
