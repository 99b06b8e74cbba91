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
use logstep_api::{
    Context, Delivered, Delivery, Job, Result, checksums::List, parallel, print_line,
};
use xxhash_rust::xxh3::Xxh3;

use super::{Campaign, finished, joint::SampleNote, key::Keys, plan};
use crate::{
    Options,
    archive::{self, Candidate, Catalogue, Chunk, Maker, Manifest, unless_trouble},
    cram, maker, qc,
    sheet::RowSet,
    study::{self, MITOCHONDRION, OF_THE_SHEET, Provenance, SITES, Sample, Study, TARGETS},
};

/// The file that has a folder's [`settings`].
const SETTINGS: &str = "evidence/settings.json";

/// One of those. The id of a sample's evidence vouches for it.
const LANES: &str = "the digest of its lanes' names and libraries";

/// The job's settings that decide nothing in a sample's folder. Any other one does.
const OF_THE_COHORT: [&str; 12] = [
    OF_THE_SHEET[0],
    OF_THE_SHEET[1],
    SITES,
    "--ped",
    "--cnv",
    "--pgen",
    "--no-vcf",
    "--shards",
    "--min-gq",
    "--min-dp",
    "--gvcf-from",
    "--deliver",
];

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
        let settings = serde_json::to_vec_pretty(&settings(sample, self.common_settings(cx)?)?)?;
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
        let (keys, common) = (Keys::new(&study, &self.options), common_settings(&study, self)?);
        let check = |folder: &Delivered| {
            let (sample, sets) =
                samples.get(folder.name).context("the sheet has changed just now")?;
            self.check_folder(*folder, sample, sets, (&keys, &common))
        };
        let checked = parallel::map(found, check).into_iter().collect::<Result<Vec<_>>>()?;
        let older = |are_imported: bool| {
            let is_older = |it: &Maker| {
                it.source().is_some() == are_imported && maker::other_version(it).is_some()
            };
            let older =
                found.iter().zip(&checked).filter(|(_, it)| it.as_ref().is_ok_and(is_older));
            let older = Vec::from_iter(older.map(|(folder, _)| folder.name));
            (!older.is_empty()).then(|| maker::some_of(&older))
        };
        let gvcfs = older(false).filter(|_| self.options.gvcf).map(|names| {
            format!(
                "the delivered gVCFs of {names} are of another caller version, and may differ from any that this one \
                 writes in the output"
            )
        });
        let readings = older(true).map(|names| {
            format!("the delivered evidence of {names} is another caller version's reading of their gVCFs")
        });
        for warning in gvcfs.into_iter().chain(readings) {
            print_line(&format!(
                "logstep: warning: {warning}. Move a folder away to have it delivered again. If it is closed to some \
                 people, leave an empty one with its permissions"
            ));
        }
        Ok(checked.into_iter().map(Result::err).collect())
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
            let now = (&Keys::new(study, options), self.common_settings(cx)?);
            let old = evidence_that_fits(old, sample, now, options)?;
            maker::check(&old.maker, "it", options)?;
            let (new, _) = evidence_in(new, sample, options)?;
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
    /// Those of the plan's study, worked out on first use.
    fn common_settings(&self, cx: &Context) -> Result<&Provenance> {
        if let Some(settings) = self.settings_of_folders.get() {
            return Ok(settings);
        }
        let settings = common_settings(self.study(cx)?, self)?;
        Ok(self.settings_of_folders.get_or_init(|| settings))
    }

    /// The maker of a folder, or else how it differs from what would be delivered for a `sample` that has these `sets` of
    /// rows. It fails if those have lost files, since the folder may then be all that is left.
    fn check_folder(
        &self,
        Delivered { name, is_from_saved_work, is_saved }: Delivered,
        sample: &Sample,
        sets: &[RowSet],
        now: (&Keys, &Provenance),
    ) -> Result<Result<Maker, String>> {
        let (folder, Self { options, folders, .. }) = (self.destination().join(name), self);
        let evidence = match unless_trouble(evidence_that_fits(&folder, sample, now, options))? {
            Ok(evidence) => evidence,
            Err(difference) => return Ok(Err(format!("{difference:#}"))),
        };
        let difference = if is_from_saved_work {
            None
        } else if let Err(why) = maker::check(&evidence.maker, "it", options) {
            Some(format!("{why:#}"))
        } else if is_saved && !sets.is_empty() && RowSet::are_gone(sets, folders)? {
            // Saved work is compared with the folder once it is ready.
            None
        } else {
            finished::difference(&evidence, sample, sets, self.project())?
        };
        Ok(difference.map_or(Ok(evidence.maker), Err))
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
        let opened = unless_trouble(Catalogue::open(slice::from_ref(folder)))?;
        Ok(opened.is_ok().then(|| folder.clone()))
    };
    let readable = parallel::map(folders, if_readable).into_iter().filter_map(Result::transpose);
    let catalogue = Catalogue::open(&readable.collect::<Result<Vec<_>>>()?)?;
    let renamed = |sample: &'a Sample| {
        let is_renamed =
            move |it: &Candidate| (it.has_id || it.has_same_rows()) && it.sample != sample.name;
        catalogue.find(sample, false).into_iter().filter(is_renamed).map(move |it| (sample, it))
    };
    Ok(study.samples.iter().flat_map(renamed).collect())
}

/// What decides the files that are made of any sample's evidence.
fn common_settings(study: &Study, job: &Campaign) -> Result<Provenance> {
    // The evidence's key has `--keep-alignments`, for just the samples that it bears on.
    let all = job.settings().into_iter().chain(study.settings()?);
    let all = all.filter(|it| !it.is_build && it.name != "--keep-alignments");
    let mut settings = Provenance::from_iter(all.map(|it| (it.name, it.value)));
    settings.retain(|name, _| !OF_THE_COHORT.contains(&name.as_str()));
    // Every release's folders have these, even if they are not given.
    settings.insert("--cram-version".into(), job.options.cram_version.to_string());
    settings.insert("--diploid-gvcf".into(), job.options.diploid_gvcf.to_string());
    settings
        .extend(study.provenance.get(MITOCHONDRION).map(|it| (MITOCHONDRION.into(), it.clone())));
    Ok(settings)
}

/// Those, and what the sheet says of one `sample`.
fn settings(sample: &Sample, common: &Provenance) -> Result<Provenance> {
    let own = [
        ("the sample", sample.name.clone()),
        ("its sex", sample.sex.to_string()),
        (LANES, study::digest(&(&sample.lanes, sample.libraries))?),
    ];
    Ok(common
        .clone()
        .into_iter()
        .chain(own.map(|(name, value)| (name.to_owned(), value)))
        .collect())
}

/// Fails unless a `folder` has the `new` settings, as far as they are not `in_key`.
fn check_settings(folder: &Path, new: &Provenance, in_key: impl Fn(&str) -> bool) -> Result<()> {
    let path = folder.join(SETTINGS);
    let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let old: Provenance =
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))?;
    let difference = |name: &String| {
        let [then, now] = [&old, new].map(|it| it.get(name).map_or("not set", String::as_str));
        (then != now && !in_key(name)).then(|| format!("{name} was {then}, and is now {now}"))
    };
    let names = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let differences = Vec::from_iter(names.into_iter().filter_map(difference));
    ensure!(differences.is_empty(), differences.join("; "));
    Ok(())
}

/// The evidence of a `sample` in its `folder`, provided that this is of its patient, and has the key and the settings
/// that it would get now.
fn evidence_that_fits(
    folder: &Path,
    sample: &Sample,
    (keys, common): (&Keys, &Provenance),
    options: &Options,
) -> Result<Candidate> {
    let (evidence, catalogue) = evidence_in(folder, sample, options)?;
    let made_with = catalogue.head_of(&evidence).made_with();
    check_settings(folder, &settings(sample, common)?, |name| match name {
        // Its other files depend on these, even where its evidence would do.
        TARGETS | MITOCHONDRION => false,
        LANES => sample.pin.is_some(),
        _ => made_with.contains_key(name),
    })?;
    if let Some(misfit) = keys.misfit(sample, &evidence, &catalogue)? {
        return Err(misfit.into_difference());
    }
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

fn evidence_in(
    folder: &Path,
    sample: &Sample,
    options: &Options,
) -> Result<(Candidate, Catalogue)> {
    let opened = unless_trouble(Catalogue::open(&[folder.to_owned()]))?;
    let catalogue = opened.map_err(|flaw| anyhow!(flaw.root_cause().to_string()))?;
    let found = catalogue.find_by_name(sample, options.cram).pop();
    Ok((found.with_context(|| format!("it has no evidence of sample {}", sample.name))?, catalogue))
}
