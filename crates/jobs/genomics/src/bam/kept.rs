//! The alignments that a file has, under `--keep-alignments`.
//!
//! Each primary record's goes with its read through the pairing, in the terms of our own aligner. See
//! `journal/kept-alignments.md`.

use std::{collections::HashMap, ops::Range};

use anyhow::{Context, Result, bail, ensure};
use logstep_align::{Alignments, Genome, Hit, Operation};
use logstep_cram::{StoredContig, StoredRead, flags};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{align::INSERT, index::Dictionary};

/// Where the contigs of a file's header lie in the reference.
pub struct Contigs<'a> {
    genome: &'a Genome,
    dictionary: &'a Dictionary,
    numbers: HashMap<&'a [u8], usize>,
    /// See [`Study::forbidden_to_kept_reads`](crate::study::Study::forbidden_to_kept_reads).
    forbidden: &'a [Range<u64>],
    /// The number of each in the reference, or else its name.
    listed: Vec<Result<usize, Box<str>>>,
}

/// Counts the reads of a slice whose bases are not those of the place that the file gives them.
///
/// Most BAM files have no MD5, so nothing else shows that they were aligned to another reference.
#[derive(Default)]
pub struct Misfits {
    compared: u64,
    count: u64,
    /// Where the first one lies.
    first: Option<u64>,
    reference: Vec<u8>,
}

/// What a file has said of a batch's reads.
#[derive(Default)]
pub struct Kept {
    pub hits: Alignments,
    /// For each read.
    duplicates: Vec<bool>,
}

/// What a file says of one read.
#[derive(Default, Serialize, Deserialize)]
pub struct Verdict {
    is_duplicate: bool,
    primary: Option<Placed>,
}

/// One alignment of a read.
#[derive(Serialize, Deserialize)]
struct Placed {
    /// The positions of its contig.
    contig: Range<u64>,
    start: u64,
    is_reverse: bool,
    quality: u8,
    clipped: [u32; 2],
    /// The length of each match, insertion and deletion between the clips, with its letter.
    steps: Vec<(u32, u8)>,
}

/// That of our aligner and of bwa. DRAGEN's go on to 250.
const BEST_QUALITY: u8 = 60;

/// No aligner leaves so many good bases mismatched, if they are also most of those that it has aligned.
const MISFITS_MISMATCHES: usize = 12;
const GOOD_QUALITY: u8 = 10;

/// A slice may have fewer misfits than the first, or under one in the second of its reads, by some tool's slip.
const FEW_MISFITS: u64 = 10;
const READS_PER_MISFIT: u64 = 1000;

const REMEDY: &str = "Give the reference that it was aligned to, or leave out --keep-alignments";

impl<'a> Contigs<'a> {
    pub fn new(
        (genome, dictionary): (&'a Genome, &'a Dictionary),
        forbidden: &'a [Range<u64>],
    ) -> Self {
        let numbers = genome.contigs().map(|it| it.name).zip(0..).collect();
        Self { genome, dictionary, numbers, forbidden, listed: Vec::new() }
    }

    /// Takes the header's next. One that the reference lacks does no harm until a read lies on it.
    pub fn add(&mut self, contig: &StoredContig) -> Result<()> {
        let name = contig.shown_name();
        let Some(&number) = self.numbers.get(contig.name) else {
            self.listed.push(Err(name.into()));
            return Ok(());
        };
        let span = self.genome.contig(number).span;
        let (length, own) = (contig.length, span.end - span.start);
        ensure!(
            u64::from(length) == own,
            "its contig {name} has {length} bases, and that of --reference has {own}. {REMEDY}"
        );
        ensure!(
            self.dictionary.checksums.get(number).is_none_or(|&md5| contig.may_have_md5(md5)),
            "its contig {name} has other bases than that of --reference, by their MD5. {REMEDY}"
        );
        self.listed.push(Ok(number));
        Ok(())
    }

    /// Refuses a file whose header has listed none.
    pub fn check_is_aligned(&self) -> Result<()> {
        ensure!(
            !self.listed.is_empty(),
            "its header lists no contig, so it has no alignments to keep. Leave out --keep-alignments"
        );
        Ok(())
    }

    /// Refuses a file that has more than a few `misfits`.
    pub fn check_fit(&self, &Misfits { compared, count, first, .. }: &Misfits) -> Result<()> {
        let are_many = count >= FEW_MISFITS && count * READS_PER_MISFIT >= compared;
        let Some(position) = first.filter(|_| are_many) else { return Ok(()) };
        let contig = self.genome.contig_at(position);
        let (name, offset) = (contig.name.escape_ascii(), position - contig.span.start + 1);
        bail!(
            "many of its reads differ from --reference in most bases, as at {name}:{offset}. {REMEDY}"
        )
    }

    /// The numbers in the reference of the contigs of a `read` and of its mate, where those have a place there.
    pub fn of_record(&self, read: &StoredRead) -> Result<[Option<usize>; 2]> {
        let (at, mate) = (read.alignment, read.mate);
        let known = |contig: i32, start: u32| {
            let listed = self.listed.get(usize::try_from(contig).ok()?)?;
            listed.as_ref().ok().copied().filter(|_| start.cast_signed() >= 0)
        };
        let own = read.is_mapped().then(|| self.of_alignment(read)).transpose()?;
        Ok([own.or(known(at.contig, at.start)), known(mate.contig, mate.start)])
    }

    /// The number of the contig of a mapped `read`, whose CIGAR must be sound.
    fn of_alignment(&self, read: &StoredRead) -> Result<usize> {
        let (operations, bases) = (read.alignment.operations(), read.whole().bases() as u64);
        let covered =
            operations.clone().filter(|it| READ.contains(&it.1)).map(|it| u64::from(it.0));
        ensure!(
            (bases == 0 || covered.sum::<u64>() == bases)
                && operations.clone().all(|it| it.1 != b'?'),
            "the CIGAR of `{}` does not fit its bases",
            read.name.escape_ascii()
        );
        let listed = self.listed.get(read.alignment.contig as usize);
        match listed.context("a read is on a contig that the header does not list")? {
            Ok(number) => Ok(*number),
            Err(contig) => bail!("its contig {contig} is not in --reference. {REMEDY}"),
        }
    }

    /// That of a primary record. The caller gets only the longest part of a spliced `read`, since an intron is no deletion.
    /// One of the `misfits` is taken for unmapped.
    pub fn verdict_on(&self, read: &mut StoredRead, misfits: &mut Misfits) -> Result<Verdict> {
        let is_duplicate = read.flags & flags::DUPLICATE != 0;
        let mut verdict = Verdict { is_duplicate, ..Verdict::default() };
        if !read.is_mapped() || read.flags & flags::FAILED_QC != 0 || read.bases() == 0 {
            return Ok(verdict);
        }
        let (at, number, [before, _]) = (read.alignment, self.of_alignment(read)?, read.trimmed);
        let mut operations = SmallVec::<[_; 8]>::from_iter(at.operations());
        let mut start = u64::from(at.start);
        let mut stored = before..before + read.bases();
        if operations.iter().any(|it| it.1 == b'N') {
            let part = longest_part(&operations);
            let first = total(&operations[..part.start], READ) as usize;
            let end = first + total(&operations[part.clone()], READ) as usize;
            start += total(&operations[..part.start], b"MDN=X");
            let kept = stored.start.max(first)..stored.end.min(end).max(stored.start.max(first));
            *read = read.part(kept.start - before..kept.end - before);
            (stored, operations) = (kept.start - first..kept.end - first, operations[part].into());
        }
        let is_reverse = read.flags & flags::REVERSE != 0;
        let trimmed =
            [stored.start as u32, (total(&operations, READ) as usize - stored.end) as u32];
        let primary = self.place((number, start), is_reverse, at.mapping_quality, &operations);
        verdict.primary = primary.and_then(|it| it.without_clipped(trimmed));
        verdict.primary.take_if(|it| misfits.takes(read, it, self.genome));
        verdict.primary.iter().try_for_each(|it| self.check_is_off_second_copy(it))?;
        Ok(verdict)
    }

    /// An aligner that had both copies of the pseudo-autosomal regions has dealt the reads out between them, with a
    /// mapping quality of 0. Nothing tells those from the reads of repeats any more.
    fn check_is_off_second_copy(&self, placed: &Placed) -> Result<()> {
        let holds =
            |copy: &Range<u64>| copy.start <= placed.start && placed.outline().end <= copy.end;
        if !self.forbidden.iter().any(holds) {
            return Ok(());
        }
        let contig = self.genome.contig_at(placed.start);
        let (name, offset) = (contig.name.escape_ascii(), placed.start - contig.span.start + 1);
        bail!(
            "it has reads on Y's copy of the pseudo-autosomal regions, as at {name}:{offset}. It was aligned \
             without masking that, so no variant there can be called from its alignments. Leave out \
             --keep-alignments, or give --targets that leave out those regions on both X and Y"
        )
    }

    /// Nothing if no base is aligned within the contig, or the alignment is too long. Gaps at its ends become clips.
    fn place(
        &self,
        (contig, offset): (usize, u64),
        is_reverse: bool,
        quality: u8,
        operations: &[(u32, u8)],
    ) -> Option<Placed> {
        let is_match = |&(length, letter): &(u32, u8)| length > 0 && MATCHES.contains(&letter);
        let (first, last) =
            (operations.iter().position(is_match)?, operations.iter().rposition(is_match)?);
        let mut steps = Vec::<(u32, u8)>::new();
        for &(length, letter) in operations[first..=last].iter().filter(|it| it.0 > 0) {
            let letter = match letter {
                b'M' | b'=' | b'X' => b'M',
                b'I' | b'S' => b'I',
                b'D' => b'D',
                _ => continue,
            };
            match steps.last_mut() {
                Some(step) if step.1 == letter => step.0 = step.0.saturating_add(length),
                _ => steps.push((length, letter)),
            }
        }
        let contig = self.genome.contig(contig).span;
        let start = contig.start + offset + total(&operations[..first], b"D");
        let clipped =
            [&operations[..first], &operations[last + 1..]].map(|it| total(it, READ) as u32);
        let quality = quality.min(BEST_QUALITY);
        (start < contig.end && total(&steps, b"MD") <= Hit::LONGEST_SPAN).then_some(Placed {
            contig,
            start,
            is_reverse,
            quality,
            clipped,
            steps,
        })
    }
}

/// The operations that take bases of the read, and those that align them.
const READ: &[u8] = b"MIS=X";
const MATCHES: &[u8] = b"M=X";

/// The length of the `operations` that have one of these `letters`.
fn total(operations: &[(u32, u8)], letters: &[u8]) -> u64 {
    operations.iter().filter(|it| letters.contains(&it.1)).map(|it| u64::from(it.0)).sum()
}

/// Those of a spliced read's `operations` between two skips that align the most bases.
fn longest_part(operations: &[(u32, u8)]) -> Range<usize> {
    let parts = operations.split(|it| it.1 == b'N').scan(0, |next, part| {
        let start = std::mem::replace(next, *next + part.len() + 1);
        Some(start..start + part.len())
    });
    parts.max_by_key(|it| total(&operations[it.clone()], MATCHES)).unwrap_or_default()
}

impl Misfits {
    /// Whether a `read` that is so `placed` is one.
    fn takes(&mut self, read: &StoredRead, placed: &Placed, genome: &Genome) -> bool {
        genome
            .fetch(placed.start..placed.outline().end.min(placed.contig.end), &mut self.reference);
        let mut calls =
            read.letters().iter().zip(read.qualities()).skip(placed.clipped[0] as usize);
        let mut reference = self.reference.iter();
        let (mut good, mut mismatches) = (0, 0);
        for &(length, letter) in &placed.steps {
            let (calls, bases) = (calls.by_ref(), reference.by_ref());
            let (calls, bases) = (calls.take(length as usize), bases.take(length as usize));
            match letter {
                b'I' => calls.for_each(drop),
                b'D' => bases.for_each(drop),
                _ => calls.zip(bases).for_each(|((&call, &quality), &base)| {
                    let is_good = quality >= GOOD_QUALITY && call != b'N' && base != b'N';
                    good += usize::from(is_good);
                    mismatches += usize::from(is_good && !call.eq_ignore_ascii_case(&base));
                }),
            }
        }
        let is_misfit = mismatches >= MISFITS_MISMATCHES && 2 * mismatches > good;
        self.compared += 1;
        self.count += u64::from(is_misfit);
        self.first = self.first.or(is_misfit.then_some(placed.start));
        is_misfit
    }
}

impl Placed {
    /// The same, once so many clipped bases have gone from each end.
    fn without_clipped(self, [left, right]: [u32; 2]) -> Option<Self> {
        let clipped = [self.clipped[0].checked_sub(left)?, self.clipped[1].checked_sub(right)?];
        Some(Self { clipped, ..self })
    }

    /// It lacks its CIGAR, and is not proper.
    fn outline(&self) -> Hit<'static> {
        let &Self { start, is_reverse: reverse, quality, clipped, .. } = self;
        let end = start + total(&self.steps, b"MD");
        Hit { start, end, clipped, reverse, proper: false, quality, cigar: &[] }
    }

    fn add_to(&self, proper: bool, hits: &mut Alignments) {
        let cigar =
            SmallVec::<[_; 3]>::from_iter(self.steps.iter().map(
                |&(length, letter)| match letter {
                    b'M' => Operation::Match(length),
                    b'I' => Operation::Insertion(length),
                    _ => Operation::Deletion(length),
                },
            ));
        hits.push(Some((Hit { proper, cigar: &cigar, ..self.outline() }, self.contig.clone())));
    }
}

impl Kept {
    pub fn clear(&mut self) {
        self.hits.clear();
        self.duplicates.clear();
    }

    /// Adds the `verdicts` on a fragment's one or two reads.
    ///
    /// Aligners differ on which pairs are proper, so they are judged as ours would judge them.
    pub fn add(&mut self, verdicts: &[Verdict]) {
        let proper = match verdicts {
            [Verdict { primary: Some(a), .. }, Verdict { primary: Some(b), .. }] => {
                a.contig == b.contig && a.outline().faces(&b.outline(), INSERT.most as u64)
            }
            _ => false,
        };
        let is_duplicate = verdicts.iter().any(|it| it.is_duplicate);
        for Verdict { primary, .. } in verdicts {
            match primary {
                Some(primary) => primary.add_to(proper, &mut self.hits),
                None => self.hits.push(None),
            }
            self.duplicates.push(is_duplicate);
        }
    }

    /// Whether a read of this one's fragment is flagged. None is, unless alignments are kept.
    #[inline]
    pub fn is_duplicate(&self, read: usize) -> bool {
        self.duplicates.get(read).is_some_and(|&it| it)
    }
}
