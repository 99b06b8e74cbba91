//! The samples that come as gVCFs or with their alignments: what they rule out, and a gVCF's map task.

use std::{os::unix::fs::FileExt, path::Path};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_align::Genome;
use logstep_api::{Context, Emit, InputFile, Listed, print_line};
use logstep_compressed::{Format, Reader};

use super::{
    gone::Project,
    relay,
    reuse::Candidates,
    work::{Rows, Work},
};
use crate::{
    Caller, Options,
    archive::{Chunk, Comparison, Contents, unless_trouble},
    crew::Crew,
    fastq,
    grid::window_start,
    import,
    index::Dictionary,
    maker,
    sheet::{Files, Lane, Row, RowSet, Sex, Sheet},
    spool::Spool,
    study::{Sample, Study},
};

/// Refuses options that take reads, if a row of the `sheet` has a gVCF, and samples that could keep only some of their alignments.
pub fn check_options(sheet: &Sheet, options: &Options) -> Result<()> {
    if options.keep_alignments {
        ensure!(
            options.caller == Caller::Builtin,
            "--keep-alignments takes the built-in caller: leave out --caller"
        );
        for (number, sample) in (0..).zip(&sheet.samples) {
            let rows = sheet.rows_of(number);
            ensure!(
                rows.iter().all(Row::is_fastq) || !rows.iter().any(Row::is_fastq),
                "sample {sample} has FASTQ files beside its BAM or CRAM files, and --keep-alignments could not find the \
                 duplicates between them. Leave that out, or align those reads and mark all duplicates first"
            );
        }
    }
    let Some(sample) = sheet.first_with_gvcf() else { return Ok(()) };
    ensure!(
        !options.cram,
        "sample {sample} is a gVCF, which has no reads for --cram. Leave that out, or call any reads in a batch of \
         their own, and join the two with --reuse"
    );
    ensure!(
        options.caller == Caller::Builtin,
        "sample {sample} is a gVCF, whose genotypes are kept as they are: leave out --caller"
    );
    Ok(())
}

/// Refuses gVCFs beside samples that logstep has called from reads, and kept alignments beside its own, unless the user
/// accepts that. Each sample of the `sheet` has some `candidates`.
pub fn check_mix(sheet: &Sheet, candidates: &[Candidates], options: &Options) -> Result<()> {
    let is_imported = |&number: &usize| match sheet.rows_of(number as u32).first() {
        Some(row) => row.is_gvcf(),
        None => candidates[number].all.first().is_some_and(|it| it.maker.source().is_some()),
    };
    let mut numbers = 0..sheet.samples.len();
    match (numbers.clone().find(is_imported), numbers.find(|it| !is_imported(it))) {
        (Some(imported), Some(own)) if !options.mix_callers => bail!(
            "sample {} comes from a gVCF, and logstep calls sample {} from its reads. Callers differ as batches do. Give \
             --mix-callers to accept that: qc.tsv then names each sample's source",
            sheet.samples[imported],
            sheet.samples[own]
        ),
        _ => {}
    }
    let has_kept = |&number: &usize| match sheet.rows_of(number as u32).first() {
        Some(row) => options.keep_alignments && !row.is_fastq(),
        None => candidates[number].all.first().is_some_and(|it| it.maker.has_kept_alignments()),
    };
    let mut own = (0..sheet.samples.len()).filter(|it| !is_imported(it));
    match (own.clone().find(has_kept), own.find(|it| !has_kept(it))) {
        (Some(kept), Some(aligned)) if !options.mix_callers => bail!(
            "sample {} is called from its file's own alignments, and logstep has aligned sample {}. Aligners differ as \
             batches do. Give --mix-callers to accept that: the VCF's header then says how each sample was made",
            sheet.samples[kept],
            sheet.samples[aligned]
        ),
        _ => Ok(()),
    }
}

/// See [`Job::would_read_again`](logstep_api::Job::would_read_again). It would if the source is a gVCF that is still
/// there, and that was read, or was stood for by evidence which is [passed over](maker::reason_to_read_again) now.
pub fn would_read_again(old: &Listed, Project { folders, options, .. }: Project) -> Result<bool> {
    let Ok(Rows { sets, candidates, .. }) = postcard::from_bytes(&old.source.data) else {
        return Ok(false);
    };
    if !sets.iter().flat_map(RowSet::libraries).any(|it| it.0 == crate::sheet::Format::Gvcf) {
        return Ok(false);
    }
    let is_the_same = || {
        let files = Files::find(&sets, folders)?;
        let item = (old.items)().next().context("its listing is lost")??;
        match Work::of_item(item, 0)? {
            Work::Lane(then, _) => {
                let sizes = |lane: Lane| lane.files.into_iter().map(|(path, it)| (path, it.bytes));
                Ok(files.lanes().flat_map(sizes).eq(sizes(then)))
            }
            Work::Archived { archived, .. } => {
                let taken =
                    candidates.all.iter().find(|it| it.archived.receipt == archived.receipt);
                let Some(taken) = taken.filter(|it| it.unfit.is_some()) else { return Ok(false) };
                let comparison = taken.compare((&sets, &files), folders, &options.trust, false)?;
                Ok(matches!(comparison, Comparison::Same { .. }))
            }
        }
    };
    Ok(unless_trouble(is_the_same())?.unwrap_or(false))
}

/// The map task of the gVCF that a `lane` has, whose path starts from `folder`.
pub fn map(
    (lane, folder): (&Lane, &Path),
    reference: (&Genome, &Dictionary),
    (study, crew): (&Study, &Crew),
    out: &mut dyn Emit,
    cx: &Context,
) -> Result<()> {
    let listed @ (name, stamp) = lane.files.first().context("its listing is damaged")?;
    let (path, Sample { name: sample, sex, .. }) =
        (folder.join(name), study.in_slot(lane.sample, cx)?);
    let _place = crew.join();
    relay::name_files(lane, out)?;
    let file = InputFile::open_even_if_touched(folder, name, *stamp, cx)?;
    file.expect(0..stamp.bytes);

    // A chunk's windows must have no other's between them.
    let (mut chunk, mut next) = (Chunk::default(), 0);
    let take = |window: u32, evidence: &[u8]| {
        if chunk.is_full() || window != next && !is_within_a_contig(reference.0, next, window) {
            cx.check_wanted()?;
            relay::emit_windows(lane.sample, std::mem::take(&mut chunk).bytes(), out)?;
        }
        next = window + 1;
        chunk.push(window, evidence)
    };
    let (header, cut_for) =
        read((file.clone(), stamp.bytes), *sex, (reference, study), (crew, cx.threads()), take, cx)
            .with_context(|| format!("cannot take {} for sample {sample}", path.display()))?;
    relay::emit_windows(lane.sample, chunk.bytes(), out)?;
    let receipt = file.receipt_of(0..stamp.bytes)?;
    file.close()?;
    relay::emit_contents(lane.sample, &Contents::of(listed, receipt), out)?;

    if header.sample != *sample && study.samples.iter().any(|it| it.name == header.sample) {
        print_line(&format!(
            "logstep: warning: the sheet gives {} to sample {sample}, and its header names sample {}, whom the sheet has \
             too. Check that the sheet's columns have stayed together",
            path.display(),
            header.sample
        ));
    }
    let mut maker = maker::of_gvcf(&header.source);
    maker.premises.cut_for = cut_for;
    relay::note_import(lane.sample, &maker, out)
}

/// Gives `take` each window that the `study` needs of a gVCF `file` of so many `bytes`, whose sample has this `sex`.
/// Also says for which sexes it would be cut short. See [`import::read`] for the `helpers`.
pub fn read(
    (file, bytes): (impl FileExt + Send + Sync + 'static, u64),
    sex: Sex,
    (reference, study): ((&Genome, &Dictionary), &Study),
    helpers: (&Crew, usize),
    mut take: impl FnMut(u32, &[u8]) -> Result<()> + Send,
    cx: &Context,
) -> Result<(import::Header, Vec<Sex>)> {
    let take_if_needed = |window: u32, evidence: &[u8]| {
        let is_needed =
            study.extent.as_ref().is_none_or(|it| it.keeps(window, import::LONGEST_DELETION));
        if is_needed { take(window, evidence) } else { Ok(()) }
    };
    let mut reader = Reader::new(file, bytes)?;
    reader.borrow_from(fastq::source::lender(1, cx));
    let is_plain = reader.format() == Format::Plain;
    let spool = Spool::new(cx.scratch_bytes() / 8, cx.scratch_dir());
    let (header, ending) =
        import::read(reader.into_stream(), reference, helpers, spool, take_if_needed)?;
    let check =
        |sex| if is_plain { ending.check(&header, sex, reference.0, study) } else { Ok(()) };
    check(sex)?;
    let mut cut_for = vec![Sex::Female, Sex::Male, Sex::Unknown];
    cut_for.retain(|&other| check(other).is_err());
    Ok((header, cut_for))
}

/// Whether the windows from the one before `next` up to a later `window` all lie in one contig. None that has been
/// passed over can then come later.
fn is_within_a_contig(genome: &Genome, next: u32, window: u32) -> bool {
    let contig = genome.contig_at(window_start(window)).span;
    next < window && contig.start <= window_start(next.saturating_sub(1))
}
