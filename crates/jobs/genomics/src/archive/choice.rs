//! Whether a sample is taken from earlier evidence or from its reads.
//!
//! Evidence stands for a sample only if it was made from every file that is there now. The reads
//! stand for it only if none is gone that one of its rows once named. If neither does, it is refused.
//!
//! Among evidence from the same rows, that from the most files wins. Two that each have a file which the other
//! lacks are *rivals*, as after a mix-up, and are refused unless the files that are there tell. So is
//! evidence of the sample's name whose rows were spelt otherwise, if it has such a file. Among equals, the newest
//! caller wins.

use std::{cmp::Reverse, collections::HashMap};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Trust, print_line};

use super::{Archived, Candidate, catalogue::Likeness, contents::Recogniser, format_1};
use crate::sheet::{Digest, Folders, Inventory, Lane, LaneFile, RowSet};

/// The way on for a sample that has lost files for good.
pub const WITHOUT_THEM: &str = "To call it from the files that are there, name them one by one in \
                                the sheet, or with other wildcards";

pub enum Choice {
    Evidence(Archived),
    Reads(Vec<Lane>),
}

/// One candidate, and what it makes of the files that are there.
struct Compared<'c> {
    candidate: &'c Candidate,
    /// The files that it was made from.
    files: Inventory,
    /// See [`Recogniser::fingerprints`].
    fingerprints: Option<HashMap<u64, String>>,
    /// Those that are there. Each has a version from `files` if it holds what that did.
    left: Inventory,
    /// The same of the sample's lanes, if none has lost a file.
    digest: Option<Digest>,
    /// Whether each of those lanes has its old files and its old name.
    has_same_lanes: bool,
}

/// Chooses for the sample that has these `sets` of rows.
pub fn choose(
    candidates: &[Candidate],
    sets: &[RowSet],
    folders: &Folders,
    trust: &Trust,
) -> Result<Choice> {
    let lanes = sets.iter().map(|set| set.lanes(folders)).collect::<Result<Vec<_>>>();
    let append = |mut all: Vec<_>, more| {
        all.extend(more);
        all
    };
    let lanes = lanes.map(|lanes| lanes.into_iter().reduce(append).unwrap_or_default());
    let (Some(first), Some(rows)) = (candidates.first(), sets.first()) else {
        return lanes.map(Choice::Reads);
    };
    let sample = format!("the sample with {}", rows.name().display());
    let files = match &lanes {
        Ok(lanes) => lanes.iter().flat_map(Lane::found).collect(),
        Err(_) => RowSet::files_left(sets, folders)?,
    };
    RowSet::check_none_has_gone_since_launch(sets, &files, folders)?;
    let compare = |candidate| {
        let candidate: &Candidate = candidate;
        // Files need not be read only to be aligned in any case.
        let trust = &Trust { dates: trust.dates || candidate.unfit.is_some(), ..trust.clone() };
        let recogniser = Recogniser::new(&candidate.archived, folders.root(), trust);
        Compared::new(candidate, &recogniser.context("--reuse")?, &files, lanes.as_deref().ok())
            .with_context(|| {
                format!("--reuse must compare the files of {sample}, unless they are taken away")
            })
    };
    let mut all = candidates.iter().map(compare).collect::<Result<Vec<_>>>()?;
    all.sort_by_cached_key(|it| it.candidate.maker.other_version().map(Reverse));

    let has_same_rows = |it: &&Compared| it.candidate.has_same_rows();
    let of_same_rows: Vec<_> = all.iter().filter(has_same_rows).collect();
    let mut unchanged = all.iter().filter(|it| it.is_unchanged());
    let evidence = if of_same_rows.iter().all(|it| it.is_unchanged()) {
        unchanged.clone().find(|it| it.candidate.will_do(it.has_same_lanes))
    } else {
        choose_by_files(&of_same_rows, &sample)?
    };
    if let Some(chosen @ Compared { candidate, files, left, .. }) = evidence {
        if !chosen.has_same_libraries() {
            let why = format!("{} was made with other libraries for {sample}", candidate.output());
            ensure!(chosen.is_unchanged(), "{why}: restore its files, or its `library` cells");
            print_line(&format!("logstep: warning: {why}, so it is aligned again"));
            return lanes.map(Choice::Reads);
        }
        if let Some(rival) = all.iter().find(|it| it.is_rival_by_other_rows(chosen, sets)) {
            bail!(rival.candidate.rivals(candidate, &sample));
        }
        // Evidence of format 1 names no file.
        if files.files() > 0 {
            RowSet::check_lanes_allow(sets, files.files(), &candidate.archived.output, folders)?;
        }
        let mut archived = candidate.archived.clone();
        // The next reuse must know the patterns as they are spelt now, to see if they lose files.
        if !candidate.is_spelt_alike && chosen.is_unchanged() {
            archived.respelt =
                (left.includes(files) && files.includes(left)).then(|| left.bytes().to_vec());
        }
        return Ok(Choice::Evidence(archived));
    }
    let lanes = match lanes {
        Err(error) if files.is_empty() && of_same_rows.is_empty() => {
            return Err(error.context(first.is_from_other_rows()));
        }
        lanes => lanes?,
    };
    // Other rows may have come or gone beside a pattern that has lost files.
    for old in all.iter().filter(|it| !has_same_rows(it) && !it.is_unchanged()) {
        let aliases = RowSet::aliases(sets, folders)?;
        let has_lost = old.left.has_pattern_that_lost_files_of(&old.files, &aliases);
        ensure!(!has_lost, old.candidate.neither_is_whole(&sample));
    }
    let why = match unchanged.next() {
        // `--overwrite` has said why, once for all samples.
        Some(it) if it.candidate.unfit.is_some() => return Ok(Choice::Reads(lanes)),
        Some(_) => {
            "that has no CRAM file with its names for the sample and the lanes, or has lost its checksums.tsv"
        }
        None => "its files are not the same, or have changed",
    };
    print_line(&format!("logstep: warning: {sample} is not taken from {}: {why}", first.output()));
    Ok(Choice::Reads(lanes))
}

/// The evidence, among some that was made from the same rows. There is none if the files that are there
/// are the whole sample, and must be aligned.
fn choose_by_files<'a, 'c>(
    all: &[&'a Compared<'c>],
    sample: &str,
) -> Result<Option<&'a Compared<'c>>> {
    let fitting = Vec::from_iter(all.iter().copied().filter(|it| it.files.includes(&it.left)));
    let Some(fullest) = fitting.iter().max_by_key(|it| it.files.files()) else {
        if let Some(old) = all.iter().find(|it| !it.left.includes_names_of(&it.files)) {
            bail!(old.candidate.neither_is_whole(sample));
        }
        return Ok(None);
    };
    let Compared { files, left, .. } = fullest;
    let gone = files.files() - left.files();
    if let Some(rival) = fitting.iter().find(|other| gone > 0 && !fullest.includes(other)) {
        bail!(rival.candidate.rivals(fullest.candidate, sample));
    }

    let mut equals = fitting.iter().copied().filter(|other| other.files.files() == files.files());
    let will_do = |Compared { candidate, .. }: &&Compared| {
        candidate.will_do(candidate.has_same_lanes_in_its_rows())
    };
    let Some(chosen) = equals.find(will_do) else {
        if let Some(why) = fullest.candidate.unfit.as_ref().filter(|_| gone > 0) {
            bail!(
                "{gone} files of sample {} are gone, and --overwrite would delete what {} has of them. \
                 That cannot be reused, since {why}. Restore the files. {WITHOUT_THEM}",
                fullest.candidate.sample,
                fullest.candidate.output()
            );
        }
        ensure!(
            gone == 0,
            "{} has no CRAM file for {sample} with its names for the sample and the lanes, or has lost \
             its checksums.tsv, and {gone} of its files are gone. Restore those, the names or that list, \
             or leave out --cram",
            fullest.candidate.output()
        );
        return Ok(None);
    };
    let output = chosen.candidate.output();
    if let Some(lesser) = fitting.iter().find(|other| other.files.files() < files.files()) {
        let lesser = lesser.candidate.output();
        print_line(&format!(
            "logstep: warning: {sample} is taken from {output}, which has more of it than {lesser}"
        ));
    } else if gone > 0 && left.files() > 0 {
        print_line(&format!(
            "logstep: warning: {sample} is taken from {output}, with {gone} files that are gone"
        ));
    }
    Ok(Some(chosen))
}

impl<'c> Compared<'c> {
    /// If there are `lanes`, the `files` are theirs, in order.
    fn new(
        candidate: &'c Candidate,
        recogniser: &Recogniser,
        files: &[LaneFile],
        lanes: Option<&[Lane]>,
    ) -> Result<Self> {
        let versions = recogniser.versions(files)?;
        let is_comparable = recogniser.tells_files_apart() || candidate.has_same_rows();
        let mut digest = lanes.filter(|_| is_comparable).map(|lanes| {
            let (mut sum, mut rest) = (Digest::default(), &versions[..]);
            for lane in lanes {
                sum += Digest::of(lane, rest.split_off(..lane.files.len()).unwrap_or_default());
            }
            sum
        });
        let (files, left) = (recogniser.inventory().clone(), Inventory::of(files, &versions));
        let (reads, lanes) = (candidate.archived.receipt.reads, lanes.unwrap_or_default());
        if files.files() == 0 && left.files() > 0 {
            ensure!(
                candidate.likeness == Likeness::Name || !format_1::has_more_than(reads, lanes),
                "{} was made from more of them, and does not say which: restore the others",
                candidate.output()
            );
            digest = format_1::is_made_from(reads, lanes).then_some(reads);
        }
        let has_same_lanes = digest == Some(reads)
            && (recogniser.tells_files_apart() || candidate.has_same_lanes_in_its_rows());
        Ok(Self {
            candidate,
            files,
            fingerprints: recogniser.fingerprints(),
            left,
            digest,
            has_same_lanes,
        })
    }

    /// Whether it was made from every file that the `other` was.
    fn includes(&self, other: &Self) -> bool {
        match (&self.fingerprints, &other.fingerprints) {
            (Some(ours), Some(theirs)) => theirs.keys().all(|it| ours.contains_key(it)),
            // Evidence of format 1 names no file.
            _ if other.files.files() == 0 => {
                self.candidate.archived.receipt.reads == other.candidate.archived.receipt.reads
            }
            _ => self.files.includes(&other.files),
        }
    }

    /// Whether it has the sample's name and other rows, and a file that the `chosen` evidence lacks though the `sets`
    /// of rows would find it. The files that are there may show that it is outdated.
    fn is_rival_by_other_rows(&self, chosen: &Self, sets: &[RowSet]) -> bool {
        let is_found = |path: &String| sets.iter().any(|set| set.may_name(path.as_ref()));
        // Evidence of release 0.1.0 knows no paths, and is older than any that does.
        let has_further_file = || match (&self.fingerprints, &chosen.fingerprints) {
            (Some(ours), Some(theirs)) => {
                ours.iter().any(|(file, path)| !theirs.contains_key(file) && is_found(path))
            }
            (Some(ours), None) => !chosen.includes(self) && ours.values().any(is_found),
            (None, None) => !chosen.includes(self),
            (None, Some(_)) => self.includes(chosen) && !chosen.includes(self),
        };
        !(self.candidate.has_same_rows() || self.candidate.is_spelt_alike)
            && chosen.left.files() < chosen.files.files().max(1)
            && self.files.includes(&self.left)
            && has_further_file()
    }

    /// Whether each file is in its old library. Files may have changed places under the same rows.
    fn has_same_libraries(&self) -> bool {
        let Self { candidate, has_same_lanes, .. } = *self;
        let have_changed_places =
            self.is_unchanged() && candidate.has_same_lanes_in_its_rows() && !has_same_lanes;
        candidate.has_same_libraries && !(candidate.has_libraries && have_changed_places)
    }

    /// Whether the sample's lanes are those that it was made from.
    fn is_unchanged(&self) -> bool {
        self.digest.is_some_and(|it| it.files == self.candidate.archived.receipt.reads.files)
    }
}

impl Candidate {
    /// Whether [`choose`] would prefer it to the `chosen` evidence, or else to the reads, or would refuse both. The
    /// sample has these `sets` of rows.
    pub fn would_upset(
        &self,
        chosen: Option<&Self>,
        sets: &[RowSet],
        folders: &Folders,
        trust: &Trust,
    ) -> Result<bool> {
        let files = RowSet::files_left(sets, folders)?;
        let compare = |it| {
            let it: &Self = it;
            Compared::new(it, &Recogniser::new(&it.archived, folders.root(), trust)?, &files, None)
        };
        let own = compare(self)?;
        let has_more = own.files.includes(&own.left) && own.files.files().max(1) > own.left.files();
        Ok(match chosen.map(compare).transpose()? {
            Some(chosen) if self.has_same_rows() => has_more && !chosen.includes(&own),
            Some(chosen) => own.is_rival_by_other_rows(&chosen, sets),
            None => self.has_same_rows() && has_more,
        })
    }

    /// Whether their manifests alone show that it was made from the files of the `other`.
    pub fn has_digest_of(&self, other: &Self) -> bool {
        self.archived.receipt.reads.files == other.archived.receipt.reads.files
    }

    /// Whether it is fit, and has any CRAM file that is wanted, given whether each read keeps its read group.
    fn will_do(&self, has_same_lanes: bool) -> bool {
        self.unfit.is_none() && !self.lacks_cram && (self.archived.cram.is_none() || has_same_lanes)
    }

    fn has_same_lanes_in_its_rows(&self) -> bool {
        self.likeness == Likeness::Rows { has_same_lanes: true }
    }

    fn rivals(&self, other: &Self, sample: &str) -> String {
        let (ours, theirs) = (self.output(), other.output());
        let respell = match self.has_same_rows() {
            true => String::new(),
            false => {
                format!(
                    ". If you keep that of {ours}, also give the sample the rows that it had there"
                )
            }
        };
        format!(
            "{ours} and {theirs} have evidence from different files for {sample}, and those are gone. Restore \
             the right files, or take away the wrong evidence: leave it out of --reuse, or move it \
             elsewhere if this job would replace it. If you need its other samples, first reuse \
             them in a new output, with a sheet that lacks this one{respell}"
        )
    }

    fn is_from_other_rows(&self) -> String {
        format!(
            "{} has a sample {}, but from rows that name other paths. If it is this one, and the project has \
             moved since, give its rows the absolute paths that its files had then",
            self.output(),
            self.sample
        )
    }

    fn neither_is_whole(&self, sample: &str) -> String {
        format!(
            "{sample} has new or changed files, or other rows, and files that {} was made from are gone, so \
             neither is the whole sample. Restore those, or undo the change. {WITHOUT_THEM}",
            self.output()
        )
    }

    fn output(&self) -> std::path::Display<'_> {
        self.archived.output.display()
    }
}
