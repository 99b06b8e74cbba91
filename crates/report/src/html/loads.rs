//! How evenly the shuffles spread their bytes.

use std::collections::BTreeMap;

use logstep_api::size::format_size;

use super::{
    chart::{Band, Chart},
    markup::figure,
    plural,
};
use crate::{EventKind, JobReport};

/// For each stage, the wave whose busiest reducer was furthest above the mean, in bytes.
pub fn draw(report: &JobReport) -> String {
    let mut stages: BTreeMap<u8, Vec<Wave>> = BTreeMap::new();
    for event in &report.timeline {
        if let EventKind::Wave { stage, bytes: bytes @ 1.., nodes, ref loads, .. } = event.kind {
            let mean = bytes as f64 / f64::from(nodes.max(1));
            stages.entry(stage).or_default().push(Wave { nodes, mean, loads });
        }
    }
    if stages.is_empty() {
        return "<p>Nothing was shuffled.</p>".into();
    }
    let charts = stages.iter().filter_map(|(&stage, waves)| {
        let worst = waves.iter().max_by(|a, b| a.excess().total_cmp(&b.excess()))?;
        Some(worst.draw(stage, waves.len()))
    });
    charts.collect()
}

const LOADS: Band = 8..68;

struct Wave<'a> {
    nodes: u32,
    mean: f64,
    /// Ascending.
    loads: &'a [u64],
}

impl Wave<'_> {
    fn busiest(&self) -> f64 {
        self.loads.last().map_or(0.0, |&load| load as f64)
    }

    fn excess(&self) -> f64 {
        self.busiest() - self.mean
    }

    fn draw(&self, stage: u8, waves: usize) -> String {
        let (top, count) = (1.1 * self.busiest().max(self.mean), self.loads.len() as f64);
        let mut chart = Chart::new(72);
        chart.band(&LOADS, "");
        let steps = self.loads.iter().enumerate();
        chart.steps(&LOADS, "area", steps.map(|(n, &load)| (n as f64 / count, load as f64 / top)));
        chart.level(&LOADS, self.mean / top, "mean");
        let which = match waves {
            1 => String::new(),
            _ => format!(", the least even of {}", plural(waves as u64, "wave")),
        };
        format!(
            "<p>Stage {stage}{which}: the busiest of {} received {}, <b>{} times the mean</b>.</p>{}",
            plural(self.nodes.into(), "node"),
            format_size(self.busiest() as u64),
            figure(self.busiest() / self.mean),
            chart.finish("The bytes that each node received, least first")
        )
    }
}
