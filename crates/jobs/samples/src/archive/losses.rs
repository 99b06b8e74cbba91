//! What would be lost with a folder that `--overwrite` has replaced.
//!
//! A sample's evidence or CRAM file may go only if the new output has one, under any name, that was made from
//! every file that it was. Their checksums must show that. Whether those files are still there does not
//! matter, since they may be purged at any moment.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    path::Path,
};

use anyhow::{Context, Result};
use logstep_api::{
    checksums::{LIST, List},
    parallel,
};

use super::cram_files;
use super::{Contents, FOLDER, Manifest, manifest::Entry, pack};

/// A warning names so many samples.
const MOST_NAMED: usize = 1000;

/// An output.
struct Holder<'a> {
    path: &'a Path,
    manifest: Manifest,
}

/// One sample of such a folder.
#[derive(Clone, Copy)]
struct Held<'a> {
    holder: &'a Holder<'a>,
    entry: &'a Entry,
}

/// An old sample, and which of its files no new one is known to stand for.
struct AtStake<'a> {
    sample: Held<'a>,
    evidence: bool,
    cram: bool,
}

/// The samples whose files one folder would take with it.
#[derive(Default)]
struct Loss {
    evidence: BTreeSet<String>,
    crams: BTreeSet<String>,
}

/// See [`Job::losses`](logstep_api::Job::losses).
pub fn of(old: &Path, new: &Path) -> Result<Option<String>> {
    let (new, holder) = (Holder::open(new)?, Holder::open(old).ok());
    let mut loss = Loss::of_all_but(holder.as_ref().map_or(&[], |it| it.manifest.samples()), old)?;

    let namesakes = HashMap::<_, _>::from_iter(new.samples().map(|it| (&it.entry.sample, it)));
    let samples = Vec::from_iter(holder.iter().flat_map(Holder::samples));
    let mut at_stake = parallel::map(&samples, |&sample| {
        let mut at_stake = AtStake::of(sample);
        namesakes.get(&sample.entry.sample).inspect(|&&heir| at_stake.leave_to(heir));
        at_stake
    });
    at_stake.retain(|it| it.evidence || it.cram);
    leave_to_other_names(&mut at_stake, &new);

    for AtStake { sample: Held { entry, .. }, evidence, cram } in at_stake {
        loss.evidence.extend(evidence.then(|| entry.sample.clone()));
        loss.crams.extend(cram.then(|| entry.sample.clone()));
    }
    Ok(loss.in_words())
}

/// Holds each old sample against those of the `new` output that have its largest file. The checksums of a whole
/// campaign's files would not fit in memory.
fn leave_to_other_names(at_stake: &mut [AtStake], new: &Holder) {
    let sums = |sample: &Held| sample.contents().ok().and_then(|it| it.sums()).unwrap_or_default();
    let mut by_file = HashMap::<_, Vec<usize>>::new();
    let largest = parallel::map(at_stake, |it| sums(&it.sample).into_iter().max());
    for (place, file) in largest.into_iter().enumerate() {
        file.into_iter().for_each(|file| by_file.entry(file).or_default().push(place));
    }
    let heirs = Vec::from_iter(new.samples().filter(|_| !by_file.is_empty()));
    let claims = |heir: &Held| {
        BTreeSet::from_iter(sums(heir).iter().filter_map(|it| by_file.get(it)).flatten().copied())
    };
    for (&heir, places) in heirs.iter().zip(parallel::map(&heirs, claims)) {
        places.into_iter().for_each(|place| at_stake[place].leave_to(heir));
    }
}

impl<'a> Holder<'a> {
    fn open(path: &'a Path) -> Result<Self> {
        Ok(Self { path, manifest: Manifest::read(path)? })
    }

    fn samples(&self) -> impl Iterator<Item = Held<'_>> {
        self.manifest.samples().iter().map(|entry| Held { holder: self, entry })
    }
}

impl Held<'_> {
    /// They lie at the end of its file of evidence, so this fails if that is gone or cut short.
    fn contents(self) -> Result<Contents> {
        let receipt = &self.entry.receipt;
        pack::read_contents(&self.holder.path.join(receipt.name()), receipt)
    }

    /// Whether its evidence is there, and was made from every file that the `old` sample's was.
    fn has_reads_of(self, old: Held) -> bool {
        let Ok(contents) = self.contents() else { return false };
        let (receipt, old_receipt) = (&self.entry.receipt, &old.entry.receipt);
        match old.contents().map(|old| contents.includes(&old)) {
            Ok(Some(includes)) => includes,
            // Evidence from before release 0.2.0 has no such checksums, but keeps its digest when it is reused.
            Ok(None) => receipt.reads == old_receipt.reads,
            Err(_) => receipt.checksum() == old_receipt.checksum(),
        }
    }

    fn has_whole_cram(self) -> bool {
        let Entry { sample, cram, .. } = self.entry;
        let sums = cram.as_ref().and_then(|it| it.checksums);
        sums.is_some_and(|sums| {
            cram_files::check_is_whole(self.holder.path, sample, sums, 0).is_ok()
        })
    }
}

impl<'a> AtStake<'a> {
    fn of(sample @ Held { holder, entry }: Held<'a>) -> Self {
        let may_have = |name: &str| may_exist(&holder.path.join(name));
        let [cram, _] = cram_files::names(&entry.sample);
        let cram = entry.cram.is_some() && may_have(&cram);
        Self { sample, evidence: may_have(&entry.receipt.name()), cram }
    }

    /// Strikes out what an `heir` stands for.
    fn leave_to(&mut self, heir: Held) {
        if heir.has_reads_of(self.sample) {
            self.evidence &= !heir.holder.manifest.has_windows_of(&self.sample.holder.manifest);
            self.cram = self.cram && !heir.has_whole_cram();
        }
    }
}

impl Loss {
    /// That of the files in a `folder` which are of no `described` sample, as when its manifest cannot be read.
    fn of_all_but(described: &[Entry], folder: &Path) -> Result<Self> {
        let list = logstep_io::fs::unless_absent(fs::read(folder.join(LIST)))
            .with_context(|| format!("cannot read {}", folder.display()))?;
        // The engine deletes nothing that no list names.
        let mut names = list.and_then(|it| List::decode(&it)).unwrap_or_default().0;
        for Entry { sample, receipt, cram, .. } in described {
            names.remove(&receipt.name());
            if let (Some(_), [cram, _]) = (cram, cram_files::names(sample)) {
                names.remove(&cram);
            }
        }
        // A command can make its results again, whatever they are called.
        let samples = BTreeSet::from_iter(described.iter().map(|it| &*it.sample));
        let owner =
            |name: &str| Some(samples.contains(name.strip_prefix("samples/")?.split_once('/')?.0));
        names.retain(|name, _| owner(name) != Some(true));
        names.retain(|name, _| may_exist(&folder.join(name)));
        // One that was kept in pieces is a folder.
        let crams = names.keys().map(|it| cram_files::delivered_name(it));
        let crams = crams
            .filter_map(|it| it.strip_suffix(".cram").or(it.split_once(".cram/").map(|it| it.0)));
        let mut loss = Self { crams: crams.map(str::to_owned).collect(), ..Self::default() };
        if names.keys().any(|it| it.starts_with(FOLDER) && it.ends_with(".evidence")) {
            let table = fs::read_to_string(folder.join("qc.tsv")).unwrap_or_default();
            let samples = table.lines().skip(1).filter_map(|row| row.split('\t').next());
            loss.evidence.extend(samples.map(str::to_owned));
            if loss.evidence.is_empty() {
                loss.evidence.insert("its samples".into());
            }
        }
        Ok(loss)
    }

    fn in_words(&self) -> Option<String> {
        let kinds = [("the CRAM file of", &self.crams), ("the evidence of", &self.evidence)];
        let kinds = kinds.into_iter().filter(|(_, samples)| !samples.is_empty());
        let words = Vec::from_iter(kinds.map(|(kind, samples)| {
            let named = Vec::from_iter(samples.iter().take(MOST_NAMED).cloned()).join(", ");
            match samples.len().saturating_sub(MOST_NAMED) {
                0 => format!("{kind} {named}"),
                more => format!("{kind} {named} and {more} more"),
            }
        }));
        (!words.is_empty()).then(|| words.join(", and "))
    }
}

/// Only a plain "not found" says that it does not.
fn may_exist(path: &Path) -> bool {
    !matches!(path.try_exists(), Ok(false))
}
