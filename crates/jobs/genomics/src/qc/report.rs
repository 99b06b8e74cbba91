//! The samples' figures as people and programs read them.

use std::slice;

use logstep_api::Table;

use super::{metrics::Metrics, outliers, sources, warnings::Warning};
use crate::study::{
    Chromosomes::{Autosomes, X, Y},
    Sample,
};

/// The outcome of quality control.
pub struct Report {
    /// The text of `qc.tsv`.
    pub tsv: String,
    /// That of `kinship.tsv`.
    pub kinship: String,
    pub tables: Vec<Table>,
    pub warnings: Vec<String>,
}

/// A figure that each sample has.
struct Column {
    /// Its name in `qc.tsv`, and its heading in the report.
    names: [&'static str; 2],
    /// The report shows shares in percent.
    scale: f64,
    decimals: usize,
    value: fn(&Metrics) -> f64,
    /// Given the median, the largest difference that makes no outlier.
    slight: fn(f64) -> f64,
}

const COLUMNS: [Column; 19] = {
    const fn figure(
        names: [&'static str; 2],
        decimals: usize,
        value: fn(&Metrics) -> f64,
    ) -> Column {
        Column { names, scale: 1.0, decimals, value, slight: |usual| usual / 3.0 }
    }
    const fn share(names: [&'static str; 2], value: fn(&Metrics) -> f64) -> Column {
        Column { names, scale: 100.0, decimals: 4, value, slight: |_| 0.1 }
    }
    [
        figure(["reads", "Reads"], 0, Metrics::known_reads),
        share(["mapped_fraction", "Mapped (%)"], |it| it.mapped_fraction),
        share(["duplicate_fraction", "Duplicates (%)"], |it| it.duplicate_fraction),
        figure(["mean_depth", "Depth"], 3, |it| it.mean_depth),
        share(["breadth_10x", "At 10x (%)"], |it| it.breadth_10x),
        figure(["ts_tv", "Ts/Tv"], 3, |it| it.ts_tv),
        figure(["het_hom", "Het/hom"], 3, |it| it.het_hom),
        Column {
            slight: |_| 0.02,
            ..share(["contamination", "Contamination (%)"], |it| it.contamination)
        },
        share(["proper_pair_fraction", "Proper pairs (%)"], |it| it.pairs.proper_fraction()),
        figure(["insert_size", "Insert size"], 1, |it| it.pairs.insert_size()),
        figure(["variants", "Variants"], 0, |it| it.variants as f64),
        figure(["autosome_depth", "Autosomes' depth"], 3, |it| it.depth_of[Autosomes as usize]),
        share(["autosome_breadth_10x", "Autosomes at 10x (%)"], |it| it.autosome_breadth_10x),
        share(["breadth_20x", "At 20x (%)"], |it| it.breadth_20x),
        share(["on_target_fraction", "On target (%)"], |it| it.on_target_fraction),
        share(["call_rate", "Call rate (%)"], |it| it.call_rate),
        figure(["x_depth", "Depth of X"], 3, |it| it.depth_of[X as usize]),
        figure(["y_depth", "Depth of Y"], 3, |it| it.depth_of[Y as usize]),
        figure(["unsure_bases", "Unsure bases"], 0, |it| it.unsure_bases),
    ]
};

/// In `qc.tsv` the inferred sex comes just before this column, and the warnings just after it.
const CONTAMINATION: usize = 7;

/// The columns that end a row of `qc.tsv`.
const LAST: [usize; 10] = [8, 9, 11, 12, 16, 17, 13, 14, CALL_RATE, UNSURE_BASES];

const CALL_RATE: usize = 15;
const UNSURE_BASES: usize = 18;

/// From this column on, the sexes differ, so nobody is an outlier.
const X_DEPTH: usize = 16;

/// From this column on, outliers are sought only where there are many variants.
const TS_TV: usize = 5;

/// Where the typical sample has fewer variants, ratios of them are too noisy to have outliers.
const MANY_VARIANTS: u64 = 1000;

impl Report {
    pub(super) fn new(
        samples: &[Sample],
        metrics: &[Metrics],
        warnings: &[Vec<Warning>],
        hot_spots: Table,
    ) -> Self {
        let outliers = find_outliers(metrics);
        let mut labels: Vec<Vec<_>> =
            warnings.iter().map(|all| all.iter().map(|it| it.label.clone()).collect()).collect();
        for &(row, column) in outliers.iter().filter(|&&(_, column)| column < CONTAMINATION) {
            labels[row].push(format!("outlier:{}", COLUMNS[column].names[0]));
        }
        let differences = sources::differences(metrics);
        for difference in &differences {
            difference.rows.iter().for_each(|&row| labels[row].push(difference.label.into()));
        }
        let labels: Vec<_> = labels.iter().map(|labels| labels.join(";")).collect();
        let tsv = tsv(samples, metrics, &labels);

        let row = |(sample, metrics): (&Sample, _)| {
            let figures = COLUMNS.iter().map(|column| column.scale * (column.value)(metrics));
            (sample.name.clone(), figures.collect())
        };
        let sexes = metrics.iter().map(|metrics| metrics.inferred_sex.to_string()).collect();
        let table = Table {
            title: "Samples".into(),
            subject: "Sample".into(),
            columns: COLUMNS.iter().map(|column| column.names[1].into()).collect(),
            rows: samples.iter().zip(metrics).map(row).collect(),
            remarks: vec![("Inferred sex".into(), sexes), ("Warnings".into(), labels)],
            outliers,
        };
        let messages = samples.iter().zip(warnings).flat_map(|(Sample { name, .. }, warnings)| {
            warnings.iter().map(move |warning| format!("sample {name}: {}", warning.message))
        });
        let messages = differences.into_iter().map(|it| it.message).chain(messages);
        let (tables, warnings) = (vec![table, hot_spots], messages.collect());
        Self { tsv, kinship: String::new(), tables, warnings }
    }

    /// `qc.tsv` as MultiQC's custom content.
    pub fn for_multiqc(&self) -> String {
        format!("# id: logstep_qc\n# section_name: logstep\n# plot_type: table\n{}", self.tsv)
    }
}

/// One sample's `qc.tsv`, without the columns that depend on the cohort.
pub fn own_tsv(sample: &Sample, metrics: &Metrics, warnings: &[Warning]) -> String {
    let labels = Vec::from_iter(warnings.iter().map(|it| it.label.as_str())).join(";");
    let whole = tsv(slice::from_ref(sample), slice::from_ref(metrics), &[labels]);
    let headings = whole.lines().next().unwrap_or_default().split('\t');
    let of_cohort = || COLUMNS[TS_TV..=CONTAMINATION].iter().chain([&COLUMNS[CALL_RATE]]);
    // Nor does a sample's note have its counts of changed genotypes and of unsure bases.
    let is_own = |heading: &str| {
        !heading.ends_with("_genotypes")
            && of_cohort().chain([&COLUMNS[UNSURE_BASES]]).all(|it| it.names[0] != heading)
    };
    let own_cells = |line: &str| {
        let cells = line.split('\t').zip(headings.clone()).filter(|&(_, heading)| is_own(heading));
        Vec::from_iter(cells.map(|(cell, _)| cell)).join("\t") + "\n"
    };
    whole.lines().map(own_cells).collect()
}

/// Each one's row and column.
fn find_outliers(metrics: &[Metrics]) -> Vec<(usize, usize)> {
    let rich = metrics.iter().filter(|metrics| metrics.variants >= MANY_VARIANTS).count();
    let judged = |&(index, _): &(usize, _)| {
        index < TS_TV || index == CONTAMINATION || 2 * rich > metrics.len()
    };
    let find = |(index, column): (usize, &Column)| {
        let values: Vec<_> = metrics.iter().map(column.value).collect();
        outliers::find(&values, column.slight).into_iter().map(move |row| (row, index))
    };
    COLUMNS[..X_DEPTH].iter().enumerate().filter(judged).flat_map(find).collect()
}

fn tsv(samples: &[Sample], metrics: &[Metrics], warnings: &[String]) -> String {
    let mut sources = sources::columns(metrics);
    let mut line = |sample: &str, cell: &dyn Fn(&Column) -> String, sex: &str, warnings: &str| {
        let cells: Vec<_> = COLUMNS[..CONTAMINATION].iter().map(cell).collect();
        let (cells, contamination) = (cells.join("\t"), cell(&COLUMNS[CONTAMINATION]));
        let last = LAST.map(|column| cell(&COLUMNS[column])).join("\t");
        let source = sources.next().unwrap_or_default();
        format!("{sample}\t{cells}\t{sex}\t{contamination}\t{warnings}\t{last}{source}\n")
    };
    let mut text = line("sample", &|column| column.names[0].into(), "inferred_sex", "warnings");
    for ((sample, metrics), warnings) in samples.iter().zip(metrics).zip(warnings) {
        let cell = |column: &Column| match (column.value)(metrics) {
            value if value.is_finite() => format!("{value:.0$}", column.decimals),
            _ => "NA".into(),
        };
        text += &line(&sample.name, &cell, &metrics.inferred_sex.to_string(), warnings);
    }
    text
}
