//! A job's own table: sortable, with a bar behind each figure so that odd ones show.

use logstep_api::Table;

use std::collections::HashSet;

use super::markup::{escape, figure};

/// With more rows than fit on the screen, the least, the median and the most come first.
const ROWS_AT_A_GLANCE: usize = 12;

/// More would make the page slow to open and to sort.
pub const MOST_ROWS: usize = 2000;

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
    let rows = rows_to_show(table).into_iter().map(|row| {
        let (name, values) = &table.rows[row];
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
    let mut html = format!(
        "<div class=scroll><table class=figures><thead><tr>{head}\n<tbody>{rows}</table></div>"
    );
    if table.rows.len() > MOST_ROWS {
        let [shown, all] = [MOST_ROWS, table.rows.len()].map(|count| figure(count as f64));
        html += &format!(
            "<p>These are {shown} of {all} rows, chosen first from those that stand out. \
             report.json has them all.</p>"
        );
    }
    html
}

/// If there are too many, those with a last remark, such as a warning, and then those with an outlier, go first.
fn rows_to_show(table: &Table) -> Vec<usize> {
    let outliers: HashSet<_> = table.outliers.iter().map(|&(row, _)| row).collect();
    let remark = |row: usize| table.remarks.last().and_then(|(_, cells)| cells.get(row));
    let mut rows = Vec::from_iter(0..table.rows.len());
    rows.sort_by_cached_key(|&row| {
        (remark(row).is_none_or(String::is_empty), !outliers.contains(&row))
    });
    rows.truncate(MOST_ROWS);
    rows.sort_unstable();
    rows
}

fn sorted(table: &Table, column: usize) -> Vec<f64> {
    let values = table.rows.iter().filter_map(|(_, values)| values.get(column).copied());
    let mut values: Vec<f64> = values.filter(|value| value.is_finite()).collect();
    values.sort_by(f64::total_cmp);
    values
}
