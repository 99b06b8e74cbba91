//! What a gVCF's header says of its bands.

use crate::{genotype::Call, options::Bands};

const _: () = assert!(Bands::BEST_QUALITY == Call::BEST_QUALITY);

impl Bands {
    /// The header's lines, which GATK's tools need to combine files.
    pub(super) fn definitions(self) -> String {
        let highs = self.lows().skip(1).chain([Call::BEST_QUALITY + 1]);
        let lines = self.lows().zip(highs).map(|(low, high)| {
            format!("##GVCFBlock{low}-{high}=minGQ={low}(inclusive),maxGQ={high}(exclusive)")
        });
        lines.collect::<Vec<_>>().join("\n")
    }
}
