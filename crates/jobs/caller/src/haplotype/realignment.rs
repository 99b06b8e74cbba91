//! Finds the one gap that makes a read fit a haplotype.
//!
//! An aligner knows only the reference, and sees no reason to prefer whole units of a repeat. So it
//! may clip a read or give it an odd gap where another length of the repeat would fit exactly.

use super::{
    assembly::places,
    candidates::{Candidates, MISFIT},
    event::Event,
};

/// Adds the likeliest haplotypes that one gap makes of those of `pair`, for reads that fit neither.
pub fn explain_misfits(candidates: &mut Candidates, pair: [usize; 2]) {
    let misfits = candidates.misfits(&pair);
    let mut found = Vec::new();
    for read in misfits.take(MOST_READS) {
        let hosts = &pair[..1 + usize::from(pair[0] != pair[1])];
        let all = hosts.iter().flat_map(|&host| versions(candidates, read, host));
        found.extend(all.min_by(|a, b| a.0.total_cmp(&b.0)));
    }
    found.into_iter().for_each(|(_, bases)| candidates.add(bases));
}

const MOST_READS: usize = 6;

/// Each end of a read is placed by this many bases, in at most so many ways.
const END: usize = 10;
const MOST_PLACES: usize = 24;

/// What one gap must make of haplotype `host` for `read` to fit, each with its cost in decibels.
fn versions(candidates: &Candidates, read: usize, host: usize) -> Vec<(f64, Vec<u8>)> {
    let (host, (bases, costs)) = (&candidates.haplotypes[host].bases, candidates.text(read));
    let Some(last) = bases.len().checked_sub(END).filter(|&last| last >= END) else {
        return Vec::new();
    };
    let [lefts, rights] = [0, last].map(|first| places(&bases[first..first + END], host));
    if lefts.len() * rights.len() > MOST_PLACES {
        return Vec::new();
    }
    let mut versions = Vec::new();
    for (left, right) in
        lefts.iter().flat_map(|&left| rights.iter().map(move |&it| (left, it + END)))
    {
        // The bases of the host that lie between the read's ends, and those that it has too.
        let Some(faced) = host.get(left..right).filter(|faced| faced.len() != bases.len()) else {
            continue;
        };
        let shared = faced.len().min(bases.len());
        let cost = |ours: usize, theirs: usize| {
            i32::from(costs[ours]) * i32::from(bases[ours] != faced[theirs])
        };
        let from_right =
            |index: usize| cost(bases.len() - shared + index, faced.len() - shared + index);
        // The gap starts before all shared bases, and moves right past one at a time.
        let mut misfit: i32 = (0..shared).map(from_right).sum();
        let (mut least, mut before) = (misfit, 0);
        for index in 0..shared {
            misfit += cost(index, index) - from_right(index);
            (least, before) = (least, before).min((misfit, index + 1));
        }
        if (least as u32) < MISFIT {
            let inserted = &bases[before..before + bases.len() - shared];
            let version =
                [&host[..left + before], inserted, &host[right - (shared - before)..]].concat();
            let events = Event::all(candidates.reference, candidates.span.clone(), &version);
            let odds =
                events.map(|all| all.iter().map(|it| it.prior(candidates.reference)).sum::<f64>());
            versions.extend(odds.map(|odds| (odds + f64::from(least), version)));
        }
    }
    versions
}
