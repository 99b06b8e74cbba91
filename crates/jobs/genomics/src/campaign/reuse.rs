//! The evidence that may take the place of a sample's reads: that of `--reuse`, and that of the output
//! which `--overwrite` is to replace.

use std::{io, slice};

use anyhow::{Context as _, Error, Result};
use logstep_api::{Trust, print_line};
use serde::{Deserialize, Serialize};

use crate::{
    Options,
    archive::{self, Archived, Candidate, Catalogue, Choice, Maker},
    sheet::{Folders, RowSet},
    study::{Sample, Study},
};

/// All the earlier outputs of a campaign.
pub struct Outputs<'a> {
    options: &'a Options,
    named: Catalogue<'a>,
    replaced: Option<Catalogue<'a>>,
}

/// What those have for one sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Candidates {
    /// From `--reuse`.
    pub named: Vec<Candidate>,
    /// From the job's own output.
    pub own: Vec<Candidate>,
}

impl<'a> Outputs<'a> {
    /// An output that the user has named must fit. The one that is replaced is only used if it does.
    pub fn open(study: &Study, options: &'a Options) -> Result<Self> {
        let named = Catalogue::open(&options.reuse, &study.provenance)?;
        let replaced = match Catalogue::open(options.replaces.as_slice(), &study.provenance) {
            Err(error) if is_trouble(&error) => return Err(error),
            opened => opened.ok(),
        };
        Ok(Self { options, named, replaced })
    }

    /// The candidates of each sample.
    pub fn find(&self, samples: &[Sample]) -> Result<Vec<Candidates>> {
        let Options { cram, ref reuse, .. } = *self.options;
        let (mut all, mut unused, mut passed_over) = (Vec::new(), Vec::from_iter(reuse), None);
        for sample in samples {
            let named = self.named.find(sample, cram);
            for candidate in named.iter().filter(|it| !it.lacks_cram) {
                self.check_maker(sample, candidate)?;
                unused.retain(|&output| *output != candidate.archived.output);
            }
            let mut own = self.replaced.as_ref().map_or(Vec::new(), |it| it.find(sample, cram));
            own.retain(|it| {
                !it.lacks_cram
                    && self.check_maker(sample, it).map_err(|why| passed_over = Some(why)).is_ok()
            });
            all.push(Candidates { named, own });
        }
        if let Some(why) = passed_over {
            print_line(&format!("logstep: warning: --overwrite aligns samples again, since {why}"));
        }
        for output in unused {
            let (output, cram) = (output.display(), if cram { " with its CRAM file" } else { "" });
            print_line(&format!(
                "logstep: warning: --reuse {output} adds no sample of the sheet{cram}"
            ));
        }
        Ok(all)
    }

    fn check_maker(&self, sample: &Sample, candidate: &Candidate) -> Result<()> {
        let output = candidate.archived.output.display();
        candidate.maker.check(&format!("the evidence of {} in {output}", sample.name), self.options)
    }
}

impl Candidates {
    pub fn is_empty(&self) -> bool {
        self.named.is_empty() && self.own.is_empty()
    }

    /// Chooses for the sample that has these `sets` of rows.
    pub fn choose(&self, sets: &[RowSet], folders: &Folders, trust: &Trust) -> Result<Choice> {
        for candidate in &self.own {
            if let Some(archived) = stands_for_the_reads(candidate, sets, folders, trust)? {
                return Ok(Choice::Evidence(archived));
            }
        }
        archive::choose(&self.named, sets, folders, trust)
    }

    /// Whether the evidence that has been chosen is that of the job's own output.
    pub fn is_own(&self, chosen: &Archived) -> bool {
        self.own.iter().any(|it| it.archived.output == chosen.output)
    }

    /// The maker of the evidence that has been chosen.
    pub fn maker_of(&self, chosen: &Archived) -> Result<&Maker> {
        let is_chosen = |Candidate { archived, .. }: &&Candidate| {
            (&archived.output, &archived.receipt) == (&chosen.output, &chosen.receipt)
        };
        let found = self.own.iter().chain(&self.named).find(is_chosen);
        Ok(&found.context("the plan lacks the evidence that was listed")?.maker)
    }
}

/// Gives evidence of the job's own output, if a run from scratch would make the same, or could not run
/// at all. The user has not asked for it, so it never makes up for files that have been taken away from
/// among others, and it is no obstacle if it has lost files of its own.
fn stands_for_the_reads(
    candidate: &Candidate,
    sets: &[RowSet],
    folders: &Folders,
    trust: &Trust,
) -> Result<Option<Archived>> {
    let choose = || {
        candidate.archived.check_is_whole(&candidate.sample)?;
        let left = RowSet::files_left(sets, folders)?.len();
        if ![0, candidate.archived.inventory()?.files()].contains(&left) {
            return Ok(None);
        }
        let Choice::Evidence(archived) =
            archive::choose(slice::from_ref(candidate), sets, folders, trust)?
        else {
            return Ok(None);
        };
        if left == 0 {
            print_line(&format!(
                "logstep: warning: the files of sample {} are gone, so its evidence in {} stands for them",
                candidate.sample,
                archived.output.display()
            ));
        }
        Ok(Some(archived))
    };
    choose().or_else(|error| if is_trouble(&error) { Err(error) } else { Ok(None) })
}

/// Whether storage has failed, so that an error says nothing of the files.
pub fn is_trouble(error: &Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound};
    let mut causes = error.chain().filter_map(|link| link.downcast_ref::<io::Error>());
    causes.any(|cause| !matches!(cause.kind(), NotFound | NotADirectory))
}
