//! A job's own table: every row, sortable, with a bar behind each figure so that odd ones show.

use logstep_api::Table;

use std::collections::HashSet;

use super::markup::{escape, figure};

/// With more rows than fit on the screen, the least, the median and the most come first.
const ROWS_AT_A_GLANCE: usize = 12;

pub fn draw(table: &Table) -> String {
    let columns: Vec<Vec<f64>> = (0..table.columns.len()).map(|n| sorted(table, n)).collect();
    let names = [&table.subject].into_iter().chain(&table.columns);
    let names = names.chain(table.remarks.iter().map(|(heading, _)| heading));
    let mut head: String =
        names.map(|name| format!("<th><button>{}</button>", escape(name))).collect();
    if table.rows.len() > ROWS_AT_A_GLANCE {
        for (name, halves) in [("least", 0), ("median", 1), ("most", 2)] {
            head +=
                &format!("\n<tr class=summary><td>{name} of {}", figure(table.rows.len() as f64));
            for column in &columns {
                let value = column.get(column.len().saturating_sub(1) * halves / 2);
                head += &format!("<td>{}", figure(value.copied().unwrap_or(f64::NAN)));
            }
        }
    }
    let outliers: HashSet<_> = table.outliers.iter().collect();
    let rows = table.rows.iter().enumerate().map(|(row, (name, values))| {
        let cells = values.iter().zip(&columns).enumerate().map(|(index, (&value, column))| {
            let mark =
                if outliers.contains(&(row, index)) { " class=outlier title=Outlier" } else { "" };
            let percent = (100.0 * value / column.last().unwrap_or(&1.0)) as u8;
            format!("<td{mark} style=--bar:{percent}%>{}", figure(value))
        });
        let remarks = table.remarks.iter().filter_map(|(_, cells)| cells.get(row));
        let cells = cells.chain(remarks.map(|text| format!("<td class=remark>{}", escape(text))));
        format!("<tr><td>{}{}\n", escape(name), cells.collect::<String>())
    });
    let rows: String = rows.collect();
    format!("<div class=scroll><table class=figures><thead><tr>{head}\n<tbody>{rows}</table></div>")
}

fn sorted(table: &Table, column: usize) -> Vec<f64> {
    let values = table.rows.iter().filter_map(|(_, values)| values.get(column).copied());
    let mut values: Vec<f64> = values.filter(|value| value.is_finite()).collect();
    values.sort_by(f64::total_cmp);
    values
}
