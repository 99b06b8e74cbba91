//! `--deliver`: what a sample's own folder holds, and when one that is there already will do.
//!
//! Such a folder is an output of one sample, with that sample's files at its top. Nothing in it depends on
//! the rest of the cohort.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    path::{Path, PathBuf},
    slice,
    sync::PoisonError,
};

use anyhow::{Context as _, anyhow, bail, ensure};
use logstep_api::{Context, Delivered, Delivery, Result, checksums::List, parallel};
use xxhash_rust::xxh3::Xxh3;

use super::{Campaign, finished, joint::SampleNote, plan};
use crate::{
    Options,
    archive::{self, Candidate, Catalogue, Chunk, Manifest, TASK_SIZE, unless_trouble},
    cram, digests, maker,
    options::GVCF_BANDS,
    qc,
    sheet::RowSet,
    study::{self, Provenance, Sample, Study},
};

/// The file that has a folder's [`settings`].
const SETTINGS: &str = "evidence/settings.json";

/// One of those. The id of a sample's evidence vouches for it.
const LANES: &str = "the digest of its lanes' names and libraries";

impl Delivery for Campaign {
    fn destination(&self) -> &Path {
        self.options.deliver.as_deref().unwrap_or(Path::new(""))
    }

    fn rename<'a>(&self, file: &'a str) -> &'a str {
        name_in_parcel(file)
    }

    fn more_files(
        &self,
        slot: u32,
        notes: &[Vec<u8>],
        cx: &Context,
    ) -> Result<Vec<(String, Vec<u8>)>> {
        let study = self.study(cx)?;
        let sample = study.in_slot(slot, cx)?;
        let settings = serde_json::to_vec_pretty(&settings(sample, study, self)?)?;
        let note = notes.first().map(|note| postcard::from_bytes(note)).transpose()?;
        let Some(SampleNote::Evidence(all)) = note else {
            bail!("{} has no evidence", sample.name)
        };
        let (profile, receipt, maker) = *all;
        Ok(vec![
            (SETTINGS.into(), settings),
            ("qc.tsv".into(), qc::own_tsv(sample, &profile.made_by(&maker), study).into_bytes()),
            Manifest::write(
                &study.provenance,
                study.extent.as_ref(),
                [(sample, (receipt, maker))],
            )?,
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
        let samples = study.samples.iter().zip(sheet.sets_by_sample());
        let samples: HashMap<_, _> = samples.map(|it| (it.0.name.as_str(), it)).collect();
        let check = |folder: &Delivered| {
            let (sample, sets) =
                samples.get(folder.name).context("the sheet has changed just now")?;
            self.check_folder(*folder, sample, sets, &study)
        };
        parallel::map(found, check).into_iter().collect()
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

    fn compare(&self, slot: u32, old: &Path, new: &Path, cx: &Context) -> Result<Option<String>> {
        let (study, options) = (self.study(cx)?, &self.options);
        let sample = study.in_slot(slot, cx)?;
        let compare = || {
            let old = evidence_that_fits(old, sample, study, self)?;
            maker::check(&old.maker, "it", options)?;
            let new = evidence_in(new, sample, options)?;
            ensure!(has_same_reads([&old, &new], cx)?, "its reads are not the same");
            Ok(())
        };
        in_words(compare())
    }

    fn note_own(&self, samples: BTreeSet<String>) {
        *self.own_deliveries.lock().unwrap_or_else(PoisonError::into_inner) = samples;
    }
}

impl Campaign {
    /// How a folder differs from what would be delivered for a `sample` that has these `sets` of rows, if it does. It
    /// fails if those have lost files, since the folder may then be all that is left.
    fn check_folder(
        &self,
        Delivered { name, is_from_saved_work, is_saved }: Delivered,
        sample: &Sample,
        sets: &[RowSet],
        study: &Study,
    ) -> Result<Option<String>> {
        let (folder, Self { options, folders, .. }) = (self.destination().join(name), self);
        let evidence = match unless_trouble(evidence_that_fits(&folder, sample, study, self))? {
            Ok(evidence) => evidence,
            Err(difference) => return in_words(Err(difference)),
        };
        if is_from_saved_work {
            return Ok(None);
        } else if let Some(difference) = in_words(maker::check(&evidence.maker, "it", options))? {
            return Ok(Some(difference));
        }
        // Saved work is compared with the folder once it is ready.
        if is_saved && !sets.is_empty() && RowSet::are_gone(sets, folders)? {
            return Ok(None);
        }
        finished::difference(&evidence, sample, sets, self.project())
    }
}

/// What a `file` of an output is called in its sample's own folder.
pub fn name_in_parcel(file: &str) -> &str {
    match cram::delivered_name(file) {
        // A command's results.
        name if name != file => name.split_once('/').map_or(name, |it| it.1),
        _ => file,
    }
}

/// The difference at which a check has failed, if it has. A failure of storage is none, and stays an error.
fn in_words(checked: Result<()>) -> Result<Option<String>> {
    Ok(unless_trouble(checked)?.err().map(|difference| format!("{difference:#}")))
}

/// Each sample whose rows or pinned evidence have had another name in one of some `folders`, with that evidence.
fn renamed_in<'a>(folders: &[PathBuf], study: &'a Study) -> Result<Vec<(&'a Sample, Candidate)>> {
    let if_readable = |folder: &PathBuf| {
        let opened = unless_trouble(Catalogue::open(slice::from_ref(folder), None))?;
        Ok(opened.is_ok().then(|| folder.clone()))
    };
    let readable = parallel::map(folders, if_readable).into_iter().filter_map(Result::transpose);
    let catalogue = Catalogue::open(&readable.collect::<Result<Vec<_>>>()?, None)?;
    let renamed = |sample: &'a Sample| {
        let is_renamed =
            move |it: &Candidate| (it.has_id || it.has_same_rows()) && it.sample != sample.name;
        catalogue.find(sample, false).into_iter().filter(is_renamed).map(move |it| (sample, it))
    };
    Ok(study.samples.iter().flat_map(renamed).collect())
}

/// Everything but its reads and the caller's version that decides a sample's folder.
fn settings(sample: &Sample, study: &Study, job: &Campaign) -> Result<Provenance> {
    let options = &job.options;
    let own = [
        ("the sample", sample.name.clone()),
        ("its sex", sample.sex.to_string()),
        (LANES, study::digest(&(&sample.lanes, sample.libraries))?),
        ("--par", study.describe_par()?),
        ("--cram", options.cram.to_string()),
        ("--cram-version", options.cram_version.to_string()),
        ("--gvcf", options.gvcf.to_string()),
        ("--diploid-gvcf", options.diploid_gvcf.to_string()),
    ];
    let mut settings = study.provenance.clone();
    settings.remove(&digests::evidence().name);
    settings.extend(own.map(|(name, value)| (name.to_owned(), value)));
    settings.extend(options.other_bands().map(|it| (GVCF_BANDS.to_owned(), it.to_string())));
    settings.extend(job.settings_of_commands().into_iter().map(|it| (it.name, it.value)));
    Ok(settings)
}

fn check_settings(folder: &Path, sample: &Sample, study: &Study, job: &Campaign) -> Result<()> {
    let path = folder.join(SETTINGS);
    let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let old: Provenance =
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))?;
    let new = settings(sample, study, job)?;
    let difference = |name: &String| {
        let [then, now] = [&old, &new].map(|it| it.get(name).map_or("not set", String::as_str));
        (then != now
            && (name != TASK_SIZE || job.options.cram)
            && (name != LANES || sample.pin.is_none()))
        .then(|| format!("{name} was {then}, and is now {now}"))
    };
    let names = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let differences = Vec::from_iter(names.into_iter().filter_map(difference));
    ensure!(differences.is_empty(), differences.join("; "));
    Ok(())
}

/// The evidence of a `sample` in its `folder`, provided that this is of its patient and has the job's settings.
fn evidence_that_fits(
    folder: &Path,
    sample: &Sample,
    study: &Study,
    job: &Campaign,
) -> Result<Candidate> {
    let evidence = evidence_in(folder, sample, &job.options)?;
    check_settings(folder, sample, study, job)?;
    ensure!(!evidence.has_other_patient(&sample.patient), "its patient is not the same");
    Ok(evidence)
}

/// Whether two folders are of the same files, used in the same way. Only their stamps may differ.
fn has_same_reads([old, new]: [&Candidate; 2], cx: &Context) -> Result<bool> {
    if old.maker == new.maker && old.archived.cram != new.archived.cram {
        return Ok(false);
    }
    let is_identical = old.archived.receipt.checksum() == new.archived.receipt.checksum();
    let sums = (old.archived.contents()?.sums(), new.archived.contents()?.sums());
    let (Some(mut then), Some(mut now)) = sums else { return Ok(is_identical) };
    // The files may have other names, since what was made of them shows how they were used.
    then.sort();
    now.sort();
    if then != now || is_identical {
        return Ok(then == now);
    }
    let read = |Candidate { archived, .. }: &Candidate| {
        let mut windows = Xxh3::new();
        let (tally, _) = archive::read(&archived.path(), &archived.receipt, cx, |chunk| {
            for window in Chunk::windows(chunk) {
                let (number, bytes) = window?;
                [&number.to_le_bytes(), bytes].into_iter().for_each(|it| windows.update(it));
            }
            Ok(())
        })?;
        anyhow::Ok((tally.reads, tally.pairs, windows.digest128()))
    };
    // Another caller version weighs the same reads otherwise.
    Ok(maker::other_version(&old.maker) != maker::other_version(&new.maker)
        || old.maker.source() != new.maker.source()
        || read(old)? == read(new)?)
}

fn evidence_in(folder: &Path, sample: &Sample, options: &Options) -> Result<Candidate> {
    let opened = unless_trouble(Catalogue::open(&[folder.to_owned()], None))?;
    let catalogue = opened.map_err(|flaw| anyhow!(flaw.root_cause().to_string()))?;
    let found = catalogue.find_by_name(sample, options.cram).pop();
    found.with_context(|| format!("it has no evidence of sample {}", sample.name))
}
