//! The evidence that may take the place of a sample's reads: that of `--reuse`, and that of the output
//! which `--overwrite` is to replace.

use std::{collections::BTreeSet, io};

use anyhow::{Context as _, Result, ensure};
use logstep_api::{BadGroup, Context, Damage, Trust, parallel, print_line};
use serde::{Deserialize, Serialize};

use super::{
    plan,
    renames::Strangers,
    replaced::{self, Replaced, Suspects, Unreadable},
    reused_folders,
};
use crate::{
    Options,
    archive::{
        self, Archived, Candidate, Catalogue, Choice, Maker, Receipt, Section, WITHOUT_THEM,
        provenance::{Edition, Recorded},
    },
    cram::ArchivedCram,
    sheet::{Digest, Folders, RowSet, is_absence},
    study::{Sample, Study},
};

/// All the earlier outputs of a campaign.
pub struct Outputs<'a> {
    options: &'a Options,
    named: Catalogue,
    replaced: Option<Catalogue>,
    /// How the options or the reference differ from those of that one, if they do.
    misfit: Option<String>,
    /// The samples of that one, if it has lost its manifest.
    unlisted: BTreeSet<String>,
    /// Those of the named ones.
    pub editions: Vec<Edition>,
}

/// What those have for one sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Candidates {
    /// From `--reuse`.
    pub named: Vec<Candidate>,
    /// From the job's own output.
    pub own: Replaced,
    /// Those of both that may be somebody else's.
    pub strangers: Strangers,
}

impl<'a> Outputs<'a> {
    /// An output that the user has named must fit. The one that is replaced need not.
    pub fn open(study: &Study, options: &'a Options, own: &BTreeSet<String>) -> Result<Self> {
        let outputs = reused_folders::outputs_to_reuse(study, options, own)?;
        // These come first, so that an output which is replaced meanwhile does not count as compared.
        let editions = parallel::map(&outputs, |it| Edition::of(it));
        let named = Catalogue::open(&outputs, Some(study))?;
        let editions = editions.into_iter().collect::<Result<_>>()?;
        let open = |study| unless_trouble(Catalogue::open(options.replaces.as_slice(), study));
        let (replaced, misfit) = match open(Some(study))? {
            Ok(replaced) => (Some(replaced), None),
            Err(why) => (open(None)?.ok(), Some(why.root_cause().to_string())),
        };
        let unlisted = match (&options.replaces, &replaced) {
            (Some(output), None) => Recorded::read(output)?.into_inputs().into_keys().collect(),
            _ => BTreeSet::new(),
        };
        Ok(Self { options, named, replaced, misfit, unlisted, editions })
    }

    /// The candidates of each sample.
    pub fn find(&self, samples: &[Sample]) -> Result<Vec<Candidates>> {
        let Options { cram, ref reuse, .. } = *self.options;
        let (mut all, mut unused, mut passed_over) = (Vec::new(), Vec::from_iter(reuse), None);
        let suspects = Suspects::read(self.options);
        for sample in samples {
            let named = self.named.find(sample, cram);
            for candidate in named.iter().filter(|it| !it.lacks_cram) {
                self.check_maker(sample, candidate)?;
                unused.retain(|&output| !candidate.archived.output.starts_with(output));
            }
            let candidates = self.replaced.as_ref().map_or(Vec::new(), |it| it.find(sample, cram));
            let other_maker = candidates.iter().find_map(|it| self.check_maker(sample, it).err());
            let other_maker = other_maker.map(|why| why.to_string());
            passed_over = passed_over.or(other_maker.clone());
            let unfit = self.misfit.clone().or(other_maker);
            let unlisted =
                self.options.replaces.clone().zip(self.unlisted.get(&sample.name).cloned());
            let unlisted = unlisted.map(|(output, sample)| Unreadable { output, sample });
            let own = Replaced {
                candidates,
                unfit,
                most_read: suspects.most_read(&sample.name),
                unlisted,
            };
            all.push(Candidates { named, own, ..Candidates::default() });
        }
        Strangers::mark(samples, &mut all);
        if let Some(why) = passed_over {
            print_line(&format!("logstep: warning: --overwrite aligns samples again, since {why}"));
        }
        for output in unused.into_iter().filter(|&it| Some(it) != self.options.deliver.as_ref()) {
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
        self.named.is_empty() && self.own.candidates.is_empty()
    }

    /// What saved work depends on. Digests of this are stored.
    pub fn essence(&self) -> Option<impl Serialize> {
        let Self { named, own: Replaced { candidates, unfit, most_read, .. }, .. } = self;
        // Even an empty set says why the output that `--overwrite` would replace does not fit.
        let unfit = unfit.as_ref().filter(|_| !candidates.is_empty());
        (!self.is_empty()).then_some((named, candidates, unfit, most_read))
    }

    /// The one choice, for the sample that has these `sets` of rows. Among equals it takes the job's own.
    pub fn choose(&self, sets: &[RowSet], folders: &Folders, trust: &Trust) -> Result<Choice> {
        let (own, unreadable) = self.own.examine()?;
        if own.is_empty() && unreadable.is_empty() {
            return archive::choose(&self.named, sets, folders, trust);
        }
        let left = RowSet::files_left(sets, folders)?.len();
        own.iter().try_for_each(|it| replaced::check_nothing_is_dropped(it, left))?;
        let choice = archive::choose(&[&own[..], &self.named].concat(), sets, folders, trust)?;
        unreadable.iter().try_for_each(|it| it.check_yields_to(&choice, left))?;
        if let Choice::Evidence(chosen) = &choice {
            self.check_loss_is_accepted(chosen, left, sets, folders)?;
        }
        Ok(choice)
    }

    /// A purge or a missing mount looks just like the deletion of a bad lane. So if the files that are `left`
    /// could be called by themselves, evidence from more of them takes `--reuse`.
    fn check_loss_is_accepted(
        &self,
        chosen: &Archived,
        left: usize,
        sets: &[RowSet],
        folders: &Folders,
    ) -> Result<()> {
        let files = chosen.inventory()?.files();
        let mut accepted = left;
        for named in self.named.iter().filter(|it| files > left && it.has_same_rows()) {
            accepted = accepted.max(named.archived.inventory()?.files());
        }
        let lanes = || unless_trouble(sets.iter().try_for_each(|set| set.lanes(folders).map(drop)));
        let (sample, output) = (&self.find(chosen)?.sample, chosen.output.display());
        ensure!(
            files <= accepted || lanes()?.is_err(),
            "{} files of sample {sample} are gone, and --overwrite would delete what {output} has of \
             them. Restore them, or keep the sample as it is with --reuse {output}. {WITHOUT_THEM}",
            files - left
        );
        Ok(())
    }

    /// Whether some evidence is gone that was made from just the files of these `sets`, by their names, sizes and
    /// dates. Saved work may then stand for it, and its receipts show any other edit.
    pub fn has_lost_that_of(&self, sets: &[RowSet], folders: &Folders) -> bool {
        let mut named = self.named.iter().map(|it| &it.archived);
        named.any(|it| matches!(it.path().try_exists(), Ok(false)) && it.is_of_just(sets, folders))
    }

    pub fn all(&self) -> impl Iterator<Item = &Candidate> {
        self.own.candidates.iter().chain(&self.named)
    }

    /// The first copy of some evidence whose files are whole, or else the last. The one that was chosen may have
    /// moved with the project, or have lost a file that a backup has.
    fn soundest(&self, is_a_copy: impl Fn(&Archived) -> bool) -> Option<&Archived> {
        let copies = Vec::from_iter(self.all().filter(|it| is_a_copy(&it.archived)));
        let (last, others) = copies.split_last()?;
        let is_whole =
            |it: &&&Candidate| it.archived.check_is_whole(&it.sample, self.own.most_read).is_ok();
        Some(&others.iter().find(is_whole).unwrap_or(last).archived)
    }

    /// Whether the evidence that has been chosen is that of the job's own output.
    pub fn is_own(&self, chosen: &Archived) -> bool {
        self.own.candidates.iter().any(|it| it.archived.output == chosen.output)
    }

    /// The maker of the evidence that has been chosen.
    pub fn maker_of(&self, chosen: &Archived) -> Result<&Maker> {
        Ok(&self.find(chosen)?.maker)
    }

    /// The candidate that has been chosen.
    pub fn find(&self, chosen: &Archived) -> Result<&Candidate> {
        let is_chosen = |Candidate { archived, .. }: &&Candidate| {
            (&archived.output, &archived.receipt) == (&chosen.output, &chosen.receipt)
        };
        let found = self.all().find(is_chosen);
        found.context("the plan lacks the evidence that was listed")
    }
}

/// Puts the `cram` file in the output that comes with the evidence of some `reads`, for the `sample` in a `slot`.
pub fn take_cram(
    cram: &ArchivedCram,
    reads: Digest,
    (slot, sample): (u32, &str),
    cx: &Context,
) -> Result<()> {
    let all = plan::rows_to_reuse(cx.plan_data(), cx.place_of_slot(slot)?)?.candidates;
    let has_reads = |it: &Archived| it.receipt.reads == reads && it.cram.is_some();
    // Work that release 0.1.0 has saved has another kind of checksums.
    let found = all
        .soundest(|it| has_reads(it) && it.cram == Some(cram.checksums))
        .or_else(|| all.soundest(has_reads))
        .and_then(|it| Some(ArchivedCram { checksums: it.cram?, output: it.output.clone() }))
        .context("no output that --reuse names has the CRAM file that was reused")?;
    Suspects::mark_unless(found.take(sample, cx), sample, cx).map_err(|error| {
        match error.is::<Damage>() {
            true => BadGroup { slot, cause: error.to_string() }.into(),
            false => error,
        }
    })
}

/// Links the file of evidence that has this `receipt` into the output, for the `sample` in a `column`. Says
/// whether it could. If not, the file is written from the sample's artefact, as any other is.
pub fn link_evidence(receipt: &Receipt, column: u32, sample: &str, cx: &Context) -> Result<bool> {
    /// A link takes more requests than a copy, and the output's last check reads a smaller one again.
    const LEAST_BYTES: u64 = 1 << 20;
    if receipt.bytes < LEAST_BYTES || receipt.file != Section::file_of(sample) {
        return Ok(false);
    }
    let all = plan::rows_to_reuse(cx.plan_data(), column)?.candidates;
    match all.soundest(|it| it.receipt == *receipt) {
        // The link is as its output's list has it. Its end shows that the output has not been replaced.
        Some(it) if cx.link_output(&receipt.name(), &it.output)? => it.contents().map(|_| true),
        _ => Ok(false),
    }
}

/// Fails only if storage has, so that an error says nothing of the files. Otherwise it gives the result.
pub fn unless_trouble<T>(result: Result<T>) -> Result<Result<T>> {
    let is_trouble = |cause: &io::Error| !is_absence(cause);
    match result {
        Err(error) if error.chain().any(|it| it.downcast_ref().is_some_and(is_trouble)) => {
            Err(error)
        }
        result => Ok(result),
    }
}
