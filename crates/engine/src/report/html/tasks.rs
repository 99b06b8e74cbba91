//! How long map tasks took.

use super::markup::{count, duration, facts};
use crate::report::JobReport;

/// A row and a bar for each doubling of the time.
pub fn draw(report: &JobReport) -> String {
    let classes = &report.all_launches.tasks_by_doubling_ms;
    let Some(first) = classes.iter().position(|&tasks| tasks > 0) else {
        return "<p>No task has been saved.</p>".into();
    };
    let most = classes.iter().copied().max().unwrap_or(1) as f64;
    let row = |(class, &tasks): (usize, &u64)| {
        let bar = "\u{2588}".repeat((40.0 * tasks as f64 / most).ceil() as usize);
        (
            format!("Under {}", duration(2f64.powi(class as i32) / 1e3)),
            format!("{bar} {}", count(tasks)),
        )
    };
    let rows: Vec<_> = classes.iter().enumerate().skip(first).map(row).collect();
    facts(rows.iter().map(|(name, tasks)| (&**name, tasks.clone())))
}
