//! How long map tasks took.

use super::markup::{count, duration};
use crate::JobReport;

/// A row and a bar for each doubling of the time.
pub fn draw(report: &JobReport) -> String {
    let classes = &report.all_launches.tasks_by_doubling_ms;
    let Some(first) = classes.iter().position(|&tasks| tasks > 0) else {
        return "<p>No task has been saved.</p>".into();
    };
    let most = classes.iter().copied().max().unwrap_or(1) as f64;
    let row = |(class, &tasks): (usize, &u64)| {
        let limit = duration(2f64.powi(class as i32) / 1e3);
        let percent = (100.0 * tasks as f64 / most).ceil();
        format!("<tr><th>Under {limit}<td>{}<td><i style=width:{percent}%></i>\n", count(tasks))
    };
    let rows: String = classes.iter().enumerate().skip(first).map(row).collect();
    format!("<table class=histogram>{rows}</table>")
}
