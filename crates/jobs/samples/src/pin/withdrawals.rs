//! The file of `--without`.

use std::{
    collections::{HashMap, HashSet},
    io,
    path::Path,
    ptr,
};

use anyhow::{Context, Result, ensure};
use logstep_io::fs::unreadable;

use super::lookup::{Found, Lookup, Wanted};
use crate::{
    archive::{Candidate, unless_trouble},
    sheet::EvidenceId,
};

/// Two patients may have a smaller file alike by chance, as those of failed libraries are.
const LEAST_TELLING_BYTES: u64 = 4 << 10;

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
    /// That of the paths in one of them, which a top-up leaves as it is.
    Row(u64),
    Name(&'a str),
}

/// One sample of one sheet, with the evidence that is its own.
struct Traced<'a> {
    sample: &'a Wanted<'a>,
    /// The size and the checksum of each file that this was made from.
    sums: HashSet<(u64, String)>,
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
    let left_out = left_out.iter().map(|it| Traced::new(it, it.id(), lookup));
    let left_out = left_out.collect::<Result<Vec<_>>>()?;
    let (mut by_trace, mut by_sum) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for gone in &left_out {
        gone.traces.iter().for_each(|&it| by_trace.entry(it).or_default().push(gone));
        let telling = gone.sums.iter().filter(|(bytes, _)| *bytes >= LEAST_TELLING_BYTES);
        telling.for_each(|it| by_sum.entry(it).or_default().push(gone));
    }
    for kept in kept.map(|(sample, found)| Traced::new(sample, found.id, lookup)) {
        let kept = kept?;
        let met = kept.traces.iter().filter_map(|it| by_trace.get(it));
        let met = met.chain(kept.sums.iter().filter_map(|it| by_sum.get(it))).flatten();
        let mut seen = HashSet::new();
        for gone in met.filter(|it| seen.insert(ptr::from_ref(it.sample))) {
            let [one, other] = [kept.sample, gone.sample];
            ensure!(
                !kept.has_reads_of(gone) || other.lies_beside(one),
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
    fn new(sample: &'a Wanted<'a>, id: Option<EvidenceId>, lookup: &Lookup) -> Result<Self> {
        let id_of = |it: &Candidate| it.archived.receipt.id().ok();
        let is_own = |(it, _): &(Candidate, _)| match id {
            Some(_) => it.has_id || id_of(it) == id,
            None => it.has_same_rows() && !it.has_other_patient(sample.patient()),
        };
        let (evidence, rows): (Vec<_>, Vec<_>) =
            lookup.all_that_may_be(sample).into_iter().filter(is_own).unzip();
        let ids = evidence.iter().filter_map(id_of).chain(id).map(Trace::Evidence);
        let rows = rows.into_iter().flatten().chain(sample.rows()).map(Trace::Rows);
        let each_row = sample.each_row()?.into_iter().map(Trace::Row);
        let names = [sample.name(), sample.patient(), sample.was()];
        let names = names.into_iter().filter(|it| !it.is_empty()).map(Trace::Name);
        let traces = ids.chain(rows).chain(each_row).chain(names).collect();
        let mut traced = Self { sample, traces, sums: HashSet::new() };
        for Candidate { archived, .. } in &evidence {
            let contents = unless_trouble(archived.contents())?.ok();
            traced.sums.extend(contents.and_then(|it| it.sums()).unwrap_or_default());
        }
        Ok(traced)
    }

    /// Names and paths may be used again, so checksums decide where both have them.
    fn has_reads_of(&self, other: &Self) -> bool {
        let shared = || self.traces.intersection(&other.traces);
        if shared().any(|it| matches!(it, Trace::Evidence(_))) {
            return true;
        }
        let (own, theirs) = (&self.sums, &other.sums);
        // Small files may be alike by chance, as empty ones are.
        match own.iter().max().zip(theirs.iter().max()) {
            Some((one, another)) => theirs.contains(one) || own.contains(another),
            None => shared().any(|it| matches!(it, Trace::Rows(_) | Trace::Row(_))),
        }
    }
}
