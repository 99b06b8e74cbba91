//! The evidence that may take the place of a sample's reads: that of `--reuse`, and that of the output
//! which `--overwrite` is to replace.

use std::{collections::BTreeSet, io};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Trust, print_line};
use serde::{Deserialize, Serialize};

use super::{
    delivery, plan,
    replaced::{Replaced, Suspects},
};
use crate::{
    Options,
    archive::{self, Archived, Candidate, Catalogue, Choice, Maker, Receipt, Section},
    cram::{ArchivedCram, Checksums},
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
}

/// What those have for one sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Candidates {
    /// From `--reuse`.
    pub named: Vec<Candidate>,
    /// From the job's own output.
    pub own: Replaced,
}

/// The CRAM file that comes with a reused sample's evidence.
#[derive(Serialize, Deserialize)]
pub struct ReusedCram {
    /// The files that both were made from.
    pub reads: Digest,
    /// These pick it from among several of those files. Work that release 0.1.0 has saved has another kind.
    pub checksums: Checksums,
}

impl<'a> Outputs<'a> {
    /// An output that the user has named must fit. The one that is replaced need not.
    pub fn open(study: &Study, options: &'a Options, own: &BTreeSet<String>) -> Result<Self> {
        let named =
            Catalogue::open(&delivery::outputs_to_reuse(study, options, own)?, Some(study))?;
        let open = |study| unless_trouble(Catalogue::open(options.replaces.as_slice(), study));
        let (replaced, misfit) = match open(Some(study))? {
            Ok(replaced) => (Some(replaced), None),
            Err(why) => (open(None)?.ok(), Some(why.root_cause().to_string())),
        };
        Ok(Self { options, named, replaced, misfit })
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
            let own = Replaced { candidates, unfit, most_read: suspects.most_read(&sample.name) };
            all.push(Candidates { named, own });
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

    fn check_maker(&self, sample: &Sample, candidate: &Candidate) -> Result<()> {
        let output = candidate.archived.output.display();
        candidate.maker.check(&format!("the evidence of {} in {output}", sample.name), self.options)
    }
}

impl Candidates {
    pub fn is_empty(&self) -> bool {
        self.named.is_empty() && self.own.candidates.is_empty()
    }

    /// Chooses for the sample that has these `sets` of rows.
    pub fn choose(&self, sets: &[RowSet], folders: &Folders, trust: &Trust) -> Result<Choice> {
        match self.own.choose(sets, folders, trust, !self.named.is_empty())? {
            Some(archived) => Ok(Choice::Evidence(archived)),
            None => archive::choose(&self.named, sets, folders, trust),
        }
    }

    /// Whether the evidence that has been chosen is that of the job's own output.
    pub fn is_own(&self, chosen: &Archived) -> bool {
        self.own.candidates.iter().any(|it| it.archived.output == chosen.output)
    }

    /// The maker of the evidence that has been chosen.
    pub fn maker_of(&self, chosen: &Archived) -> Result<&Maker> {
        let is_chosen = |Candidate { archived, .. }: &&Candidate| {
            (&archived.output, &archived.receipt) == (&chosen.output, &chosen.receipt)
        };
        let found = self.own.candidates.iter().chain(&self.named).find(is_chosen);
        Ok(&found.context("the plan lacks the evidence that was listed")?.maker)
    }
}

impl ReusedCram {
    /// Puts it in the output, for the `sample` in a `column`.
    pub fn take(&self, column: u32, sample: &str, cx: &Context) -> Result<()> {
        let cram = evidence_of(column, cx)?
            .filter(|it| it.receipt.reads == self.reads)
            .filter_map(|it| Some(ArchivedCram { checksums: it.cram?, output: it.output }))
            .min_by_key(|it| it.checksums != self.checksums)
            .context("no output that --reuse names has the CRAM file that was reused")?;
        Suspects::mark_unless(cram.take(sample, cx), sample, cx)
    }
}

/// Links the file of evidence that has this `receipt` into the output, for the `sample` in a `column`. Says
/// whether it could. If not, the file is written from the sample's artefact, as any other is.
pub fn link_evidence(receipt: &Receipt, column: u32, sample: &str, cx: &Context) -> Result<bool> {
    /// A link takes more requests than a copy, and the output's last check reads a smaller one again.
    const LEAST_BYTES: u64 = 1 << 20;
    if receipt.bytes < LEAST_BYTES || receipt.file != Section::file_of(sample) {
        return Ok(false);
    }
    match evidence_of(column, cx)?.find(|it| it.receipt == *receipt) {
        // The link is as its output's list has it. Its end shows that the output has not been replaced.
        Some(it) if cx.link_output(&receipt.name(), &it.output)? => it.contents().map(|_| true),
        _ => Ok(false),
    }
}

/// All the evidence that this launch has found for the sample in a `column`. The project may have moved since
/// the sample was reused.
fn evidence_of(column: u32, cx: &Context) -> Result<impl Iterator<Item = Archived>> {
    let Candidates { named, own } = plan::rows_to_reuse(cx.plan_data(), column)?.candidates;
    Ok(own.candidates.into_iter().chain(named).map(|it| it.archived))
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
