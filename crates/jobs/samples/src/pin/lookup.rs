//! Finding one sample's evidence by its name, and refusing where anything speaks against it.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::{Trust, checksums::LIST, parallel};
use logstep_io::fs::{if_present, unreadable};

use super::Given;
use crate::{
    Sample,
    archive::{
        Candidate, Catalogue, Comparison, Recogniser, folders, format_1, provenance::Recorded,
        unless_trouble,
    },
    sheet::{Digest, EvidenceId, Files, LaneFile, Pin, RowSet, Sex, Sheet, writer::Basis},
};

/// One sample of one sheet.
pub(super) struct Wanted<'a> {
    given: &'a Given<'a>,
    number: usize,
    sets: Vec<RowSet>,
    sought: Sample,
}

/// What has become of it.
pub(super) struct Found {
    /// Without one, it keeps its rows of reads.
    pub id: Option<EvidenceId>,
    /// For the user.
    pub account: String,
}

/// The folders of `--reuse`.
pub(super) struct Lookup {
    catalogue: Catalogue,
    /// How many reads each sample of each folder has, as far as its `qc.tsv` says.
    reads: HashMap<PathBuf, HashMap<String, u64>>,
    /// The folder in which each was made, and the one in which it lies now, as far as its provenance says.
    moves: HashMap<PathBuf, OnceLock<Option<[PathBuf; 2]>>>,
    /// Those of the samples that are wanted.
    names: HashSet<String>,
    only_gone: bool,
    names_files: bool,
}

impl<'a> Wanted<'a> {
    pub fn all(given: &'a Given<'a>) -> Result<impl Iterator<Item = Self>> {
        let all = given.sheet.sets_by_sample().into_iter().zip(Sample::all(&given.sheet)?);
        Ok(all.enumerate().map(move |(number, (sets, sought))| Self {
            given,
            number,
            sets,
            sought,
        }))
    }

    pub fn name(&self) -> &'a str {
        &self.given.sheet.samples[self.number]
    }

    pub fn patient(&self) -> &'a str {
        &self.given.sheet.patients[self.number]
    }

    pub fn sex(&self) -> Sex {
        self.given.sheet.sexes[self.number]
    }

    pub fn was(&self) -> &'a str {
        &self.pin().was
    }

    pub fn reads(&self) -> Basis<'a> {
        Basis::Reads(self.given.sheet.rows_of(self.number as u32), &self.given.prefix)
    }

    pub fn place(&self) -> String {
        format!("{}: line {}", self.given.path.display(), self.pin().line)
    }

    /// Whether another sheet's `namesake` may be this very sample. Two sites may have the same names and rows.
    pub fn may_be(&self, namesake: &Self) -> bool {
        let [one, other] = [&self.sought, &namesake.sought];
        one.pin.is_some()
            || other.pin.is_some()
            || one.paths.absolute.files == other.paths.absolute.files
    }

    /// The digest of the paths in its rows, unless it is pinned.
    pub fn rows(&self) -> Option<u64> {
        self.sought.pin.is_none().then_some(self.sought.paths.absolute.files)
    }

    /// The same for each of its rows.
    pub fn each_row(&self) -> Result<Vec<u64>> {
        self.given.sheet.paths_by_row(self.number as u32)
    }

    /// The id that its sheet gives.
    pub fn id(&self) -> Option<EvidenceId> {
        self.sought.pin
    }

    /// Whether its sheet has the `other` too, under the same names.
    pub fn lies_beside(&self, other: &Self) -> bool {
        let Sheet { samples, patients, .. } = &self.given.sheet;
        samples.iter().zip(patients).any(|(it, of)| it == other.name() && of == other.patient())
    }

    fn pin(&self) -> &'a Pin {
        &self.given.sheet.pins[self.number]
    }

    fn has_all_files(&self) -> Result<bool> {
        Ok(unless_trouble(Files::find(&self.sets, &self.given.folders))?.is_ok())
    }
}

impl Lookup {
    pub fn open(
        reuse: &[PathBuf],
        wanted: &[Wanted],
        only_gone: bool,
        names_files: bool,
    ) -> Result<Self> {
        let names = HashSet::from_iter(wanted.iter().flat_map(|it| [it.name(), it.was()]));
        let folders = folders::all_in(reuse, &names)?;
        let catalogue = Catalogue::open(&folders)?;
        let reads = parallel::map(&folders, |it| reads_in(it));
        Ok(Self {
            catalogue,
            moves: folders.iter().map(|it| (it.clone(), OnceLock::new())).collect(),
            reads: folders.into_iter().zip(reads).collect(),
            names: wanted.iter().map(|it| it.name().to_owned()).collect(),
            only_gone,
            names_files,
        })
    }

    pub fn find(&self, wanted: &Wanted) -> Result<Found> {
        let (Wanted { sought, sets, given, .. }, name, was) = (wanted, wanted.name(), wanted.was());
        let unpinned = |why| Ok(Found { id: None, account: format!("left as reads, since {why}") });
        if let Some(id) = sought.pin {
            let copies = self.catalogue.find(sought, false);
            let first = copies.first().with_context(|| {
                format!("no folder of --reuse has the evidence {id} of sample {name}")
            })?;
            Candidate::check_one_is_meant_for(&copies, sought, was)?;
            return Ok(Found {
                id: Some(id),
                account: format!("{id}, as it was, {}", self.describe(first)),
            });
        }
        let namesakes = self.find_by_name(wanted)?;
        if namesakes.is_empty() {
            if self.only_gone || wanted.has_all_files()? {
                return unpinned("no folder has a sample of that name");
            }
            self.check_rows_are_nobody_elses(wanted)?;
            bail!(
                "files of sample {name} are gone or have not come, and no folder of --reuse has a sample of that \
                 name. Add the folder that has, or give its old name in a column `was`. If its reads are late, leave \
                 it out, or add --only-gone"
            );
        }
        let left = RowSet::files_left(sets, &given.folders)?;
        if self.only_gone && !left.is_empty() && self.has_lost_nothing(wanted, &namesakes)? {
            return unpinned("its files are all there");
        }

        let evidence = self.only_version(&namesakes)?;
        let id = evidence.archived.receipt.id()?;
        Candidate::check_one_is_meant_for(&namesakes, sought, was)?;
        let is_all_there = check_files_are_its(evidence, &left, wanted)?;
        // The user's word stands in for the rows.
        if was.is_empty() && !is_all_there && !namesakes.iter().any(Candidate::has_same_rows) {
            self.check_rows_are_nobody_elses(wanted)?;
            check_rows_name_its_files(evidence, wanted)?;
        }
        if was.is_empty() {
            self.check_is_of_these_rows(&namesakes, &left, wanted)?;
        }
        // Evidence of format 1 names no file.
        if let files @ 1.. = evidence.archived.receipt.files() {
            RowSet::check_lanes_allow(sets, files, &evidence.archived.output, &given.folders)?;
        }
        // That may be a correction under another name, or a path that has been used again.
        let mut others = self.catalogue.find(sought, false);
        others.retain(|it| it.has_same_rows() && !self.catalogue.is_part_of(it, evidence));
        if was.is_empty() && left.is_empty() {
            let mut strangers = others.iter().filter(|it| !self.names.contains(&it.sample));
            strangers.try_for_each(|it| check_is_no_successor(it, &namesakes, name))?;
        }
        let other = others.first().map(|it| {
            format!(". But {} in {} had the same rows", it.sample, it.archived.output.display())
        });
        Ok(Found {
            id: Some(id),
            account: format!("{id}, {}{}", self.describe(evidence), other.unwrap_or_default()),
        })
    }

    /// All that may be a sample's evidence, unchecked, each with the digest of the paths in its rows.
    pub fn all_that_may_be(&self, wanted: &Wanted) -> Vec<(Candidate, Option<u64>)> {
        let former = self.catalogue.find_under(wanted.was(), &wanted.sought, false);
        let all = self.catalogue.find(&wanted.sought, false).into_iter().chain(former);
        all.map(|it| (it.clone(), self.catalogue.paths_of(&it).map(|it| it.files))).collect()
    }

    /// The one among some `namesakes` of which all others are copies or parts.
    fn only_version<'a>(&self, namesakes: &'a [Candidate]) -> Result<&'a Candidate> {
        let is_part_of = |part, whole| self.catalogue.is_part_of(part, whole);
        let wider = |one, other| {
            if !is_part_of(other, one) && is_part_of(one, other) { other } else { one }
        };
        let has_all = |&whole: &&'a Candidate| namesakes.iter().all(|it| is_part_of(it, whole));
        if let Some(whole) = namesakes.iter().find(has_all) {
            return Ok(whole);
        }
        let one = namesakes.iter().reduce(wider).context("a sample has no evidence")?;
        let other = namesakes.iter().find(|&it| !is_part_of(it, one)).unwrap_or(one);
        let [first, second] = [one, other].map(|it| format!("{}, {}", it.id(), self.describe(it)));
        bail!(
            "sample {} has two versions, from other reads, dates of files, targets or callers: {first}; and {second}. \
             Leave the wrong one's folder out of --reuse, or give \
             the sample one row, with the right id in a column `evidence`",
            one.sample
        )
    }

    /// Two sites may have the same names and rows. So one of some `copies` must have been made from the very paths of the
    /// sheet, or have moved along with it, or have been made from the files that are `left`.
    fn check_is_of_these_rows(
        &self,
        copies: &[Candidate],
        left: &[LaneFile],
        wanted @ Wanted { given, sets, sought, number }: &Wanted,
    ) -> Result<()> {
        let had = |copy, paths: Digest| {
            self.catalogue.paths_of(copy).is_some_and(|it| it.files == paths.files)
        };
        let knows_what_is_left =
            |it: &Candidate| !left.is_empty() && it.archived.receipt.files() > 0;
        if copies.iter().any(|it| had(it, sought.paths.absolute) || knows_what_is_left(it)) {
            return Ok(());
        }
        let files = unless_trouble(Files::find(sets, &given.folders))?.ok();
        for copy @ Candidate { archived, .. } in copies {
            let places = self.moves[&archived.output].get_or_init(|| move_of(&archived.output));
            let before = places
                .as_ref()
                .map(|[was, is]| given.sheet.paths_before_move(*number as u32, was, is));
            if before.transpose()?.is_some_and(|it| had(copy, it))
                || files.as_ref().is_some_and(|it| archived.is_of_just(it))
            {
                return Ok(());
            }
        }
        let output = copies.first().context("a sample has no evidence")?.archived.output.display();
        bail!(
            "the sample {name} in {output} was made from other paths than its rows lead to, so it may be another site's. \
             Restore its files, or add the folder that has its evidence. If only the sheet or the reads have moved, give \
             {name} in a column `was`, or take its row from that output's samples.csv",
            name = wanted.name()
        )
    }

    /// The evidence that has the name under `was`, or else the sample's own.
    fn find_by_name(&self, wanted @ Wanted { sought, .. }: &Wanted) -> Result<Vec<Candidate>> {
        let (name, was) = (wanted.name(), wanted.was());
        let own = self.catalogue.find_by_name(sought, false);
        if was.is_empty() || was == name {
            return Ok(own);
        }
        let former = self.catalogue.find_under(was, sought, false);
        match (former.first(), own.iter().find(|it| it.has_same_rows()).or(own.first())) {
            // The same sheet may be pinned again from an output that has the new names, and a swap must not be made twice.
            (Some(old), Some(renamed))
                if old.id() != renamed.id() && !former.iter().any(Candidate::has_same_rows) =>
            {
                bail!(
                    "`was` gives sample {name} the evidence {} of {was} in {}, which had other rows, and {} has a {name} too, with {}. If \
                 it has been renamed there already, empty `was`. If not, give the sample one row, with the right id in a \
                 column `evidence`",
                    old.id(),
                    old.archived.output.display(),
                    renamed.archived.output.display(),
                    renamed.id()
                )
            }
            (Some(_), _) => Ok(former),
            (None, renamed) => {
                // It may be the name of its patient.
                let is_known = renamed.is_some_and(Candidate::has_same_rows)
                    || own.iter().any(|it| it.former_name(name) == was);
                ensure!(is_known, "no folder of --reuse has a sample {was}, which `was` names");
                Ok(own)
            }
        }
    }

    /// Whether `call` would take its rows as they are.
    fn has_lost_nothing(
        &self,
        Wanted { sets, given, .. }: &Wanted,
        namesakes: &[Candidate],
    ) -> Result<bool> {
        let Ok(files) = unless_trouble(Files::find(sets, &given.folders))? else {
            return Ok(false);
        };
        let trust = Trust { dates: true, ..Trust::default() };
        let compare = |it: &Candidate| it.compare((sets, &files), &given.folders, &trust, false);
        let compared = namesakes.iter().map(compare).collect::<Result<Vec<_>>>()?;
        Ok(Comparison::first_loss(&compared).is_none())
    }

    /// After a rename or a swap of names, the name and the rows lead to different evidence.
    fn check_rows_are_nobody_elses(&self, wanted: &Wanted) -> Result<()> {
        let name = wanted.name();
        match self.catalogue.find(&wanted.sought, false).into_iter().find(Candidate::has_same_rows)
        {
            None => Ok(()),
            Some(Candidate { sample, archived, .. }) => bail!(
                "the rows of sample {name} are those that {sample} had in {}. If it is {sample} under a new name, give \
                 that in a column `was`. If the path has only been used again, restore its files or leave it out",
                archived.output.display()
            ),
        }
    }

    fn describe(&self, Candidate { archived, sample, .. }: &Candidate) -> String {
        let reads = self.reads.get(&archived.output).and_then(|it| it.get(sample));
        let reads = reads.map(|count| format!("with {count} reads, ")).unwrap_or_default();
        let files =
            if self.names_files { archived.describe_files() } else { archived.count_files() };
        format!("in {}, {reads}from {files}", archived.output.display())
    }
}

/// Refuses the `copies` of the evidence of a sample of this `name`, if a `rival` with their rows came later, of other reads.
fn check_is_no_successor(rival: &Candidate, copies: &[Candidate], name: &str) -> Result<()> {
    let date_of = |it: &Candidate| {
        let list = it.archived.output.join(LIST);
        if_present(fs::metadata(&list).and_then(|it| it.modified()))
            .with_context(|| unreadable(&list))
    };
    let (date, contents) = (date_of(rival)?, rival.archived.contents()?);
    for copy in copies {
        let is_earlier = date.zip(date_of(copy)?).is_some_and(|(date, own)| date < own);
        ensure!(
            is_earlier || copy.archived.contents()?.includes(&contents) == Some(true),
            "{} in {} had the same rows as sample {name}, and other reads. That may be a correction of {name}, so give the \
             name whose evidence is meant in a column `was`: {name}, if the path has only been used again",
            rival.sample,
            rival.archived.output.display()
        );
    }
    Ok(())
}

/// Refuses `evidence` that was not made from each of the files that are `left`. Says whether they are all of its own.
fn check_files_are_its(evidence: &Candidate, left: &[LaneFile], wanted: &Wanted) -> Result<bool> {
    let (Candidate { archived, .. }, Wanted { sets, given, .. }) = (evidence, wanted);
    let stranger = if left.is_empty() {
        None
    } else if archived.receipt.files() > 0 {
        let trust = Trust::default();
        Recogniser::new(archived, given.folders.root(), &trust, None)?.first_stranger(left)?
    } else {
        // Evidence of format 1 can tell only of all its files together.
        let files = unless_trouble(Files::find(sets, &given.folders))?.ok();
        let differs = |it: Files| {
            !archived.is_of_just(&it) && !format_1::has_more_than(archived.receipt.reads, &it)
        };
        left.first().filter(|_| files.is_some_and(differs))
    };
    if let Some(LaneFile { file: (path, _), .. }) = stranger {
        bail!(
            "{} is new or has changed since {} made the evidence of sample {}. To have the sample aligned again, \
             restore all its files and add --only-gone. To take that evidence as it is, give the sample one row, with {} \
             in a column `evidence`",
            given.folders.root().join(path).display(),
            archived.output.display(),
            evidence.sample,
            archived.receipt.checksum()
        );
    }
    Ok(!left.is_empty() && left.len() == archived.receipt.files())
}

/// Rows may be spelt otherwise after a move. But one that has been added or taken out means other reads.
fn check_rows_name_its_files(
    Candidate { archived, .. }: &Candidate,
    wanted: &Wanted,
) -> Result<()> {
    let paths = archived.paths_of_files(usize::MAX)?;
    // Evidence of release 0.1.0 knows only some of its paths, or none.
    let are_all = !paths.is_empty() && paths.len() == archived.receipt.files();
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    match RowSet::first_misfit(&wanted.sets, &paths).filter(|_| are_all) {
        None => Ok(()),
        Some(misfit) => bail!(
            "{} made sample {name} from {}, and its rows differ from that in {misfit}. If that evidence is meant all the \
             same, give {name} in a column `was`",
            archived.output.display(),
            archived.describe_files(),
            name = wanted.name()
        ),
    }
}

/// The folder in which an `output` was made, and the one in which it lies now.
fn move_of(output: &Path) -> Option<[PathBuf; 2]> {
    let (was, is) = (Recorded::read(output).ok()?.place()?, fs::canonicalize(output).ok()?);
    Some([was.parent()?.into(), is.parent()?.into()])
}

/// How many reads each sample of a `folder` has. What is kept of an unfinished job has no table.
fn reads_in(folder: &Path) -> HashMap<String, u64> {
    let table = fs::read_to_string(folder.join("qc.tsv")).unwrap_or_default();
    let mut rows = table.lines().map(|row| row.split('\t'));
    let Some(column) = rows.next().and_then(|mut it| it.position(|it| it == "reads")) else {
        return HashMap::new();
    };
    let count = |mut row: std::str::Split<char>| {
        Some((row.clone().next()?.to_owned(), row.nth(column)?.parse().ok()?))
    };
    rows.filter_map(count).collect()
}
