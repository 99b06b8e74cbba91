//! The evidence that may take the place of a sample's reads: that of `--reuse`, and that of the output
//! which `--overwrite` is to replace.
//!
//! A folder supplies a sample if it has the id that the sheet gives, or was made from just the files that the sheet
//! names. All that do so are copies of each other, so nothing depends on which is taken.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
    path::PathBuf,
};

use anyhow::{Context as _, Result, anyhow, ensure};
use logstep_api::{BadGroup, Context, Damage, Trust, print_line};
use serde::{Deserialize, Serialize};

use super::{
    gone::Project,
    key::{Keys, Misfit},
    plan,
    replaced::Suspects,
    reused_folders,
    work::Rows,
};
use crate::{
    Options,
    archive::{
        Archived, Candidate, Catalogue, Comparison, Maker, Receipt, provenance::Recorded,
        unless_trouble,
    },
    cram::ArchivedCram,
    maker,
    sheet::{Digest, Files, Folders, Pin, RowSet},
    study::{Sample, Study},
};

/// All the earlier outputs of a campaign.
pub struct Outputs<'a> {
    options: &'a Options,
    named: Catalogue,
    replaced: Option<Catalogue>,
    /// How many files each sample of that one had, if it has lost its manifest.
    unlisted: BTreeMap<String, usize>,
}

/// What those have for one sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Candidates {
    /// Those of the newest caller come first, and among equals those of the job's own output.
    pub all: Vec<Candidate>,
    /// Files of that output of up to so many bytes are read before they are taken, in case they are damaged.
    pub most_read: u64,
    /// How many files the sample had there, if that output has lost its manifest.
    pub unlisted_files: usize,
}

impl<'a> Outputs<'a> {
    pub fn open(study: &Study, options: &'a Options, own: &BTreeSet<String>) -> Result<Self> {
        let outputs = reused_folders::outputs_to_reuse(study, options, own)?;
        let named = Catalogue::open(&outputs)?;
        let replaced = unless_trouble(Catalogue::open(options.replaces.as_slice()))?.ok();
        let unlisted = match (&options.replaces, &replaced) {
            (Some(output), None) => Recorded::read(output)?.counts_of_files(),
            _ => BTreeMap::new(),
        };
        Ok(Self { options, named, replaced, unlisted })
    }

    /// The candidates of each sample. One that names its evidence gets the paths, libraries and lanes of that.
    pub fn find(&self, study: &mut Study) -> Result<Vec<Candidates>> {
        let Options { cram, ref reuse, .. } = *self.options;
        for sample in &mut study.samples {
            Catalogue::describe_pinned(self.replaced.iter().chain([&self.named]), sample, cram);
        }
        let (mut all, mut unused, mut passed_over) = (Vec::new(), Vec::from_iter(reuse), None);
        let (suspects, keys) = (Suspects::read(self.options), Keys::new(study, self.options));
        for sample in &study.samples {
            let (named, objection) =
                self.judge_named(sample, self.named.find(sample, cram), &keys)?;
            for candidate in named.iter().filter(|it| !it.lacks_cram && it.unfit.is_none()) {
                self.check_maker(sample, candidate)?;
                unused.retain(|&output| !candidate.archived.output.starts_with(output));
            }
            let mut found = Vec::new();
            if let Some(replaced) = &self.replaced {
                found = replaced.find(sample, cram);
                for own in &mut found {
                    let other_maker =
                        self.check_maker(sample, own).err().map(|why| why.to_string());
                    passed_over =
                        passed_over.or(other_maker.clone().filter(|_| sample.pin.is_none()));
                    let misfit = keys.misfit(sample, own, replaced)?.map(|it| it.to_string());
                    (own.is_own, own.unfit) = (true, misfit.or(other_maker));
                }
            }
            found.extend(named);
            for candidate in found.iter_mut().filter(|it| it.unfit.is_none()) {
                candidate.unfit = maker::reason_to_read_again(&candidate.maker, sample);
            }
            if found.iter().all(|it| it.unfit.is_some()) {
                let namesakes =
                    self.judge_named(sample, self.named.find_by_name(sample, cram), &keys)?;
                objection.or(namesakes.1).map_or(Ok(()), Err)?;
            }
            // Only a file that has the sample's name can be linked.
            let is_renamed = |it: &Candidate| sample.pin.is_some() && it.sample != sample.name;
            found.sort_by_cached_key(|it| {
                (maker::other_version(&it.maker).map(Reverse), !it.is_own, is_renamed(it))
            });
            all.push(Candidates {
                all: found,
                most_read: suspects.most_read(&sample.name),
                unlisted_files: self.unlisted.get(&sample.name).copied().unwrap_or(0),
            });
        }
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

    /// The names of the samples that they have.
    pub fn names(&self) -> HashSet<&str> {
        self.replaced.iter().chain([&self.named]).flat_map(Catalogue::names).collect()
    }

    /// Says which of some `candidates` of `--reuse` are unfit. One with other settings is refused. The error is for one that
    /// may be passed over only if another folder has the `sample`.
    fn judge_named(
        &self,
        sample: &Sample,
        mut candidates: Vec<Candidate>,
        keys: &Keys,
    ) -> Result<(Vec<Candidate>, Option<anyhow::Error>)> {
        let mut objection = None;
        for candidate in &mut candidates {
            let Some(misfit) = keys.misfit(sample, candidate, &self.named)? else { continue };
            let refusal = anyhow!("--reuse {}: {misfit}", candidate.archived.output.display());
            match misfit {
                Misfit::Settings(_) => return Err(refusal),
                Misfit::Extent(_) => objection = objection.or(Some(refusal)),
                Misfit::Premise(_) => {}
            }
            candidate.unfit = Some(misfit.to_string());
        }
        Ok((candidates, objection))
    }

    fn check_maker(&self, sample: &Sample, candidate: &Candidate) -> Result<()> {
        let output = candidate.archived.output.display();
        maker::check(
            &candidate.maker,
            &format!("the evidence of {} in {output}", sample.name),
            self.options,
        )
    }
}

impl Candidates {
    /// Refuses the row of a `sample` that has this `pin`, unless they have its evidence, with all that is wanted of it.
    pub fn check_pinned(&self, sample: &Sample, pin: &Pin, project: Project) -> Result<()> {
        let (Some(id), name) = (pin.id, &sample.name) else { return Ok(()) };
        let first = self.all.first().ok_or_else(|| project.lacks_evidence(name, id))?;
        let output = first.archived.output.display();
        Candidate::check_one_is_meant_for(&self.all, sample, &pin.was)?;
        let mut fit = self.all.iter().filter(|it| it.unfit.is_none()).peekable();
        let why = first.unfit.as_deref().unwrap_or_default();
        ensure!(
            fit.peek().is_some(),
            "the evidence of sample {name} in {output} cannot be reused, since {why}"
        );
        ensure!(
            fit.any(|it| !it.lacks_cram),
            "{output} has no CRAM file of this version for sample {name} under that name, or has lost its \
             checksums.tsv. Give --reuse a folder with one, name the sample's reads or its old CRAM file in the sheet, \
             or leave out --cram"
        );
        Ok(())
    }

    /// The copy to take of the evidence that the sheet names.
    pub fn pinned(&self) -> Result<&Candidate> {
        let copies = self.all.iter().filter(|it| it.unfit.is_none() && !it.lacks_cram);
        let copy = self.soundest(copies).context("the plan lacks a sample's evidence")?;
        copy.archived.check_is_whole(&copy.sample, 0).map(|()| copy)
    }

    /// The evidence that was made from just the `files` of the sample that has these `rows`, if any was. It refuses
    /// them if some evidence shows that they are only a part of the sample.
    pub fn made_from(
        &self,
        rows: &Rows,
        files: &Files,
        project: Project,
    ) -> Result<Option<&Candidate>> {
        let Project { folders, options, .. } = project;
        let (sample, mut compared) = (&rows.sample, Vec::new());
        for candidate in &self.all {
            // Files need not be read only to be aligned in any case.
            let trust = Trust {
                dates: options.trust.dates || candidate.unfit.is_some(),
                ..options.trust.clone()
            };
            // The user has not named the job's own output, so whatever is wrong with that costs only an alignment.
            let comparison = match candidate.is_own {
                true => compare_despite_damage(candidate, (&rows.sets, files), folders, &trust),
                false => candidate.compare((&rows.sets, files), folders, &trust, false),
            };
            let comparison = comparison.with_context(|| {
                format!("--reuse must compare the files of sample {sample} with its evidence")
            })?;
            compared.push((candidate, comparison));
        }
        let loss = Comparison::first_loss(&Vec::from_iter(compared.iter().map(|it| it.1)));
        let witness = loss.map(|place| &compared[place].0.archived.output);
        let unlisted: Option<&PathBuf> =
            options.replaces.as_ref().filter(|_| files.count() < self.unlisted_files);
        if let Some(witness) = witness.or(unlisted) {
            return Err(project.has_lost_files(sample, witness));
        }

        for &(it, comparison) in compared.iter().filter(|(it, _)| it.unfit.is_none()) {
            let is_whole =
                || unless_trouble(it.archived.check_is_whole(&it.sample, self.most_read));
            if it.stands_for(comparison) && (!it.is_own || is_whole()?.is_ok()) {
                return Ok(Some(it));
            }
        }
        warn_of_unused(sample, &compared);
        Ok(None)
    }

    /// Whether some evidence is gone that was made from just these `files`, by their names, sizes and dates. Saved work
    /// may then stand for it, and its receipts show any other edit.
    pub fn has_lost_that_of(&self, files: &Files) -> bool {
        let mut named = self.all.iter().filter(|it| !it.is_own).map(|it| &it.archived);
        named.any(|it| it.is_gone() && it.is_of_just(files))
    }

    /// The first of some `copies` whose files are whole, or else the last.
    fn soundest<'a>(&self, copies: impl Iterator<Item = &'a Candidate>) -> Option<&'a Candidate> {
        let copies = Vec::from_iter(copies);
        let (last, others) = copies.split_last()?;
        let is_whole =
            |it: &&&Candidate| it.archived.check_is_whole(&it.sample, self.most_read).is_ok();
        Some(others.iter().find(is_whole).unwrap_or(last))
    }

    /// The soundest copy of some evidence. The one that was listed may have moved with the project, or have lost a
    /// file that a backup has.
    fn copy_of(&self, is_a_copy: impl Fn(&Archived) -> bool) -> Option<&Archived> {
        self.soundest(self.all.iter().filter(|it| is_a_copy(&it.archived))).map(|it| &it.archived)
    }

    /// The maker of the evidence that has been `listed`.
    pub fn maker_of(&self, listed: &Archived) -> Result<&Maker> {
        let is_listed = |Candidate { archived, .. }: &&Candidate| {
            (&archived.output, &archived.receipt) == (&listed.output, &listed.receipt)
        };
        let found = self.all.iter().find(is_listed);
        Ok(&found.context("the plan lacks the evidence that was listed")?.maker)
    }
}

/// Compares a `candidate` with the `files` of some `sets` of rows, or only counts them if its evidence is damaged.
pub fn compare_despite_damage(
    candidate: &Candidate,
    (sets, files): (&[RowSet], &Files),
    folders: &Folders,
    trust: &Trust,
) -> Result<Comparison> {
    if unless_trouble(candidate.archived.check_names_its_files())?.is_ok() {
        return candidate.compare((sets, files), folders, trust, false);
    }
    let has_lost = candidate.has_same_rows() && files.count() < candidate.archived.receipt.files();
    Ok(if has_lost { Comparison::Lost { has_some: true } } else { Comparison::Other })
}

/// Says why a `sample` is aligned though it has been `compared` with some evidence.
fn warn_of_unused(sample: &str, compared: &[(&Candidate, Comparison)]) {
    let same = compared.iter().find(|(_, it)| matches!(it, Comparison::Same { .. }));
    let Some((candidate, comparison)) = same.or(compared.first()) else { return };
    let why = match comparison {
        // `--overwrite` has said why, once for all samples.
        Comparison::Same { .. } if candidate.unfit.is_some() && candidate.is_own => return,
        Comparison::Same { .. } if let Some(why) = &candidate.unfit => why,
        Comparison::Same { has_same_libraries: false, .. } => "that was made with other libraries",
        _ if candidate.stands_for(*comparison) => "its files there are lost or damaged",
        Comparison::Same { .. } => {
            "that has no CRAM file with its names for the sample and the lanes, or has lost its checksums.tsv"
        }
        _ => "its files are not the same, or have changed",
    };
    let output = candidate.archived.output.display();
    print_line(&format!("logstep: warning: sample {sample} is not taken from {output}: {why}"));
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
        .copy_of(|it| has_reads(it) && it.cram == Some(cram.checksums))
        .or_else(|| all.copy_of(has_reads))
        .and_then(|it| Some(ArchivedCram { checksums: it.cram?, output: it.output.clone() }))
        .context("no output that --reuse names has the CRAM file that was reused")?;
    Suspects::mark_unless(found.take(sample, cx), sample, cx).map_err(|error| {
        match error.is::<Damage>() {
            true => BadGroup { slot, cause: error.to_string() }.into(),
            false => error,
        }
    })
}

/// The soundest copy of the evidence that has this `receipt`, for the sample in a `column`.
pub fn copy_of(receipt: &Receipt, column: u32, cx: &Context) -> Result<Option<Archived>> {
    let all = plan::rows_to_reuse(cx.plan_data(), column)?.candidates;
    Ok(all.copy_of(|it| it.receipt == *receipt).cloned())
}

/// Links the file of some evidence into the output. Says whether it could.
pub fn link_evidence(archived: &Archived, cx: &Context) -> Result<bool> {
    let is_linked = cx.link_output(&archived.receipt.name(), &archived.output)?;
    // The link is as its output's list has it. Its end shows that the output has not been replaced.
    if is_linked { archived.check_names_its_files().map(|()| true) } else { Ok(false) }
}
