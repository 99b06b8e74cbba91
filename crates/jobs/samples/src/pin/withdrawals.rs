//! The file of `--without`.

use std::{
    collections::{HashMap, HashSet},
    io,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use logstep_io::fs::unreadable;

use super::lookup::{Found, Lookup, Wanted};
use crate::{
    archive::{Candidate, unless_trouble},
    sheet::EvidenceId,
};

/// The patients that are left out.
#[derive(Default)]
pub(super) struct Withdrawals<'a>(HashSet<&'a str>);

impl<'a> Withdrawals<'a> {
    /// Each line must be the whole name of one of the `patients`. A slip must not leave somebody in a release.
    pub fn read(path: &Path, patients: &HashSet<&'a str>) -> Result<Self> {
        let text = crate::text::open(path).and_then(|it| Ok(io::read_to_string(it)?));
        let text = text.with_context(|| unreadable(path))?;
        let patient = |line: &str| {
            // A spreadsheet saves a column with quotes, and with separators for the empty ones beside it.
            let bare = line
                .trim_end_matches([',', ';', '\t'])
                .trim_matches('"')
                .trim()
                .replace("\"\"", "\"");
            let found = patients.get(line).or(patients.get(&*bare)).copied();
            (!bare.is_empty()).then(|| {
                found.with_context(|| {
                    format!(
                        "--without {}: no sheet has a patient {line:?}. Give one name a line, as it is in the column \
                         `patient`, and take out anyone who has been left out before",
                        path.display()
                    )
                })
            })
        };
        Ok(Self(
            text.split(['\n', '\r']).map(str::trim).filter_map(patient).collect::<Result<_>>()?,
        ))
    }

    pub fn has(&self, patient: &str) -> bool {
        self.0.contains(patient)
    }
}

/// What a sample may have in common with itself under other names.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Trace<'a> {
    Evidence(EvidenceId),
    /// The digest of their paths.
    Rows(u64),
    Name(&'a str),
}

/// One sample of one sheet, with the evidence that is its own.
struct Traced<'a> {
    sample: &'a Wanted<'a>,
    evidence: Vec<Candidate>,
    traces: HashSet<Trace<'a>>,
}

/// Refuses to keep a sample that another sheet has as a withdrawn patient's, as after a name has been corrected. Which sheet is
/// right only the user knows.
pub(super) fn check_none_stays<'a>(
    left_out: &'a [Wanted<'a>],
    kept: impl Iterator<Item = (&'a Wanted<'a>, &'a Found)>,
    lookup: &Lookup,
) -> Result<()> {
    if left_out.is_empty() {
        return Ok(());
    }
    let left_out = Vec::from_iter(left_out.iter().map(|it| Traced::new(it, it.id(), lookup)));
    let mut by_trace = HashMap::<_, Vec<_>>::new();
    for gone in &left_out {
        gone.traces.iter().for_each(|&it| by_trace.entry(it).or_default().push(gone));
    }
    for kept in kept.map(|(sample, found)| Traced::new(sample, found.id, lookup)) {
        for gone in kept.traces.iter().filter_map(|it| by_trace.get(it)).flatten() {
            let [one, other] = [kept.sample, gone.sample];
            ensure!(
                other.lies_beside(one) || !kept.has_reads_of(gone)?,
                "{}: sample {} of patient {} has the same reads as sample {} of the withdrawn patient {} ({}). If that is one \
                 person, add {} to --without. If not, leave out the sheet that has the wrong name, or correct it",
                one.place(),
                one.name(),
                one.patient(),
                other.name(),
                other.patient(),
                other.place(),
                one.patient()
            );
        }
    }
    Ok(())
}

impl<'a> Traced<'a> {
    /// Without an `id`, its rows say which evidence is its own.
    fn new(sample: &'a Wanted<'a>, id: Option<EvidenceId>, lookup: &Lookup) -> Self {
        let id_of = |it: &Candidate| it.archived.receipt.id().ok();
        let is_own = |(it, _): &(Candidate, _)| match id {
            Some(_) => it.has_id || id_of(it) == id,
            None => it.has_same_rows() && !it.has_other_patient(sample.patient()),
        };
        let (evidence, rows): (Vec<_>, Vec<_>) =
            lookup.all_that_may_be(sample).into_iter().filter(is_own).unzip();
        let ids = evidence.iter().filter_map(id_of).chain(id).map(Trace::Evidence);
        let rows = rows.into_iter().flatten().chain(sample.rows()).map(Trace::Rows);
        let names = [sample.name(), sample.patient(), sample.was()];
        let names = names.into_iter().filter(|it| !it.is_empty()).map(Trace::Name);
        Self { sample, traces: ids.chain(rows).chain(names).collect(), evidence }
    }

    /// Names and paths may be used again, so checksums decide where both have them.
    fn has_reads_of(&self, other: &Self) -> Result<bool> {
        let shared = || self.traces.intersection(&other.traces);
        if shared().any(|it| matches!(it, Trace::Evidence(_))) {
            return Ok(true);
        }
        let (own, theirs) = (self.sums()?, other.sums()?);
        // Small files may be alike by chance, as empty ones are.
        Ok(match own.iter().max().zip(theirs.iter().max()) {
            Some((one, another)) => theirs.contains(one) || own.contains(another),
            None => shared().any(|it| matches!(it, Trace::Rows(_))),
        })
    }

    /// The size and the checksum of each file that its evidence was made from.
    fn sums(&self) -> Result<HashSet<(u64, String)>> {
        let mut all = HashSet::new();
        for Candidate { archived, .. } in &self.evidence {
            let contents = unless_trouble(archived.contents())?.ok();
            all.extend(contents.and_then(|it| it.sums()).unwrap_or_default());
        }
        Ok(all)
    }
}
