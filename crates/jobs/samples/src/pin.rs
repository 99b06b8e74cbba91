//! `logstep pin`: from sheets that name reads to one that names their evidence.
//!
//! This is the only place where evidence is looked up by a sample's name alone. The user sees what it has found, and
//! `logstep call` then takes exactly that.

mod lookup;
mod withdrawals;

use std::{
    collections::{HashMap, HashSet, hash_map},
    fmt::Write as _,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::parallel;

use self::{
    lookup::{Found, Lookup, Wanted},
    withdrawals::Withdrawals,
};
use crate::sheet::{
    self, Folders, Sex, Sheet,
    writer::{self, Basis, Entry},
};

/// With up to so many samples, the account names each one's files. That takes a reading of its evidence.
const MOST_DESCRIBED: usize = 1000;

/// So many samples' refusals are spelt out.
const MOST_REFUSALS: usize = 10;

/// The arguments of `logstep pin`.
#[derive(clap::Args)]
pub struct Request {
    /// Sample sheets. Their samples are printed in this order
    #[arg(value_name = "SHEET", required = true)]
    pub sheets: Vec<PathBuf>,

    /// An output of `logstep call`, or what --deliver has put here. May be given more than once
    #[arg(long, value_name = "DIR", required = true)]
    pub reuse: Vec<PathBuf>,

    /// Leave out the patients that this file names, one a line
    #[arg(long, value_name = "FILE")]
    pub without: Option<PathBuf>,

    // Gains a sheet in which a sample that has been topped up or corrected is aligned again, beside archived ones. Off,
    // because such a sheet stops working once more reads are archived. See journal/pinned-sheets.md.
    /// Pin only the samples that have lost files of their evidence. The others keep their rows of reads
    #[arg(long)]
    pub only_gone: bool,
}

/// What it gives.
pub struct Pinned {
    /// The text of the new sheet.
    pub sheet: Vec<u8>,
    /// What has become of each sample, and then of all, in lines for the user.
    pub account: String,
}

/// One of the sheets that were given.
struct Given<'a> {
    path: &'a Path,
    sheet: Sheet,
    folders: Folders,
    /// What its relative paths need before them in the new sheet.
    prefix: PathBuf,
}

impl Request {
    /// Makes a sheet that is to lie in the folder `home`, if that is known.
    pub fn run(&self, home: Option<&Path>) -> Result<Pinned> {
        let given =
            self.sheets.iter().map(|it| Given::read(it, home)).collect::<Result<Vec<_>>>()?;
        let patients =
            HashSet::from_iter(given.iter().flat_map(|it| &it.sheet.patients).map(|it| &**it));
        let read = |path| Withdrawals::read(path, &patients);
        let withdrawn = self.without.as_deref().map(read).transpose()?.unwrap_or_default();

        let mut account = String::new();
        for warning in given.iter().flat_map(|it| &it.sheet.warning) {
            writeln!(account, "logstep: warning: {warning}")?;
        }
        let (mut wanted, mut unwanted, mut left_out) = (Vec::new(), Vec::new(), HashSet::new());
        for given in &given {
            for sample in Wanted::all(given)? {
                if !withdrawn.has(sample.patient()) {
                    wanted.push(sample);
                    continue;
                }
                if left_out.insert(sample.name()) {
                    writeln!(
                        account,
                        "{}: left out, with patient {}",
                        sample.name(),
                        sample.patient()
                    )?;
                }
                unwanted.push(sample);
            }
        }
        ensure!(!wanted.is_empty(), "--without leaves nobody");

        let lookup =
            Lookup::open(&self.reuse, &wanted, self.only_gone, wanted.len() <= MOST_DESCRIBED)?;
        let found = all_or_refusals(&wanted, parallel::map(&wanted, |it| lookup.find(it)))?;
        withdrawals::check_none_stays(&unwanted, wanted.iter().zip(&found), &lookup)?;
        let entries = merge(wanted.iter().zip(&found), &mut account)?;
        let pinned = entries.iter().filter(|it| matches!(it.basis, Basis::Evidence(..))).count();
        let (unpinned, left_out) = (entries.len() - pinned, left_out.len());
        write!(
            account,
            "logstep: samples: {pinned} pinned, {unpinned} left as reads, {left_out} left out"
        )?;
        Ok(Pinned { sheet: writer::write(&entries)?, account })
    }
}

impl<'a> Given<'a> {
    fn read(path: &'a Path, home: Option<&Path>) -> Result<Self> {
        let (sheet, folder) = (Sheet::read(path)?, sheet::folder_of(path));
        let real = |it: &Path| {
            fs::canonicalize(it.join(".")).with_context(|| format!("cannot find {}", it.display()))
        };
        // A job keeps a sample's saved work only while its rows are spelt as they were.
        let own = real(&folder)?;
        let prefix = if home.is_some_and(|it| real(it).is_ok_and(|it| it == own)) {
            PathBuf::new()
        } else {
            own
        };
        Ok(Self { path, sheet, folders: Folders::new(folder), prefix })
    }
}

/// What has been `found` for each sample, or else the first few refusals, so that they can be mended at one go.
fn all_or_refusals(wanted: &[Wanted], found: Vec<Result<Found>>) -> Result<Vec<Found>> {
    let refusals =
        wanted.iter().zip(&found).filter_map(|(sample, it)| Some((sample, it.as_ref().err()?)));
    let count = refusals.clone().count();
    if count == 0 {
        return found.into_iter().collect();
    }
    let lines =
        refusals.take(MOST_REFUSALS).map(|(sample, why)| format!("{}: {why:#}", sample.place()));
    let more = (count > MOST_REFUSALS)
        .then(|| format!("and so for {} more samples", count - MOST_REFUSALS));
    bail!("{}", Vec::from_iter(lines.chain(more)).join("\n  "))
}

/// One entry for each sample. Several sheets may have it, if they agree.
fn merge<'a>(
    all: impl Iterator<Item = (&'a Wanted<'a>, &'a Found)>,
    account: &mut String,
) -> Result<Vec<Entry<'a>>> {
    let (mut entries, mut firsts) = (Vec::<Entry>::new(), HashMap::new());
    for (wanted, found) in all {
        let (patient, sex, sample) = (wanted.patient(), wanted.sex(), wanted.name());
        match firsts.entry(sample) {
            hash_map::Entry::Vacant(first) => {
                first.insert((entries.len(), wanted, found.id));
                writeln!(account, "{sample}: {}", found.account)?;
                let basis =
                    found.id.map_or_else(|| wanted.reads(), |id| Basis::Evidence(id, wanted.was()));
                entries.push(Entry { patient, sex, sample, basis });
            }
            hash_map::Entry::Occupied(first) => {
                let &(place, earlier, id) = first.get();
                let entry = &mut entries[place];
                entry.sex = if entry.sex == Sex::Unknown { sex } else { entry.sex };
                ensure!(
                    entry.patient == patient
                        && [entry.sex, Sex::Unknown].contains(&sex)
                        && id.is_some()
                        && id == found.id
                        && wanted.may_be(earlier),
                    "{}: {} has a sample {sample} too, and not with the same patient, sex, paths and evidence. Rename one, \
                     or put all its rows in one sheet",
                    wanted.place(),
                    earlier.place()
                );
            }
        }
    }
    Ok(entries)
}
