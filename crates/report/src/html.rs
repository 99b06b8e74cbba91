//! `report.html`: one page that needs no network and no other file.
//!
//! Its size follows the job's tables, but neither the nodes nor the phases: charts keep one shape
//! for each pixel, and lists of events are cut short.

mod chart;
mod loads;
mod markup;
mod tables;
mod tasks;
#[cfg(test)]
mod tests;
mod time;
mod timeline;

use logstep_api::size::format_size;
use logstep_protocol::message::record::ExcludedHost;

use self::markup::{count, duration, escape, facts, figure, section};
use super::{EventKind, JobReport};

/// The whole page.
pub fn page(report: &JobReport) -> String {
    let mut sections = vec![
        headline(report),
        section("Timeline", &timeline::draw(report)),
        section("Where the time went", &time::draw(report)),
        section("How long tasks took", &tasks::draw(report)),
        section("Reducer load", &loads::draw(report)),
        format!(
            "<div class=pair>{}{}</div>",
            section("Memory and spills", &memory(report)),
            section("Storage", &storage(report))
        ),
    ];
    // The job's main table, such as a campaign's sample QC, is what most readers come for.
    let mut tables = report.tables.iter().map(|table| section(&table.title, &tables::draw(table)));
    sections.splice(1..1, tables.next());
    if !report.excluded_hosts.is_empty() {
        let item =
            |it: &ExcludedHost| format!("<li>{}: {}</li>", escape(&it.host), escape(&it.reason));
        let items: String = report.excluded_hosts.iter().map(item).collect();
        sections.insert(1, section("Excluded hosts", &format!("<ul>{items}</ul>")));
    }
    if !report.warnings.is_empty() {
        let (shown, rest) = report.warnings.split_at(report.warnings.len().min(tables::MOST_ROWS));
        let more = (!rest.is_empty()).then(|| format!("report.json has {} more.", rest.len()));
        let items =
            shown.iter().chain(&more).map(|warning| format!("<li>{}</li>", escape(warning)));
        sections.insert(1, section("Warnings", &format!("<ul>{}</ul>", items.collect::<String>())));
    }
    if !report.is_complete {
        sections.insert(1, unfinished(report));
    }
    sections.extend(tables);
    sections.push(section("Settings", &settings(report)));
    format!(
        "<!doctype html>\n<html lang=en>\n<meta charset=utf-8>\n\
         <meta name=viewport content=\"width=device-width\">\n<title>logstep report</title>\n\
         <style>\n{}</style>\n<main>\n{}\n</main>\n<script>\n{}</script>\n</html>\n",
        include_str!("html/style.css"),
        sections.join("\n"),
        include_str!("html/sort.js")
    )
}

/// Where a job stands that has no output yet.
fn unfinished(report: &JobReport) -> String {
    let Some(last) = report.timeline.last() else { return String::new() };
    let saved = format!(
        "<p>{} of {} tasks are saved.</p>",
        count(last.saved_tasks),
        count(report.total_tasks)
    );
    match &last.kind {
        EventKind::Halt { failure: Some(cause) } => {
            section("The job has failed", &format!("<pre>{}</pre>{saved}", escape(cause)))
        }
        EventKind::Halt { failure: None } => section("The job was stopped", &saved),
        _ => section("The job is running, unless it was killed", &saved),
    }
}

fn headline(report: &JobReport) -> String {
    let seconds = report.all_launches.wall_seconds;
    let rate = format_size((report.input_bytes as f64 / seconds.max(1e-3)) as u64);
    let tiles = [
        (duration(seconds), "running time".to_owned()),
        (format!("{rate}/s"), format!("of {} of input", format_size(report.input_bytes))),
        (count(report.nodes as u64), format!("nodes on {}", plural(report.hosts as u64, "host"))),
        (count(report.total_tasks), format!("tasks in {}", plural(report.phases, "phase"))),
        (count(timeline::nodes_lost(report)), "nodes lost".to_owned()),
    ];
    let tiles = tiles.map(|(value, label)| format!("<div><b>{value}</b>{label}</div>")).concat();
    format!("<header><h1>logstep report</h1><div class=tiles>{tiles}</div></header>")
}

fn memory(report: &JobReport) -> String {
    let totals = &report.all_launches;
    let advice = match totals.spilled_bytes {
        0 => "Everything fitted in memory.",
        _ => "Spills cost time, but never change the answer. More nodes or --memory avoid them.",
    };
    let rows = [
        ("A node's budget, apart from the program", format_size(report.node_memory_bytes)),
        ("The most that any node held", format_size(totals.peak_node_memory_bytes)),
        ("Shared files, once on each host", format_size(report.shared_bytes)),
        ("Spilled to storage", format_size(totals.spilled_bytes)),
    ];
    let commands = Some(totals.peak_command_memory_bytes).filter(|&bytes| bytes > 0);
    let rows = rows
        .into_iter()
        .chain(commands.map(|it| ("The most that one command held", format_size(it))));
    format!("{}<p>{advice}</p>", facts(rows))
}

fn storage(report: &JobReport) -> String {
    let totals = &report.all_launches;
    let least = report.input_bytes + report.shared_bytes + report.output_bytes;
    let moved = totals.storage_read_bytes + totals.storage_written_bytes;
    let rows = [
        ("Read", format_size(totals.storage_read_bytes)),
        ("Written", format_size(totals.storage_written_bytes)),
        ("Input, shared files and output", format_size(least)),
        ("The output alone", format_size(report.output_bytes)),
    ];
    let times = figure(moved as f64 / least.max(1) as f64);
    format!("{}<p>Storage moved {times} times the least that it could have.</p>", facts(rows))
}

fn settings(report: &JobReport) -> String {
    let version = ("logstep", report.version.to_owned());
    let settings = report.settings.iter().map(|setting| (&*setting.name, setting.value.clone()));
    let counters = report.all_launches.counters.iter().map(|(name, &sum)| (&**name, count(sum)));
    let rows = facts([version].into_iter().chain(settings).chain(counters));
    format!("{rows}<p>Every input is listed in {}.</p>", logstep_state::files::PROVENANCE)
}

fn plural(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", count(number), if number == 1 { "" } else { "s" })
}
