//! Whether a sample is taken from earlier evidence or from its reads.
//!
//! Evidence stands for a sample only if it was made from every file that is there now. The reads
//! stand for it only if none is gone that one of its rows once named. If neither does, it is refused.

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{parallel, print_line};

use super::{Archived, Candidate, catalogue::Likeness};
use crate::sheet::{Digest, Folders, Inventory, Lane, RowSet};

pub enum Choice {
    Evidence(Archived),
    Reads(Vec<Lane>),
}

/// Chooses for the sample that has these `sets` of rows.
pub fn choose(candidates: &[Candidate], sets: &[RowSet], folders: &Folders) -> Result<Choice> {
    let lanes = sets.iter().map(|set| set.lanes(folders)).collect::<Result<Vec<_>>>();
    let lanes = lanes.map(|lanes| lanes.concat());
    let (Some(first), Some(rows)) = (candidates.first(), sets.first()) else {
        return lanes.map(Choice::Reads);
    };
    let sample = format!("the sample with {}", rows.name().display());
    let found = lanes.as_ref().ok().map(|lanes| digest(lanes, folders)).transpose();
    let found = found.with_context(|| {
        format!("--reuse must compare the files of {sample}, unless they are taken away")
    })?;
    let is_unchanged =
        |it: &&Candidate| found.is_some_and(|found| found.files == it.archived.receipt.reads.files);

    let left = || sets.iter().map(|set| set.files_left(folders)).collect::<Result<Inventory>>();
    let has_same_rows = |it: &&Candidate| it.likeness != Likeness::Name;
    let of_same_rows: Vec<_> = candidates.iter().filter(has_same_rows).collect();
    let evidence = if of_same_rows.iter().all(is_unchanged) {
        let mut unchanged = candidates.iter().filter(is_unchanged);
        unchanged.find(|it| it.will_do(found == Some(it.archived.receipt.reads)))
    } else {
        choose_by_files(&of_same_rows, &left()?, &sample)?
    };
    if let Some(candidate) = evidence {
        if !candidate.has_same_libraries {
            let why = format!("{} was made with other libraries for {sample}", candidate.output());
            ensure!(is_unchanged(&candidate), "{why}: restore its files, or its `library` cells");
            print_line(&format!("logstep: warning: {why}, so it is aligned again"));
            return lanes.map(Choice::Reads);
        }
        let mut archived = candidate.archived.clone();
        // The next reuse must know the patterns as they are spelt now, to see if they lose files.
        if !candidate.is_spelt_alike && is_unchanged(&candidate) {
            let (now, then) = (left()?, archived.inventory().context("--reuse")?);
            archived.respelt =
                (now.includes(&then) && then.includes(&now)).then(|| now.bytes().to_vec());
        }
        return Ok(Choice::Evidence(archived));
    }
    let lanes = lanes?;
    // Other rows may have come or gone beside a pattern that has lost files.
    for old in candidates.iter().filter(|it| !has_same_rows(it) && !is_unchanged(it)) {
        let files = old.archived.inventory().context("--reuse")?;
        let aliases = RowSet::aliases(sets, folders)?;
        let has_lost = left()?.has_pattern_that_lost_files_of(&files, &aliases);
        ensure!(!has_lost, old.neither_is_whole(&sample));
    }
    let why = match candidates.iter().find(is_unchanged) {
        Some(_) => "that has no CRAM file with its names for the sample and the lanes",
        None => "its files are not the same, or have changed",
    };
    print_line(&format!("logstep: warning: {sample} is not taken from {}: {why}", first.output()));
    Ok(Choice::Reads(lanes))
}

/// The evidence, among some that was made from the same rows, for a sample of which these files are
/// `left`. There is none if those are the whole sample, and must be aligned.
fn choose_by_files<'c>(
    candidates: &[&'c Candidate],
    left: &Inventory,
    sample: &str,
) -> Result<Option<&'c Candidate>> {
    let read = |&it: &&'c Candidate| Ok((it, it.archived.inventory()?));
    let all = candidates.iter().map(read).collect::<Result<Vec<_>>>().context("--reuse")?;
    let fitting: Vec<_> = all.iter().filter(|(_, files)| files.includes(left)).collect();
    let Some((fullest, files)) = fitting.iter().max_by_key(|(_, files)| files.files()) else {
        if let Some((old, _)) = all.iter().find(|(_, files)| !left.includes_names_of(files)) {
            bail!(old.neither_is_whole(sample));
        }
        return Ok(None);
    };
    if let Some((rival, _)) = fitting.iter().find(|(_, other)| !files.includes(other)) {
        bail!(
            "{} and {} have evidence from different files for {sample}, and those are gone. Make an \
             output without that sample from one of them, and reuse that in its place",
            rival.output(),
            fullest.output()
        );
    }

    let gone = files.files() - left.files();
    let equals = fitting.iter().filter(|(_, other)| other.includes(files));
    let will_do =
        |it: &&Candidate| it.will_do(it.likeness == Likeness::Rows { has_same_lanes: true });
    let Some(chosen) = equals.map(|&&(it, _)| it).find(will_do) else {
        ensure!(
            gone == 0,
            "{} has no CRAM file for {sample} with its names for the sample and the lanes, and {gone} \
             of its files are gone. Restore those or the names, or leave out --cram",
            fullest.output()
        );
        return Ok(None);
    };
    let output = chosen.output();
    if let Some((lesser, _)) = fitting.iter().find(|(_, other)| !other.includes(files)) {
        let lesser = lesser.output();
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

fn digest(lanes: &[Lane], folders: &Folders) -> Result<Digest> {
    // On a network file system each mostly waits.
    const THREADS: usize = 8;
    let mut sum = Digest::default();
    let versions = parallel::map_on(THREADS, lanes, |lane| lane.versions(folders.root()));
    for (lane, versions) in lanes.iter().zip(versions) {
        sum += Digest::of(lane, &versions?);
    }
    Ok(sum)
}

impl Candidate {
    /// Whether it has any CRAM file that is wanted, given whether each read keeps its read group.
    fn will_do(&self, has_same_lanes: bool) -> bool {
        !self.lacks_cram && (self.archived.cram.is_none() || has_same_lanes)
    }

    fn neither_is_whole(&self, sample: &str) -> String {
        format!(
            "{sample} has new or changed files, or other rows, and files that {} was made from are gone, so \
             neither is the whole sample. Restore those, or undo the change. To call it from the \
             files that are there, name them one by one in the sheet, or with other wildcards",
            self.output()
        )
    }

    fn output(&self) -> std::path::Display<'_> {
        self.archived.output.display()
    }
}
