//! Whether a read whose mate is astray is likely to be misplaced.

use super::{LEAP_BIT, Pile, Read};
use crate::{grid::WINDOW, read::Mate};

/// The most that a read is trusted if its mate is not where it should be.
const STRAY_MAPPING_QUALITY: u8 = 15;

/// Fewer such reads say nothing about their library.
const ENOUGH: usize = 16;

/// From this percentage on, such reads tell of a library or a run, and not of their place.
const COMMON: usize = 10;

/// The same for mates that [leap](Read::leaps). They are then the library's longer fragments.
const COMMON_LEAPS: usize = 1;

impl Pile {
    /// Doubts the reads whose mates are astray, unless most reads are so nearly everywhere. Where they
    /// are common, they are no sign of a breakpoint or of an unseen chromosome.
    pub(super) fn judge_strays(&mut self) {
        // A deep region comes in batches that overlap, and the first speaks for all.
        let [usual, usual_leaps] = *self.usual_strays.get_or_insert_with(|| {
            let is_astray = |read: &Read| read.mate == Mate::Astray;
            [usual_percentage(&self.reads, is_astray), usual_percentage(&self.reads, Read::leaps)]
        });
        if usual_leaps >= COMMON_LEAPS {
            self.reads.iter_mut().for_each(|read| read.fragment &= !LEAP_BIT);
        }
        for read in self.reads.iter_mut().filter(|it| it.mate == Mate::Astray) {
            if usual <= 50 {
                read.mapping_quality = read.mapping_quality.min(STRAY_MAPPING_QUALITY);
            }
            if usual >= COMMON {
                read.mate = Mate::Apart;
            }
        }
    }
}

/// That of the reads that are strays of some kind, in the median window.
fn usual_percentage(reads: &[Read], is_stray: impl Fn(&Read) -> bool) -> usize {
    let strays = |reads: &[Read]| reads.iter().filter(|it| it.sure && is_stray(it)).count();
    if strays(reads) < ENOUGH {
        return 0;
    }
    let window = |read: &Read| read.span.start.div_euclid(WINDOW as i32);
    let windows = reads.chunk_by(|a, b| window(a) == window(b));
    let mut percentages = Vec::from_iter(windows.map(|it| 100 * strays(it) / it.len()));
    percentages.sort_unstable();
    percentages[(percentages.len() - 1) / 2]
}
