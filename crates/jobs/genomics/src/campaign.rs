//! The campaign as the engine sees it.

mod artefact;
mod delivery;
mod finished;
mod finisher;
mod joint;
mod kept;
mod novelties;
mod plan;
mod proportions;
mod relay;
mod renames;
mod replaced;
mod reuse;
mod reused_folders;
mod twins;
mod weigher;
mod work;

use std::{
    collections::BTreeSet,
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
    sync::{Mutex, OnceLock, PoisonError},
};

use anyhow::{Context as _, anyhow, ensure};
use logstep_align::Index;
use logstep_api::{
    Context, Delivery, Emit, Finish, Found, FrozenNames, Item, Job, Kept, Pairs, Part, Plan,
    Proportions, Result, Setting, Source, Stage, TaskId, WrittenPart, checksums::List, print_line,
};

pub(crate) use self::reuse::unless_trouble;
use self::{
    finisher::Finisher,
    joint::Joint,
    weigher::Weigher,
    work::{Rows, Work},
};
use crate::{
    Options,
    align::{self, Router},
    archive::Contents,
    archive::Maker,
    bam, bcftools,
    cram::{Bin, Cram, Workspace},
    crew::Crew,
    digests,
    fastq::{LaneReads, Reader, Reads},
    grid::Regions,
    index::{self, Dictionary},
    pileup,
    sheet::{self, Folders, Format, Lane, RowSet, Sheet},
    sieve::RegionReads,
    slice::Slice,
    study::Study,
};

/// Aligns the reads of a sample sheet, and calls their variants into one VCF.
pub struct Campaign {
    reference: PathBuf,
    sheet: PathBuf,
    /// Those that the sheet's patterns have been matched in.
    folders: Folders,
    options: Options,
    index: OnceLock<Index>,
    opening_index: Mutex<()>,
    study: OnceLock<Study>,
    dictionary: OnceLock<Dictionary>,
    input_reference: bam::InputReference,
    /// See [`Delivery::note_own`].
    own_deliveries: Mutex<BTreeSet<String>>,
    /// The threads that are aligning.
    crew: Crew,
    /// Those that are weighing or finishing a sample. They are counted apart because the map goes on
    /// meanwhile, and it must not keep a wave from ending soon.
    weighers: Crew,
}

/// What turns reads into genotypes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Caller {
    /// Genotypes all samples jointly, and needs nothing installed
    #[default]
    Builtin,
    // Gains calls by a tool that others know, and no accuracy: 71.7% of 25 people's non-reference
    // genotypes agreed with GotCloud's, against the built-in caller's 72.0%. Off, because every
    // node needs bcftools. Choose it to match an existing pipeline. See
    // journal/joint-genotyping.md.
    /// Runs `bcftools mpileup` on each sample and `bcftools call` on all; every node needs it on its PATH
    Bcftools,
}

impl Campaign {
    /// The output's VCF. Its index has `.tbi` added, or `.csi` if a contig is over 512 Mb.
    pub const VCF: &str = "cohort.vcf.gz";

    /// A campaign over the sample sheet at `sheet`, against a `reference` that has been indexed.
    pub fn new(reference: PathBuf, sheet: PathBuf, options: Options) -> Self {
        let (index, opening_index, study, dictionary, crew, weighers) = Default::default();
        let folders = Folders::new(sheet::folder_of(&sheet));
        Self {
            reference,
            sheet,
            folders,
            options,
            index,
            opening_index,
            study,
            dictionary,
            input_reference: Default::default(),
            own_deliveries: Mutex::default(),
            crew,
            weighers,
        }
    }

    fn plan_after(&self, saved: Option<&[u8]>) -> Result<Plan> {
        self.folders.clear();
        let own = self.own_deliveries.lock().unwrap_or_else(PoisonError::into_inner).clone();
        plan::make(&self.reference, &self.sheet, &self.options, &own, saved)
    }

    /// Holds the patients of a `plan` against the data of a `saved` one, unless another build has made that.
    fn checked_against(&self, saved: Option<&[u8]>, plan: Plan) -> Result<Plan> {
        if let Some(Ok(saved)) = saved.map(plan::study_in) {
            let own = (&plan::study_in(&plan.data)?, &plan.sources[..]);
            renames::check_patients(&saved, own, &self.folders, &self.options.trust)?;
        }
        Ok(plan)
    }

    /// The host's copy of the index, mapped on first use.
    fn index(&self, cx: &Context) -> Result<&Index> {
        // Opening it takes a second or two for a human genome, so one thread does it for all.
        let _turn = self.opening_index.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(index) = self.index.get() {
            return Ok(index);
        }
        let Study { index_kind, alt_contigs, .. } = self.study(cx)?;
        let index = Index::open(&self.index_prefix(cx), *index_kind, alt_contigs.clone())
            .map_err(|error| anyhow!("{error:#}: {}", index::remedy(&self.reference)))?;
        Ok(self.index.get_or_init(|| index))
    }

    fn index_prefix(&self, cx: &Context) -> PathBuf {
        cx.shared_dir().join(self.reference.file_name().map_or(Path::new(""), Path::new))
    }

    fn dictionary(&self, cx: &Context) -> Result<&Dictionary> {
        if let Some(dictionary) = self.dictionary.get() {
            return Ok(dictionary);
        }
        let dictionary = Dictionary::load(&self.index_prefix(cx))?;
        Ok(self.dictionary.get_or_init(|| dictionary))
    }

    fn cram<'a>(&'a self, slot: u32, cx: &'a Context) -> Result<Cram<'a>> {
        let (genome, dictionary) = (self.index(cx)?.unmasked_genome(), self.dictionary(cx)?);
        Cram::new(genome, dictionary, self.study(cx)?, slot, &self.options, cx)
    }

    /// The plan's study, decoded on first use. It fails on a host that has another bcftools.
    fn study(&self, cx: &Context) -> Result<&Study> {
        if let Some(study) = self.study.get() {
            return Ok(study);
        }
        let study = plan::study_in(cx.plan_data())?;
        if let Some(planned) = study.provenance.get(bcftools::NAME) {
            bcftools::check_version(planned)?;
        }
        Ok(self.study.get_or_init(|| study))
    }

    fn align(&self, lane: &Lane, slice: Slice, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        if slice.index == 0 {
            relay::name_files(lane, out)?;
        }
        let (index, folder) = (self.index(cx)?, self.folders.root());
        let mut has_reads = false;
        let mut align = |reads: &mut dyn Reads, paired| {
            let circle = self.study(cx)?.karyotype.mitochondrion();
            let router =
                Router::new(lane.sample, paired, &self.options, index.genome(), circle, out);
            let emitter = || self.cram(lane.sample, cx)?.emitter(&lane.name);
            let router = router.with_cram(self.options.cram.then(emitter).transpose()?);
            let sample = &self.study(cx)?.in_slot(lane.sample, cx)?.name;
            let reads = &mut LaneReads::new(reads, lane, slice, sample);
            let hashes = align::Task::new(index, reads, router, cx).run(&self.crew)?;
            ensure!(
                !index.has_proved_damaged(),
                "the index of {} is damaged: {}",
                self.reference.display(),
                index::remedy(&self.reference)
            );
            has_reads |= hashes.is_some();
            hashes.map_or(Ok(()), |hashes| relay::note_reads(lane, slice, hashes, out))
        };
        let receipts = match (lane.format, &lane.files[..]) {
            (Format::Bam, [_]) => {
                let own = (index.unmasked_genome(), self.dictionary(cx)?);
                let other = self.input_reference.get(self.options.input_reference.as_deref())?;
                let reference = bam::Reference::new(other, own);
                let keeps_duplicates = self.options.keep_duplicates;
                let task = bam::Task { folder, lane, slice, reference, keeps_duplicates, cx };
                let share = task.run(&mut align)?;
                if self.options.cram {
                    self.cram(lane.sample, cx)?
                        .emitter(&lane.name)?
                        .describe(&share.read_groups, out)?;
                }
                Vec::from_iter(share.receipt)
            }
            (_, files) => {
                let mut reader = Reader::open_slice(folder, files, slice, cx)?
                    .allow_missing_end(self.options.allow_missing_eof);
                align(&mut reader, files.len() == 2)?;
                relay::note_seams(lane.sample, reader.seams(), out)?;
                reader.finish()?
            }
        };
        if !has_reads && slice.count == 1 && slice.index == 0 {
            let path = folder.join(&lane.files[0].0);
            print_line(&format!("logstep: warning: {} has no reads", path.display()));
        }
        let mut contents = lane.files.iter().zip(receipts).map(|(file, it)| Contents::of(file, it));
        contents.try_for_each(|contents| relay::emit_contents(lane.sample, &contents, out))
    }

    fn joint(&self, cx: &Context) -> Result<Joint<'_>> {
        let (genome, study) = (self.index(cx)?.unmasked_genome(), self.study(cx)?);
        let (options, folder) = (&self.options, self.folders.root());
        Ok(Joint { genome, dictionary: self.dictionary(cx)?, study, options, folder })
    }

    fn weigh(&self, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let (genome, study) = (self.index(cx)?.genome(), self.study(cx)?);
        let mut weigher = Weigher::new(genome, study, &self.options, cx);
        let mut workspace = Workspace::default();
        while let Some(mut values) = pairs.next_key()? {
            match Bin::of_key(values.key()).filter(|_| self.options.cram) {
                Some((sample, bin)) => {
                    let weigh = |region, reads: &mut dyn RegionReads| weigher.weigh(region, reads);
                    self.cram(sample, cx)?.append(
                        bin,
                        &mut values,
                        (&self.weighers, &mut workspace),
                        out,
                        weigh,
                    )?;
                    if let Bin::Region(region) = bin {
                        weigher.send(sample, region, out)?;
                    }
                }
                None => weigher.take(&mut values, out)?,
            }
        }
        weigher.finish(out)
    }
}

impl Job for Campaign {
    fn settings(&self) -> Vec<Setting> {
        [self.options.settings(), digests::settings(&self.options)].concat()
    }

    fn input_options(&self) -> Vec<Setting> {
        let options = [
            Setting::of_paths("--reference", [&self.reference]),
            Setting::of_paths("--samples", [&self.sheet]),
            Setting::of_paths("--input-reference", &self.options.input_reference),
            Setting::of_paths("--targets", &self.options.targets),
            Setting::of_paths("--par", &self.options.par),
            Setting::of_paths("--ped", &self.options.ped),
            Setting::new("--padding", self.options.padding),
            Setting::of_paths("--reuse", &self.options.reuse),
            Setting::new("--mix-callers", self.options.mix_callers),
        ];
        let deliver = self.options.deliver.as_ref().map(|it| Setting::of_paths("--deliver", [it]));
        options.into_iter().chain(deliver).collect()
    }

    fn plan(&self) -> Result<Plan> {
        self.plan_after(None)
    }

    fn plan_again(&self, saved: &dyn Fn() -> Option<Vec<u8>>) -> Result<Plan> {
        let (mut plan, saved) = (self.plan()?, saved());
        if let Some(saved) = &saved
            && plan::has_lost_own_output(saved, &self.options)?
        {
            // Another build's plan may not decode.
            plan = reuse::unless_trouble(self.plan_after(Some(saved)))?.unwrap_or(plan);
        }
        self.checked_against(saved.as_deref(), plan)
    }

    fn plan_by_saved(&self, plan_data: &[u8]) -> Result<Option<Plan>> {
        self.checked_against(Some(plan_data), self.plan_after(Some(plan_data))?).map(Some)
    }

    fn plan_by_output(&self, output: &Path) -> Result<Option<Plan>> {
        plan::by_output(&self.reference, &self.sheet, &self.options, output, &self.folders)
    }

    fn recognises(&self, folder: &List) -> bool {
        folder.0.contains_key(logstep_api::EVIDENCE_MANIFEST) && !self.could_have_delivered(folder)
    }

    fn losses(&self, old: &Path, new: &Path) -> Result<Option<String>> {
        crate::archive::losses::of(old, new)
    }

    fn describe_discarded(
        &self,
        plan_data: &[u8],
        notes: &[(u32, Vec<u8>)],
    ) -> Result<Vec<(String, Vec<u8>)>> {
        // Another build's plan and notes may not decode. Without a manifest, all is kept.
        let empty = |_| (logstep_api::EVIDENCE_MANIFEST.to_owned(), Vec::new());
        Ok(vec![replaced::manifest_of_saved(plan_data, notes).unwrap_or_else(empty)])
    }

    fn former_files(&self, old: &Path, new: &Path) -> Result<Vec<[String; 2]>> {
        Ok(reuse::unless_trouble(crate::archive::former_files(old, new))?.unwrap_or_default())
    }

    fn reused_outputs(&self) -> &[PathBuf] {
        &self.options.reuse
    }

    fn check_against_kept(
        &self,
        plan: &Plan,
        due: &(dyn Fn(u64) -> bool + Sync),
        kept: &[Kept],
    ) -> Result<()> {
        kept::check(plan, due, kept, &self.folders, &self.options)
    }

    fn check_against_reused(
        &self,
        plan: &Plan,
        due: &(dyn Fn(u64) -> bool + Sync),
        (output, plan_data): (&Path, &[u8]),
    ) -> Result<()> {
        // That of release 0.1.0 does not decode.
        let Ok(earlier) = plan::study_in(plan_data) else { return Ok(()) };
        let own = (&plan::study_in(&plan.data)?, &plan.sources[..]);
        renames::check_reused((output, &earlier), own, due, &self.folders, &self.options.trust)
    }

    fn check_maker(&self, makers: &[Setting]) -> Result<()> {
        Maker::of_settings(makers).check("the saved work of some samples", &self.options)
    }

    fn takes_any_task_count(&self) -> bool {
        true
    }

    fn checksum_of(&self, item: &Item) -> Option<u64> {
        Work::checksum_of(item)
    }

    fn is_made_from(&self, (item, new): (&Item, &[Source]), old: &[Item]) -> Result<bool> {
        let Work::Archived { archived, .. } = Work::of_item(item.clone(), 0)? else {
            return Ok(false);
        };
        if let [listed] = old
            && let Ok(Work::Archived { archived: old, .. }) = Work::of_item(listed.clone(), 0)
        {
            let is_there =
                |path: &str| matches!(self.folders.root().join(path).try_exists(), Ok(true));
            return Ok(old.receipt.reads.files == archived.receipt.reads.files
                || archived.receipt.files() >= old.receipt.files()
                    && archived.contents()?.inputs().iter().all(|it| is_there(&it.path))
                    && !self.lacks_inputs_of(new, listed)?);
        }
        let (inventory, mut files) = (archived.inventory()?, old.iter().flat_map(|it| &it.files));
        Ok(files.all(|file| inventory.has(sheet::Version::of(file))))
    }

    fn lacks_inputs_of(&self, new: &[Source], old: &Item) -> Result<bool> {
        let (Ok(Work::Archived { archived, .. }), Some(rows)) =
            (Work::of_item(old.clone(), 0), Rows::joined(new)?)
        else {
            return Ok(false);
        };
        let files = RowSet::files_left(&rows.sets, &self.folders)?;
        let versions = Vec::from_iter(files.iter().map(|it| sheet::Version::of(&it.file)));
        let left = sheet::Inventory::of(&files, &versions);
        let copies = rows.candidates.all().map(|it| &it.archived).chain([&archived]);
        let mut copies = copies
            .filter(|it| it.receipt.reads == archived.receipt.reads && it.receipt.files() > 0);
        let of_a_copy = || copies.find_map(|it| Some(it.inventory().ok()?.roll()));
        let has_lost_one = match Work::roll_of(old).or_else(of_a_copy) {
            Some(roll) => !left.answers(&roll),
            // Without their names, only the very same files show that none is gone.
            None => !archived.is_of_just(&rows.sets, &self.folders),
        };
        Ok(!files.is_empty() && (files.len() < archived.receipt.files() || has_lost_one))
    }

    fn essence_of(&self, source: &Source) -> Result<Vec<u8>> {
        if source.is_vacant() {
            return Ok(Vec::new());
        }
        let Rows { sets, candidates } = postcard::from_bytes(&source.data)?;
        let candidates = candidates.essence();
        Ok(postcard::to_stdvec(&(Vec::from_iter(sets.iter().map(RowSet::essence)), candidates))?)
    }

    fn asks_for_all_of(&self, new: &[Source], old: &Source) -> bool {
        let rows_of = |source: &Source| {
            let sets: Vec<RowSet> = postcard::from_bytes(&source.data).ok()?;
            sets.iter()
                .map(|it| postcard::to_stdvec(&it.essence()).ok())
                .collect::<Option<Vec<_>>>()
        };
        let rows = Vec::from_iter(new.iter().filter_map(rows_of).flatten());
        match rows_of(old) {
            Some(old) => old.iter().all(|it| rows.contains(it)),
            // Another build has planned it.
            None => new.iter().any(|it| it.name == old.name),
        }
    }

    fn list(&self, source: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
        let rows: Rows = postcard::from_bytes(&source.data)?;
        let items = rows.list(source.group.try_into()?, &self.folders, &self.options);
        items.with_context(|| self.sheet.display().to_string())?.into_iter().try_for_each(add)
    }

    fn find_inputs(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
        let sheet = Sheet::read(&self.sheet)?;
        if self.options.may_reuse() {
            sheet.find_named(add)?;
        }
        let counts = sheet.find_matches(self.options.may_reuse(), add)?;
        self.options
            .memory_bytes
            .map_or(Ok(()), |it| sheet.check_lists_fit(counts, self.options.may_reuse(), it))
    }

    fn use_names(&self, names: Arc<dyn FrozenNames>) {
        self.folders.freeze(names);
    }

    fn path_of(&self, file: &Path) -> PathBuf {
        // Evidence is named as in `--reuse`, and all else as in the sheet.
        match self.options.reuse.iter().any(|output| file.starts_with(output)) {
            true => file.to_owned(),
            false => self.folders.root().join(file),
        }
    }

    fn is_chain_quick(&self) -> bool {
        true
    }

    fn takes_receipts(&self) -> bool {
        true
    }

    fn is_alike_after_move(&self, old: &Item, new: &Item) -> bool {
        let [old, new] = [old, new].map(|it| match Work::of_item(it.clone(), 0) {
            Ok(Work::Lane(lane, _)) => lane.data_without_place().ok(),
            _ => None,
        });
        old.is_some() && old == new
    }

    fn excerpts_vouch_for(&self, file: &Path, excerpts: u32) -> Result<bool> {
        crate::archive::excerpts_vouch_for(&self.path_of(file), excerpts)
    }

    fn shared_files(&self) -> Vec<PathBuf> {
        index::likely_files(&self.reference)
    }

    fn proportions(&self, plan: &Plan) -> Result<Option<Proportions>> {
        proportions::estimate(&plan.sources, &self.folders, &self.options).map(Some)
    }

    fn group_overhead(&self, shared_dir: &Path) -> u64 {
        /// Weighing a position costs about this much, however few reads cover it.
        const BYTES_A_BASE: u64 = 2;
        let prefix = shared_dir.join(self.reference.file_name().unwrap_or_default());
        let genome =
            logstep_align::Genome::open(&prefix).ok().filter(|_| self.options.targets.is_none());
        genome.map_or(0, |genome| genome.size() * BYTES_A_BASE)
    }

    fn map(&self, task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        match Work::of(task, cx)? {
            Work::Lane(lane, slice) => self.align(&lane, slice, out, cx),
            Work::Archived { sample, archived } => {
                let Rows { sets, candidates } =
                    plan::rows_to_reuse(cx.plan_data(), cx.place_of_slot(sample)?)?;
                // A task that fails holds back no other sample, as a reducer would.
                if archived.cram.is_some() && self.options.deliver.is_some() {
                    archived.check_is_whole(&self.study(cx)?.in_slot(sample, cx)?.name, 0)?;
                }
                if candidates.is_own(&archived)
                    && RowSet::files_left(&sets, &self.folders)?.is_empty()
                {
                    let (sample, output) =
                        (&self.study(cx)?.in_slot(sample, cx)?.name, archived.output.display());
                    print_line(&format!(
                        "logstep: warning: the files of sample {sample} are gone, so its evidence in {output} stands for them"
                    ));
                }
                let contents =
                    archived.checked_contents(&sets, &self.folders, cx.trust(), Some(cx))?;
                let (maker, study) = (candidates.maker_of(&archived)?, self.study(cx)?);
                let extent = study.extent.as_ref();
                let taken = relay::reload(sample, &archived, maker, &contents, extent, out, cx);
                replaced::Suspects::mark_unless(taken, &study.in_slot(sample, cx)?.name, cx)
            }
        }
    }

    fn chain(
        &self,
        stage: Stage,
        pairs: &mut Pairs,
        out: &mut dyn Emit,
        cx: &Context,
    ) -> Result<()> {
        let _place = self.weighers.join();
        if stage == Stage::FIRST {
            return self.weigh(pairs, out, cx);
        }
        let (genome, study) = (self.index(cx)?.unmasked_genome(), self.study(cx)?);
        let (options, crew) = (&self.options, &self.weighers);
        let finisher =
            Finisher { genome, dictionary: self.dictionary(cx)?, study, options, crew, cx };
        finisher.reduce(pairs, out, |slot, summaries| self.cram(slot, cx)?.index(summaries))
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        self.joint(cx)?.reduce(pairs, out, cx)
    }

    fn merge_notes(&self, parts: &[WrittenPart], _: &Context) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&joint::Note::merge(parts)?)?)
    }

    fn finish(&self, whole: &WrittenPart, cx: &Context) -> Result<Finish> {
        let settings = [self.input_options(), self.settings()].concat();
        self.joint(cx)?.finish(whole, (&settings, &plan::editions_in(cx.plan_data())?))
    }

    fn warnings_in(&self, note: &[u8], slot: u32, cx: &Context) -> Result<Option<Vec<String>>> {
        let joint::SampleNote::Evidence(all) = postcard::from_bytes(note)? else { return Ok(None) };
        let study = self.study(cx)?;
        Ok(Some(crate::qc::own_warnings(study.in_slot(slot, cx)?, &all.0, study)))
    }

    fn delivery(&self) -> Option<&dyn Delivery> {
        self.options.deliver.as_ref().map(|_| self as &dyn Delivery)
    }

    fn describe(&self, task: TaskId, cx: &Context) -> Option<String> {
        let (lane, slice) = match Work::of(task, cx).ok()? {
            Work::Lane(lane, slice) => (lane, slice),
            Work::Archived { sample, archived } => {
                let sample = &self.study(cx).ok()?.in_slot(sample, cx).ok()?.name;
                return Some(format!("the evidence of {sample} in {}", archived.output.display()));
            }
        };
        let sample = &self.study(cx).ok()?.in_slot(lane.sample, cx).ok()?.name;
        Some(match slice {
            Slice { count: 1, .. } => format!("a lane of {sample}"),
            Slice { index, count, .. } if index >= count => {
                format!("mates far apart in a lane of {sample}")
            }
            Slice { index, count, .. } => {
                format!("slice {} of {count} in a lane of {sample}", index + 1)
            }
        })
    }
}

impl Caller {
    pub(crate) fn regions(self) -> Regions {
        match self {
            Self::Builtin => pileup::REGIONS,
            Self::Bcftools => bcftools::REGIONS,
        }
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Builtin => "builtin",
            Self::Bcftools => "bcftools",
        })
    }
}
