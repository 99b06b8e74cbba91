//! Where each sample's genotypes come from, in a cohort that has gVCFs, and whether the sources differ as batches do.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{metrics::Metrics, outliers::median};

/// The source of a sample that logstep has called from reads.
const READS: &str = "reads";

/// The columns that `qc.tsv` then ends with.
const HEADINGS: &str = "\tsource\tsplit_genotypes\tspanned_genotypes\tunnamed_genotypes";

/// A figure in which sources may differ.
struct Figure {
    label: &'static str,
    name: &'static str,
    /// A count of records, and the number that it is out of.
    counts: fn(&Metrics) -> [u64; 2],
    /// Given the usual share, the largest difference that matters to nobody.
    slight: fn(f64) -> f64,
}

const FIGURES: [Figure; 2] = [
    Figure {
        label: "source_call_rate",
        name: "call rate",
        counts: |it| [it.called, it.records],
        slight: |_| 0.02,
    },
    Figure {
        label: "source_heterozygosity",
        name: "share of heterozygous SNPs among the called records",
        counts: |it| [it.heterozygous, it.called],
        slight: |usual| usual / 10.0,
    },
];

/// In standard errors.
const FAR: f64 = 4.0;

/// One source's samples differ from those of the commonest.
pub struct Difference {
    pub rows: Vec<usize>,
    pub label: &'static str,
    pub message: String,
}

/// The headings of those columns, and each sample's cells. All are empty unless some sample comes from a gVCF.
pub fn columns(metrics: &[Metrics]) -> impl Iterator<Item = String> {
    let has_gvcfs = metrics.iter().any(|it| it.source.is_some());
    let cells = move |it: &Metrics| {
        let changes =
            [it.changes.split, it.changes.spanned, it.changes.unnamed].map(|it| it.to_string());
        format!("\t{}\t{}", source_of(it), changes.join("\t"))
    };
    let all = [HEADINGS.to_owned()].into_iter().chain(metrics.iter().map(cells));
    all.map(move |it| if has_gvcfs { it } else { String::new() })
}

/// Holds each source against the one that has the most samples.
pub fn differences(metrics: &[Metrics]) -> Vec<Difference> {
    let mut sources = BTreeMap::<_, Vec<usize>>::new();
    metrics
        .iter()
        .enumerate()
        .for_each(|(row, it)| sources.entry(source_of(it)).or_default().push(row));
    let mut sources = Vec::from_iter(sources);
    sources.sort_by_key(|(_, rows)| Reverse(rows.len()));
    let Some(((commonest, usual_rows), others @ [_, ..])) = sources.split_first() else {
        return Vec::new();
    };

    let mut found = Vec::new();
    for figure @ &Figure { label, name, slight, .. } in &FIGURES {
        let Some((usual, variance)) = figure.of(usual_rows, metrics) else { continue };
        for (source, rows) in others {
            let Some((own, own_variance)) = figure.of(rows, metrics) else { continue };
            // A source of one sample says nothing of how people vary.
            let error = (variance / usual_rows.len() as f64
                + variance.max(own_variance) / rows.len() as f64)
                .sqrt();
            if (own - usual).abs() > slight(usual).max(FAR * error) {
                let message = format!(
                    "the median {name} is {own:.4} in samples from {source} (n = {}), and {usual:.4} in those from \
                     {commonest} (n = {}). Unless they are other populations or assays, that is a batch effect: allow \
                     for qc.tsv's `source` in any analysis",
                    rows.len(),
                    usual_rows.len()
                );
                found.push(Difference { rows: rows.clone(), label, message });
            }
        }
    }
    found
}

fn source_of(metrics: &Metrics) -> &str {
    metrics.source.as_deref().unwrap_or(READS)
}

impl Figure {
    /// Its median over some `rows`, and its variance. That is at least what counting alone gives.
    fn of(&self, rows: &[usize], metrics: &[Metrics]) -> Option<(f64, f64)> {
        let counts = rows.iter().map(|&row| (self.counts)(&metrics[row]).map(|it| it as f64));
        let (shares, totals): (Vec<_>, Vec<_>) =
            counts.filter(|it| it[1] > 0.0).map(|[part, all]| (part / all, all)).unzip();
        let usual = (!shares.is_empty()).then(|| median(shares.clone()))?;
        let spread = 1.4826 * median(shares.iter().map(|it| (it - usual).abs()).collect());
        Some((usual, (spread * spread).max(usual * (1.0 - usual) / median(totals))))
    }
}
