//! The campaign as the engine sees it.

mod artefact;
mod delivery;
mod each;
mod finished;
mod finisher;
mod gone;
mod imports;
mod in_place;
mod joint;
mod kept;
mod key;
mod lineage;
mod novelties;
mod outline;
mod plan;
mod proportions;
mod relay;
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
use logstep_align::{Genome, Index};
use logstep_api::{
    Context, Delivery, Emit, FindShrunk, Finish, Found, FrozenNames, Item, Job, Listed, Pairs,
    Part, Place, Plan, Proportions, Result, Setting, Source, Stage, TaskId, Watching, WrittenPart,
    checksums::List, print_line,
};

pub use self::each::{Outcome, Shell};
use self::{
    finisher::Finisher,
    gone::Project,
    joint::Joint,
    outline::Outline,
    weigher::Weigher,
    work::{Rows, Work},
};
use crate::{
    Options,
    align::{self, Router},
    archive::{Archived, Contents, Maker, Recogniser, Sorter, unless_trouble},
    bam, bcftools,
    cram::{Appender, Bin, Cram},
    crew::Crew,
    digests,
    fastq::{LaneReads, Reader, Reads},
    grid::{ReadKey, Regions},
    index::{self, Dictionary, Sharing},
    maker, pileup,
    sheet::{self, Folders, Format, Lane, Sheet},
    sieve::RegionReads,
    slice::Slice,
    study::{Provenance, Study},
};

/// Aligns the reads of a sample sheet, and calls their variants into one VCF.
pub struct Campaign {
    reference: PathBuf,
    sheet: PathBuf,
    /// Those that the sheet's patterns have been matched in.
    folders: Folders,
    options: Options,
    /// The same without `--keep-alignments`, for the samples that have none.
    afresh: Options,
    index: OnceLock<Index>,
    opening_index: Mutex<()>,
    study: OnceLock<Study>,
    letters: OnceLock<(Genome, Dictionary)>,
    input_reference: bam::InputReference,
    /// See [`Delivery::note_own`].
    own_deliveries: Mutex<BTreeSet<String>>,
    /// Those that all delivered folders have.
    settings_of_folders: OnceLock<Provenance>,
    /// Those of `--each`, if that is given.
    commands: Option<each::Commands>,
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
        let (index, opening_index, study, letters, crew, weighers) = Default::default();
        let folders = Folders::new(sheet::folder_of(&sheet));
        Self {
            reference,
            sheet,
            folders,
            afresh: Options { keep_alignments: false, ..options.clone() },
            options,
            index,
            opening_index,
            study,
            letters,
            input_reference: Default::default(),
            own_deliveries: Mutex::default(),
            settings_of_folders: OnceLock::new(),
            commands: None,
            crew,
            weighers,
        }
    }

    /// The same, with a `shell` for the commands of `--each`.
    #[must_use]
    pub fn with_shell(self, shell: impl Shell + 'static) -> Self {
        let commands = self.options.each.is_given().then(|| each::Commands::new(Box::new(shell)));
        Self { commands, ..self }
    }

    /// Adds to a `plan` what the results of those depend on.
    fn with_commands(&self, mut plan: Plan) -> Result<Plan> {
        if let Some(commands) = &self.commands {
            plan.settings.extend(commands.plan(&self.options)?);
        }
        Ok(plan)
    }

    fn settings_of_commands(&self) -> Vec<Setting> {
        self.commands.iter().flat_map(|it| it.settings(&self.options)).collect()
    }

    /// Runs them on the sample in a `slot`.
    fn run_commands(&self, slot: u32, out: &mut dyn Emit, cx: &Context) -> Result<Option<Maker>> {
        let Self { commands: Some(commands), reference, options, .. } = self else {
            return Ok(None);
        };
        let (letters, study) = (self.letters(cx)?, self.study(cx)?);
        let sample = study.in_slot(slot, cx)?;
        each::Task { commands, reference, letters, study, options, sample, slot, cx }.run(out)
    }

    fn project(&self) -> Project<'_> {
        Project { sheet: &self.sheet, folders: &self.folders, options: &self.options }
    }

    /// See [`plan::make`].
    fn plan_after(&self, saved: Option<&[u8]>, may_lack_outputs: bool) -> Result<Plan> {
        self.folders.clear();
        let own = self.own_deliveries.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let programs = self.commands.as_ref().map(|it| it.programs(&self.options)).transpose()?;
        let own = (&own, programs.unwrap_or_default());
        let plan = plan::make(&self.reference, self.project(), own, (saved, may_lack_outputs))?;
        self.with_commands(plan)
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

    fn index_if_shared(&self, cx: &Context) -> Result<Option<&Index>> {
        match self.study(cx)?.sharing {
            Sharing::Index => self.index(cx).map(Some),
            Sharing::Letters | Sharing::Fasta => Ok(None),
        }
    }

    /// Those that hold for the sample in a `slot`.
    fn options_of(&self, slot: u32, cx: &Context) -> Result<&Options> {
        let is_aligned =
            self.options.keep_alignments && self.study(cx)?.in_slot(slot, cx)?.has_fastq;
        Ok(if is_aligned { &self.afresh } else { &self.options })
    }

    /// The sequence that reads lie on: that of the `index`, if they are aligned here.
    fn genome<'a>(&'a self, index: Option<&'a Index>, cx: &Context) -> Result<&'a Genome> {
        index.map_or_else(|| Ok(self.letters(cx)?.0), |it| Ok(it.genome()))
    }

    fn index_prefix(&self, cx: &Context) -> PathBuf {
        cx.shared_dir().join(self.reference.file_name().map_or(Path::new(""), Path::new))
    }

    /// The reference as its file has it, opened on first use.
    fn letters(&self, cx: &Context) -> Result<(&Genome, &Dictionary)> {
        let _turn = self.opening_index.lock().unwrap_or_else(PoisonError::into_inner);
        let (genome, dictionary) = match self.letters.get() {
            Some(letters) => letters,
            None => {
                let letters = self.study(cx)?.sharing.open(&self.index_prefix(cx))?;
                self.letters.get_or_init(|| letters)
            }
        };
        Ok((genome, dictionary))
    }

    fn cram<'a>(&'a self, slot: u32, cx: &'a Context) -> Result<Cram<'a>> {
        let (genome, dictionary) = self.letters(cx)?;
        Cram::new(genome, dictionary, self.study(cx)?, slot, self.options_of(slot, cx)?, cx)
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
        let options = self.options_of(lane.sample, cx)?;
        let index = (!options.keep_alignments).then(|| self.index(cx)).transpose()?;
        let (genome, folder) = (self.genome(index, cx)?, self.folders.root());
        let mut all_hashes = Vec::new();
        let emitter = || self.options.cram.then(|| self.cram(lane.sample, cx)?.emitter(&lane.name));
        let mut align = |reads: &mut dyn Reads, paired, out: &mut dyn Emit| {
            let circle = self.study(cx)?.karyotype.mitochondrion();
            let router = Router::new(lane.sample, paired, options, genome, circle, out);
            let router = router.with_cram(emitter().transpose()?);
            let sample = &self.study(cx)?.in_slot(lane.sample, cx)?.name;
            let reads = &mut LaneReads::new(reads, lane, slice, sample);
            let hashes = align::Task::new(index, reads, router, cx).run(&self.crew)?;
            ensure!(
                !index.is_some_and(Index::has_proved_damaged),
                "the index of {} is damaged: {}",
                self.reference.display(),
                index::remedy(&self.reference)
            );
            all_hashes.extend(hashes);
            Ok(())
        };
        let receipts = match (lane.format, &lane.files[..]) {
            (Format::Bam, [_]) => {
                let own = self.letters(cx)?;
                let other = self.input_reference.get(self.options.input_reference.as_deref())?;
                let reference = bam::Reference::new(other, own);
                let (keeps_duplicates, keeps_alignments) =
                    (self.options.keep_duplicates, index.is_none());
                let task = bam::Task {
                    folder,
                    lane,
                    slice,
                    reference,
                    keeps_duplicates,
                    keeps_alignments,
                    forbidden: self.study(cx)?.forbidden_to_kept_reads(),
                    emitter: emitter().transpose()?,
                    cx,
                };
                let receipt = task.run(&mut align, out)?;
                if let Some((reference, version)) =
                    self.input_reference.receipt().filter(|_| task.reference.has_taken_word())
                {
                    cx.note_receipts(bam::INPUT_REFERENCE.as_ref(), &[reference]);
                    relay::note_input_reference(lane.sample, &version, out)?;
                }
                Vec::from_iter(receipt)
            }
            (_, files) => {
                let mut reader = Reader::open_slice(folder, files, slice, cx)?
                    .allow_missing_end(self.options.allow_missing_eof);
                align(&mut reader, files.len() == 2, out)?;
                relay::note_seams(lane.sample, reader.seams(), out)?;
                reader.finish()?
            }
        };
        relay::note_reads(lane, slice, &all_hashes, out)?;
        if all_hashes.is_empty() && slice.count == 1 && slice.index == 0 {
            let path = folder.join(&lane.files[0].0);
            print_line(&format!("logstep: warning: {} has no reads", path.display()));
        }
        let mut contents = lane.files.iter().zip(receipts).map(|(file, it)| Contents::of(file, it));
        contents.try_for_each(|contents| relay::emit_contents(lane.sample, &contents, out))
    }

    /// The map `task` of the sample in a `slot` that is taken from its evidence.
    fn reload(
        &self,
        (task, slot): (TaskId, u32),
        archived: &Archived,
        out: &mut dyn Emit,
        cx: &Context,
    ) -> Result<()> {
        let Rows { sets, sample, candidates, .. } =
            plan::rows_to_reuse(cx.plan_data(), cx.place_of_slot(slot)?)?;
        // A task that fails holds back no other sample, as a reducer would.
        if archived.cram.is_some() && self.options.deliver.is_some() {
            archived.check_is_whole(&sample, 0)?;
        }
        let files = self.project().files(&sample, &sets, &candidates.all)?;
        let recogniser = Recogniser::new(archived, self.folders.root(), cx.trust(), Some(cx))?;
        // The pairs come only once the lists of files have gone, so that the node never holds both.
        let mut contents = Sorter::new(cx.scratch_dir());
        let (inventory, as_stored) = recogniser.renew(&files, |it| {
            cx.set_receipts_aside(task)?;
            contents.add(&it.bytes()?)
        })?;
        drop(files);
        contents.finish()?.for_each_part(|it| relay::emit_contents(slot, &it, out))?;
        let (maker, study) = (candidates.maker_of(archived)?, self.study(cx)?);
        // Under `--targets`, only an outline shows that none of its windows is to be dropped.
        let is_whole = || {
            let outline = || Outline::open(archived, study, &self.options, cx);
            anyhow::Ok(study.extent.is_none() || outline()?.is_some())
        };
        if as_stored
            && in_place::is_possible(
                (study.in_slot(slot, cx)?, maker),
                archived,
                study,
                &self.options,
            )
            && is_whole()?
            && in_place::hold(archived, cx)
        {
            // Damage to the job's own output must be found here, where that costs only an alignment.
            if self.options.replaces.as_ref() == Some(&archived.output) {
                let checked = in_place::check(&archived.path(), &archived.receipt, cx);
                replaced::Suspects::mark_unless(checked, &sample, cx)?;
            }
            return relay::leave_in_place(slot, archived, maker, &inventory, out);
        }
        let taken = relay::reload(
            slot,
            archived,
            maker,
            (&inventory, as_stored),
            study.extent.as_ref(),
            out,
            cx,
        );
        replaced::Suspects::mark_unless(taken, &sample, cx)
    }

    fn joint(&self, cx: &Context) -> Result<Joint<'_>> {
        let ((genome, dictionary), study) = (self.letters(cx)?, self.study(cx)?);
        let (options, folder) = (&self.options, self.folders.root());
        Ok(Joint { genome, dictionary, study, options, folder })
    }

    fn weigh(&self, pairs: &mut Pairs, out: &mut dyn Emit, cx: &Context) -> Result<()> {
        let (mut weigher, mut appender) = (None, None);
        while let Some(mut values) = pairs.next_key()? {
            let weigher = match &mut weigher {
                Some(weigher) => weigher,
                none => none.insert(self.weigher(values.key(), cx)?),
            };
            match Bin::of_key(values.key()).filter(|_| self.options.cram) {
                Some((sample, bin)) => {
                    let weigh = |region, reads: &mut dyn RegionReads| weigher.weigh(region, reads);
                    let appender = match &mut appender {
                        Some(appender) => appender,
                        none => none.insert(Appender::new(self.cram(sample, cx)?, &self.weighers)),
                    };
                    appender.append(bin, &mut values, out, weigh)?;
                    if let Bin::Region(region) = bin {
                        weigher.send(sample, region, out)?;
                    }
                }
                None => weigher.take(&mut values, out)?,
            }
        }
        appender.map_or(Ok(()), |it| it.finish(out))?;
        weigher.map_or(Ok(()), |it| it.finish(out))
    }

    /// That of the sample whose first stage has this `key`.
    fn weigher<'a>(&'a self, key: &[u8], cx: &'a Context) -> Result<Weigher<'a>> {
        let slot = match Bin::of_key(key) {
            Some((slot, _)) => slot,
            None => ReadKey::decode(key)?.sample(),
        };
        let options = self.options_of(slot, cx)?;
        let index = if options.keep_alignments { None } else { self.index_if_shared(cx)? };
        Ok(Weigher::new((self.genome(index, cx)?, index), self.study(cx)?, options, cx))
    }
}

impl Job for Campaign {
    fn settings(&self) -> Vec<Setting> {
        [self.options.settings(), digests::settings(&self.options), self.settings_of_commands()]
            .concat()
    }

    fn uncompared(&self) -> Option<String> {
        self.commands.as_ref().map(each::Commands::uncompared)
    }

    fn watching(&self) -> Option<Watching> {
        self.commands.as_ref().map(each::Commands::watching)
    }

    fn place_of(&self, path: &Path) -> Place {
        self.commands.as_ref().map_or(Place::Shared, |it| it.place_of(path))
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
        let sites = self.options.sites.as_ref().map(|it| Setting::of_paths("--sites", [it]));
        options.into_iter().chain(deliver).chain(sites).collect()
    }

    fn plan(&self) -> Result<Plan> {
        self.plan_after(None, false)
    }

    fn plan_again(&self, saved: &dyn Fn() -> Option<Vec<u8>>) -> Result<Plan> {
        let saved = saved();
        if let Some(saved) = &saved
            && plan::has_lost_own_output(saved, &self.options)?
            && let Ok(plan) = unless_trouble(self.plan_after(Some(saved), true))?
        {
            return Ok(plan);
        }
        self.plan_after(saved.as_deref(), false)
    }

    fn plan_by_saved(&self, plan_data: &[u8]) -> Result<Option<Plan>> {
        self.plan_after(Some(plan_data), true).map(Some)
    }

    fn plan_by_output(&self, output: &Path) -> Result<Option<Plan>> {
        let plan = plan::by_output(&self.reference, output, self.project())?;
        plan.map(|it| self.with_commands(it)).transpose()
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

    fn places_of_group(&self, name: &str) -> Vec<String> {
        crate::archive::places_of(name)
    }

    fn succession(&self, old: &Path, new: &Path) -> Result<logstep_api::Succession> {
        Ok(unless_trouble(crate::archive::succession(old, new))?.unwrap_or_default())
    }

    fn check_maker(&self, makers: &[Setting]) -> Result<()> {
        maker::check(&Maker::of_settings(makers), "the saved work of some samples", &self.options)
    }

    fn takes_any_task_count(&self) -> bool {
        true
    }

    fn checksum_of(&self, item: &Item) -> Option<u64> {
        Work::checksum_of(item)
    }

    fn check_inputs_are_there(&self, source: &Source) -> Result<()> {
        self.project().check_are_there(&postcard::from_bytes(&source.data)?)
    }

    fn has_lost_just(&self, old: &Listed) -> Result<bool> {
        self.project().has_lost_just(old)
    }

    fn would_read_again(&self, old: &Listed) -> Result<bool> {
        imports::would_read_again(old, self.project())
    }

    fn check_none_is_lost(&self, new: &[Source], old: &[Listed], state: &Path) -> Result<()> {
        self.project().check_none_is_lost(new, old, state)
    }

    fn check_patterns_put_back(&self, find: FindShrunk) -> Result<()> {
        lineage::check_patterns(self.project(), find)
    }

    fn essence_of(&self, source: &Source) -> Result<Vec<u8>> {
        if source.is_vacant() {
            return Ok(Vec::new());
        }
        Ok(postcard::to_stdvec(&postcard::from_bytes::<Rows>(&source.data)?.essence())?)
    }

    fn list(&self, source: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
        let (rows, mut added) = (postcard::from_bytes::<Rows>(&source.data)?, Ok(()));
        // The engine's own errors are not the sheet's.
        let listed = rows.list(source.group.try_into()?, self.project(), &mut |item| {
            added = add(item);
            ensure!(added.is_ok(), "the listing has been given up");
            Ok(())
        });
        added.and(listed.with_context(|| self.sheet.display().to_string()))
    }

    fn find_inputs(&self, add: &(dyn Fn(Found) -> Result<()> + Sync)) -> Result<()> {
        let sheet = Sheet::read(&self.sheet)?;
        let counts = sheet.find_matches(add)?;
        self.options.memory_bytes.map_or(Ok(()), |it| sheet.check_lists_fit(counts, it))
    }

    fn use_names(&self, names: Arc<dyn FrozenNames>) {
        self.folders.freeze(names);
    }

    fn path_of(&self, file: &Path) -> PathBuf {
        if let Some(path) =
            self.options.input_reference.as_ref().filter(|_| file == bam::INPUT_REFERENCE)
        {
            return path.clone();
        }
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
        proportions::estimate(&plan.sources, self.project()).map(Some)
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
            Work::Lane(lane, _) if lane.format == Format::Gvcf => imports::map(
                (&lane, self.folders.root()),
                self.letters(cx)?,
                (self.study(cx)?, &self.crew),
                out,
                cx,
            ),
            Work::Lane(lane, slice) => self.align(&lane, slice, out, cx),
            Work::Archived { sample, archived } => self.reload((task, sample), &archived, out, cx),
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
        let ((genome, dictionary), study) = (self.letters(cx)?, self.study(cx)?);
        let (options, crew) = (&self.options, &self.weighers);
        let finisher = Finisher { genome, dictionary, study, options, crew, cx };
        let index_cram =
            |slot, summaries: &mut logstep_api::Values| self.cram(slot, cx)?.index(summaries);
        finisher.reduce(pairs, out, index_cram, |slot, out| self.run_commands(slot, out, cx))
    }

    fn unpack(&self, recipe: &[u8], stretch: &[u8], out: &mut dyn Emit) -> Result<()> {
        in_place::unpack(recipe, stretch, out)
    }

    fn reduce(&self, pairs: &mut Pairs, out: &mut Part, cx: &Context) -> Result<()> {
        self.joint(cx)?.reduce(pairs, out, cx)
    }

    fn merge_notes(&self, parts: &[WrittenPart], _: &Context) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(&joint::Note::merge(parts)?)?)
    }

    fn finish(&self, whole: &WrittenPart, cx: &Context) -> Result<Finish> {
        let settings = [self.input_options(), self.settings()].concat();
        self.joint(cx)?.finish(
            whole,
            self.index_if_shared(cx)?.filter(|_| self.options.each.gvcf_from.is_none()),
            &settings,
            plan::dropped_in(cx.plan_data())?,
            cx,
        )
    }

    fn warnings_in(&self, note: &[u8], slot: u32, cx: &Context) -> Result<Option<Vec<String>>> {
        let joint::SampleNote::Evidence(all) = postcard::from_bytes(note)? else { return Ok(None) };
        let ((profile, _, maker), study) = (*all, self.study(cx)?);
        Ok(Some(crate::qc::own_warnings(study.in_slot(slot, cx)?, &profile.made_by(&maker), study)))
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
            _ if lane.format == Format::Gvcf => format!("the gVCF of {sample}"),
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
