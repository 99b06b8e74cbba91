//! Finds the stretches where reads must be weighed against haplotypes: around gaps that slips do not
//! explain, piles of soft clips, and SNPs that lie close together.

use std::{cmp::Reverse, ops::Range};

use super::indel::{self, Indel};
use crate::{
    errors::Slippage,
    evidence::heteroplasmy,
    haplotype::{
        self, Assembled, Breakpoint, Event, Window, early_flank, fading,
        loose_ends::{self, LooseEnd},
    },
    pile::{Pile, Read, Side},
};

/// The windows of a pile, in order. `snps` are its plausible ones, in order.
pub fn find(
    pile: &Pile,
    indels: &[Indel],
    snps: &[Event],
    slippage: &Slippage,
    mitochondrion: &Range<i32>,
) -> Vec<Window> {
    let mut seeds = around_gaps(pile, indels, slippage, mitochondrion);
    let mut breakpoints = Vec::new();
    let mut loose = Vec::new();
    let mut assembled = behind_clips(pile, Side::Left, mitochondrion, &mut loose);
    assembled.extend(behind_clips(pile, Side::Right, mitochondrion, &mut loose));
    loose_ends::finish(pile, &mut assembled, &loose);
    for found in assembled {
        match found {
            Assembled::Haplotype(events) => seeds.extend(around_events(pile, &events)),
            Assembled::Guess(events) => {
                let guesses = || events.iter().map(|event| event.position).collect();
                let around = around_events(pile, &events);
                seeds.extend(around.map(|it| Window { guesses: guesses(), ..it }));
            }
            Assembled::Breakpoint(breakpoint) => breakpoints.push(breakpoint),
        }
    }
    seeds.extend(snps.iter().map(|snp| seed(snp.replaced(), 0)));
    for rival in snps.iter().flat_map(|snp| early_flank::rivals(snp, &pile.reference)) {
        seeds.extend(around_events(pile, &[rival]));
    }
    seeds.sort_by_key(|seed| seed.span.start);

    let mut windows = Vec::<Window>::new();
    // How far the gaps so far reach, with their margins.
    let mut gaps_end = i32::MIN;
    for mut seed in seeds {
        let (start, reach) = (seed.span.start, gaps_end);
        if seed.longest_gap > 0 {
            gaps_end = gaps_end.max(seed.span.end);
        }
        // Only the margins may overlap, or else the two become one.
        match windows.last_mut().filter(|last| start + MARGIN < last.span.end) {
            Some(last) if reach <= start && is_crowded(last.span.start..start, snps) => {
                seed.span.end = seed.span.end.max(last.span.end);
                last.span.end = start;
                windows.push(seed);
            }
            Some(last) if (last.span.start..seed.span.end).len() <= Window::LONGEST => {
                last.span.end = last.span.end.max(seed.span.end);
                last.longest_gap = last.longest_gap.max(seed.longest_gap);
                last.assembled.append(&mut seed.assembled);
                last.guesses.append(&mut seed.guesses);
            }
            _ if seed.span.len() <= Window::LONGEST => windows.push(seed),
            _ => {}
        }
    }
    for window in &mut windows {
        window.is_mitochondrial =
            mitochondrion.contains(&window.span.start.midpoint(window.span.end));
        window.snps = within(window.span.clone(), snps).to_vec();
        let is_near = |it: &&Breakpoint| {
            it.beyond().start < window.span.end && window.span.start < it.beyond().end
        };
        window.breakpoints = breakpoints.iter().filter(is_near).cloned().collect();
    }
    // A SNP that stands alone, far from any clips and from a run of its base, needs only its column.
    windows.retain(|window| {
        let is_cluster = window.snps.iter().any(|snp| snp.position != window.snps[0].position);
        let has_clips = !window.assembled.is_empty() || !window.breakpoints.is_empty();
        let may_be_echo = |snp| fading::may_be_echo(snp, &pile.reference);
        window.longest_gap > 0 || is_cluster || has_clips || window.snps.iter().any(may_be_echo)
    });
    windows
}

/// Whether a window should end after `span`, if no gap is near. On a divergent haplotype, SNPs
/// follow each other closely for longer than any read, and only a few can be weighed together.
fn is_crowded(span: Range<i32>, snps: &[Event]) -> bool {
    within(span, snps).len() >= 4
}

fn within(span: Range<i32>, snps: &[Event]) -> &[Event] {
    let index = |position| snps.partition_point(|snp| snp.position < position);
    &snps[index(span.start)..index(span.end)]
}

/// An aligner prefers a few mismatches to a gap this near a read's end.
const MARGIN: i32 = 14;

fn seed(span: Range<i32>, longest_gap: i32) -> Window {
    // A long gap may have a rival that differs from it only as far away as it is long.
    let margin = MARGIN + longest_gap.min(30);
    Window { span: span.start - margin..span.end + margin, longest_gap, ..Window::default() }
}

/// One indel may come as several gaps in different reads, so gaps that touch are judged together.
fn around_gaps(
    pile: &Pile,
    indels: &[Indel],
    slippage: &Slippage,
    mitochondrion: &Range<i32>,
) -> Vec<Window> {
    let mut seeds = Vec::new();
    let mut rest = indels;
    while let Some(first) = rest.first() {
        let end_of = |indel: &Indel| indel.event.position + 4 + indel.repeat.tract as i32;
        let (mut count, mut end) = (1, end_of(first));
        while let Some(next) = rest.get(count).filter(|next| next.event.position < end) {
            (count, end) = (count + 1, end.max(end_of(next)));
        }
        let cluster;
        (cluster, rest) = rest.split_at(count);
        // Up to half of the reads that have an indel are aligned without a gap.
        let is_heteroplasmic = |Indel { event, reads, .. }: &Indel| {
            mitochondrion.contains(&event.position)
                && heteroplasmy::is_notable(2 * reads, pile.depth(event.position))
        };
        if may_be_variant(pile, cluster, end, slippage) || cluster.iter().any(is_heteroplasmic) {
            // Among many reads, a gap that only one has need not widen the window.
            let most = cluster.iter().map(|indel| indel.reads).max().unwrap_or(0);
            let events =
                cluster.iter().filter(|indel| 20 * indel.reads >= most).map(|it| &it.event);
            seeds.extend(
                events.map(|it| seed(indel::ambit(it, &pile.reference), it.change().abs())),
            );
        }
    }
    seeds
}

/// Whether the reads with these gaps outweigh the others, in decibels. It errs on the generous side,
/// since the aligner gives a gap to only some of the reads that have it, and fewer the longer it is.
fn may_be_variant(pile: &Pile, cluster: &[Indel], end: i32, slippage: &Slippage) -> bool {
    let weight = |indel: &Indel| {
        let for_length = 3 * (indel.event.change().unsigned_abs() - 1);
        let each = u32::from(indel.quality(slippage).clamp(6, 40)) + for_length;
        each * indel.sure_reads + 3 * indel.reads
    };
    let reads: u32 = cluster.iter().map(|indel| indel.reads).sum();
    let gained = cluster.iter().map(weight).sum::<u32>() + if reads > 1 { 15 } else { 0 };
    let start = cluster[0].event.position;
    let crosses = |(_, read): &(usize, &Read)| read.span.start < start - 4 && end < read.span.end;
    let is_repeat = end - start > MARGIN;
    let depth = if is_repeat {
        pile.over(start..end).filter(crosses).count() as u32
    } else {
        pile.depth(start)
    };
    gained >= 2 * depth
}

/// Assembles wherever several reads are clipped on `side` at about one place.
fn behind_clips(
    pile: &Pile,
    side: Side,
    mitochondrion: &Range<i32>,
    loose: &mut Vec<LooseEnd>,
) -> Vec<Assembled> {
    let length = |read: &Read| read.clips[side as usize];
    let is_telling = |read: &&Read| pile.has_telling_clip(read, side);
    let mut clipped: Vec<&Read> = pile.reads.iter().filter(is_telling).collect();
    clipped.sort_by_key(|read| read.edge(side));

    // In a deep pile, chimeras and bad tails meet by chance, and would link one place to the next.
    // So there it takes more clips, and closer ones. But a long repeat that has grown clips few reads.
    let depth = |read: &Read| pile.depth(read.edge(side)).max(pile.depth(read.edge(side) - 1));
    let reach = |read: &Read| (250 / depth(read).max(1)).clamp(1, 8) as i32;
    let mut found = Vec::new();
    for reads in clipped.chunk_by_mut(|a, b| b.edge(side) - a.edge(side) <= reach(a)) {
        let is_common = reads.len() >= depth(reads[0]) as usize / 25;
        // An indel in 5% of the mitochondria clips about 2% of the reads at each of its ends.
        if reads.len() < 2 || !(is_common || mitochondrion.contains(&reads[0].edge(side))) {
            continue;
        }
        // A read that was cut at a circle's origin may have too few aligned bases to start a contig.
        reads.sort_by_key(|read| (read.span.len() < haplotype::STEM, Reverse(length(read))));
        found.extend(haplotype::assemble(pile, reads, side, loose));
    }
    found
}

/// No read may be aligned over the events of an assembled haplotype, so each of them is a seed.
fn around_events(pile: &Pile, events: &[Event]) -> impl Iterator<Item = Window> {
    events.iter().map(|event| {
        let span = match event.change() {
            0 => event.replaced(),
            _ => indel::ambit(event, &pile.reference),
        };
        Window { assembled: vec![events.to_vec()], ..seed(span, event.change().abs()) }
    })
}
