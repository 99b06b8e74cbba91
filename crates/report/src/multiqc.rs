//! The job's first table as MultiQC custom content, which `multiqc STATE_DIR` finds by its name.

use logstep_api::Table;
use serde_json::{Map, Value, json};

use super::JobReport;

pub fn content(report: &JobReport) -> Value {
    let totals = totals(report);
    let table = report.tables.first().unwrap_or(&totals);
    let row = |(row, (name, values)): (usize, &(String, Vec<f64>))| {
        let cells = table.columns.iter().cloned().zip(values.iter().map(|&value| json!(value)));
        let remarks =
            table.remarks.iter().map(|(heading, all)| (heading.clone(), json!(all.get(row))));
        (name.clone(), Value::Object(cells.chain(remarks).collect()))
    };
    let headings = table.columns.iter().chain(table.remarks.iter().map(|(heading, _)| heading));
    // A JSON object has no order, so each column is given its place.
    let header =
        |(place, name): (usize, &String)| (name.clone(), json!({ "placement": place + 1 }));
    json!({
        "id": "logstep",
        "section_name": "logstep",
        "description": table.title,
        "plot_type": "table",
        "pconfig": { "id": "logstep_table", "title": table.title, "col1_header": table.subject },
        "headers": headings.enumerate().map(header).collect::<Map<_, _>>(),
        "data": table.rows.iter().enumerate().map(row).collect::<Map<_, _>>(),
    })
}

/// What there is to say of a job that has no table.
fn totals(report: &JobReport) -> Table {
    let figures = [
        ("Seconds", report.all_launches.wall_seconds),
        ("Nodes", report.nodes as f64),
        ("Tasks", report.total_tasks as f64),
        ("Input bytes", report.input_bytes as f64),
        ("Output bytes", report.output_bytes as f64),
    ];
    let (columns, values) = figures.into_iter().map(|(name, value)| (name.into(), value)).unzip();
    let rows = vec![("logstep".into(), values)];
    Table { title: "The job".into(), subject: "Job".into(), columns, rows, ..Table::default() }
}
