//! `--deliver`: what a sample's own folder holds, and when one that is there already will do.
//!
//! Such a folder is an output of one sample, with that sample's files at its top. Nothing in it depends on
//! the rest of the cohort.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs, io,
    path::{Path, PathBuf},
    sync::PoisonError,
};

use anyhow::{Context as _, bail, ensure};
use logstep_api::{Context, Delivered, Delivery, Result, checksums::List, parallel};
use xxhash_rust::xxh3::Xxh3;

use super::{
    Campaign, finished, joint::SampleNote, plan, replaced::Replaced, reuse::unless_trouble,
};
use crate::{
    Options,
    archive::{self, Candidate, Catalogue, Chunk, Manifest},
    cram, digests, qc,
    sheet::{RowSet, is_absence},
    study::{self, Provenance, Sample, Study},
};

/// The file that has a folder's [`settings`].
const SETTINGS: &str = "evidence/settings.json";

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
        let reused = match found.iter().all(|it| it.is_from_saved_work) {
            true => Vec::new(),
            false => outputs_to_reuse(&study, &self.options, &own)?,
        };
        // A finished job can do without what it has reused.
        let reused = unless_trouble(Catalogue::open(&reused, None))?.ok();
        let check = |folder: &Delivered| {
            let &(sample, sets) =
                samples.get(folder.name).context("the sheet has changed just now")?;
            let is_reused = reused.as_ref().is_none_or(|it| !it.find(sample, false).is_empty());
            self.check_folder(*folder, sample, sets, &study, is_reused)
        };
        parallel::map(found, check).into_iter().collect()
    }

    fn compare(&self, slot: u32, old: &Path, new: &Path, cx: &Context) -> Result<Option<String>> {
        let (study, options) = (self.study(cx)?, &self.options);
        let sample = study.in_slot(slot, cx)?;
        let compare = || {
            check_settings(old, sample, study, options)?;
            let (old, new) =
                (evidence_in(old, sample, options)?, evidence_in(new, sample, options)?);
            old.maker.check("it", options)?;
            ensure!(has_same_reads([&old, &new], cx)?, "its reads are not the same");
            Ok(())
        };
        Ok(unless_trouble(compare())?.err().map(|difference| format!("{difference:#}")))
    }

    fn note_own(&self, samples: BTreeSet<String>) {
        *self.own_deliveries.lock().unwrap_or_else(PoisonError::into_inner) = samples;
    }
}

impl Campaign {
    /// How a folder differs from what would be delivered for a `sample` that has these `sets` of rows. Its
    /// files may be gone if it `is_reused`.
    fn check_folder(
        &self,
        Delivered { name, is_from_saved_work }: Delivered,
        sample: &Sample,
        sets: &[RowSet],
        study: &Study,
        is_reused: bool,
    ) -> Result<Option<String>> {
        let (folder, mut options) = (self.destination().join(name), self.options.clone());
        options.reuse.retain(|_| is_reused);
        let options = &options;
        let evidence = match unless_trouble(evidence_in(&folder, sample, options))? {
            Ok(evidence) => evidence,
            Err(flaw) => {
                let [cram, _] = cram::names(name).map(|it| folder.join(self.rename(&it)));
                let is_doomed = options.replaces.is_some() && !options.cram && cram.try_exists()?;
                ensure!(
                    !is_doomed,
                    "--overwrite would delete {}: move it, or give --cram",
                    cram.display()
                );
                return Ok(Some(flaw.root_cause().to_string()));
            }
        };
        let fits = check_settings(&folder, sample, study, options)
            .and(evidence.maker.check("it", options));
        let unfit = unless_trouble(fits)?.err().map(|difference| format!("{difference:#}"));
        let candidates = vec![evidence];
        let difference = match unfit {
            None if !is_from_saved_work => {
                finished::change_in(sample, sets, candidates.clone(), options, &self.folders)?
            }
            unfit => unfit,
        };
        if difference.is_some() && options.replaces.is_some() {
            // This refuses to replace what may be all that is left of some reads.
            let is_named = is_reused || is_from_saved_work;
            let fitting = unless_trouble(Catalogue::open(&[folder], Some(study)))?;
            let candidates = fitting.map_or(candidates, |it| it.find_by_name(sample, options.cram));
            Replaced { candidates, ..Replaced::default() }.choose(
                sets,
                &self.folders,
                &options.trust,
                is_named,
            )?;
        }
        Ok(difference)
    }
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
            anyhow::Ok(
                (!is_own && Manifest::is_in(&folder[0])? && may_serve()?).then(|| named.join(name)),
            )
        };
        let folders = parallel::map(&names, is_wanted).into_iter().filter_map(Result::transpose);
        match folders.collect::<Result<Vec<_>>>()? {
            folders if folders.is_empty() && !is_destination => outputs.push(named.clone()),
            folders => outputs.extend(folders),
        }
    }
    Ok(outputs)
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
    let difference = |(name, now): (String, String)| {
        let then = old.get(&name).map_or("unknown", String::as_str);
        (then != now).then(|| format!("{name} was {then}, and is now {now}"))
    };
    let differences =
        Vec::from_iter(settings(sample, study, options)?.into_iter().filter_map(difference));
    ensure!(differences.is_empty(), differences.join("; "));
    Ok(())
}

/// Whether two folders are of the same files, used in the same way. Only their stamps may differ.
fn has_same_reads([old, new]: [&Candidate; 2], cx: &Context) -> Result<bool> {
    if old.maker == new.maker && old.archived.cram != new.archived.cram {
        return Ok(false);
    }
    if old.archived.receipt.checksum() == new.archived.receipt.checksum() {
        return Ok(true);
    }
    let sums = (old.archived.contents()?.sums(), new.archived.contents()?.sums());
    let (Some(mut then), Some(mut now)) = sums else { return Ok(false) };
    if old.maker == new.maker {
        // The files may have other names, since what was made of them shows how they were used.
        then.sort();
        now.sort();
    } else if !old.has_same_rows() {
        return Ok(false);
    }
    if then != now {
        return Ok(false);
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

fn evidence_in(folder: &Path, sample: &Sample, options: &Options) -> Result<Candidate> {
    let catalogue = Catalogue::open(&[folder.to_owned()], None)?;
    let found = catalogue.find_by_name(sample, options.cram).pop();
    found.with_context(|| format!("it has no evidence of sample {}", sample.name))
}
