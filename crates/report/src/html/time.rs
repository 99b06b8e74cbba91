//! The running time, shared out among what the average thread was doing.

use logstep_api::size::format_size;

use super::{
    chart::{Band, Chart},
    markup::{count, duration, facts, figure, legend},
    timeline,
};
use crate::JobReport;

/// A job's counter whose name ends in this is CPU time that the job needs on any engine, such as
/// for alignment. It sets the *floor*.
const ESSENTIAL: &str = "_cpu_ns";

const BAR: Band = 4..34;

pub fn draw(report: &JobReport) -> String {
    let totals = &report.all_launches;
    let (wall, threads) = (totals.wall_seconds.max(1e-3), mean_threads(report));
    let (map, reduce) =
        (totals.map_thread_seconds / threads, totals.reduce_thread_seconds / threads);
    let essential = totals.counters.iter().find_map(|(name, &nanoseconds)| {
        Some((name.strip_suffix(ESSENTIAL)?, nanoseconds as f64 / 1e9 / threads))
    });
    let (work, floor) = essential.unwrap_or(("map", map));
    let busy = totals.shared_load_seconds + map.max(floor) + reduce;
    let parts = [
        ("floor", format!("{work} (the floor)"), floor),
        ("map", "the rest of map".into(), map - floor),
        ("reduce", "reduce".into(), reduce),
        ("shuffle", "loading shared files".into(), totals.shared_load_seconds),
        ("idle", "starting and waiting".into(), wall - busy),
    ];
    let parts: Vec<_> = parts.into_iter().filter(|&(.., seconds)| seconds > 0.0).collect();

    let mut chart = Chart::new(38);
    chart.band(&BAR, "a thread");
    let mut start = 0.0;
    for (class, _, seconds) in &parts {
        let end = start + seconds / wall.max(busy);
        chart.spans(&BAR, class, [start..end]);
        start = end;
    }
    let names = parts.iter().map(|(class, name, s)| (*class, format!("{name}: {}", duration(*s))));
    let rows = [
        ("Until every host held the shared files", duration(totals.shared_load_seconds)),
        ("Cutting key ranges", duration(totals.plan_seconds)),
        ("Shuffling, while the map went on", duration(totals.shuffle_seconds)),
        ("Shuffled", format_size(totals.shuffled_bytes)),
        ("The most peers that a node sent to", count(totals.max_peers.into())),
        ("Tasks run more than once", count(totals.tasks_run.saturating_sub(report.total_tasks))),
    ];
    format!(
        "{}{}<div class=pair>{}{}</div>",
        chart.finish("The running time of the average thread, by activity"),
        legend(names),
        facts(rows),
        verdict(report, work, floor)
    )
}

/// Compares the job's time with its floor. How fast storage could have been is unknown, so this
/// states the rate below which storage would set the floor.
fn verdict(report: &JobReport, work: &str, floor: f64) -> String {
    if floor < 1e-3 {
        return "<p>There was too little work to give a floor.</p>".into();
    }
    let least_bytes = report.input_bytes + report.output_bytes;
    format!(
        "<p>The job took <b>{} times its floor</b> of {}: the time to {} alone, with a core for \
         each of its {} threads. Storage that serves less than {}/s would set a higher floor.</p>",
        figure(report.all_launches.wall_seconds / floor),
        duration(floor),
        super::markup::escape(work),
        figure(mean_threads(report).round()),
        format_size((least_bytes as f64 / floor) as u64)
    )
}

/// Over the whole running time, taking every node to be like those of the last epoch.
fn mean_threads(report: &JobReport) -> f64 {
    let epochs = timeline::live_nodes(report);
    let ends = epochs.clone().skip(1).map(|(at, _)| at).chain([report.all_launches.wall_seconds]);
    let (mut node_seconds, mut seconds) = (0.0, 0.0);
    for ((start, nodes), end) in epochs.zip(ends) {
        node_seconds += (end - start) * nodes as f64;
        seconds += end - start;
    }
    // `max` also replaces the result of 0/0.
    (node_seconds / seconds * report.threads as f64 / report.nodes as f64).max(1.0)
}
