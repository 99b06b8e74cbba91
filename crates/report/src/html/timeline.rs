//! Saved work, live nodes, waves and failures, against running time.

use std::time::{Duration, UNIX_EPOCH};

use super::{
    chart::{Band, Chart},
    markup::{count, duration, escape, figure, time_unit},
    plural,
};
use crate::{Event, EventKind, JobReport};

/// The chart, and under it the list of whatever was not routine.
pub fn draw(report: &JobReport) -> String {
    chart(report) + &incidents(report)
}

/// Each event with the running time before it. Time between launches is left out: it can be days.
pub fn moments(report: &JobReport) -> impl Iterator<Item = (f64, &Event)> + Clone {
    report.timeline.iter().scan((0, 0), |(running_ms, last_ms), event| {
        if !matches!(event.kind, EventKind::Launch) {
            *running_ms += event.unix_ms.saturating_sub(*last_ms);
        }
        *last_ms = event.unix_ms;
        Some((*running_ms as f64 / 1e3, event))
    })
}

/// The number of nodes from each epoch's opening on.
pub fn live_nodes(report: &JobReport) -> impl Iterator<Item = (f64, usize)> + Clone {
    moments(report).filter_map(|(at, event)| match event.kind {
        EventKind::Epoch { nodes, .. } => Some((at, nodes)),
        _ => None,
    })
}

pub fn nodes_lost(report: &JobReport) -> u64 {
    let lost = |event: &Event| match event.kind {
        EventKind::Epoch { lost, .. } => lost as u64,
        _ => 0,
    };
    report.timeline.iter().map(lost).sum()
}

const TASKS: Band = 4..84;
const NODES: Band = 90..126;
const FAULTS: Band = 132..146;
/// The parts of a wave, last first, each with its name and its class.
const WAVES: [(Band, &str, &str); 3] = [
    (186..200, "reducing", "reduce"),
    (168..182, "shuffling", "shuffle"),
    (150..164, "cutting ranges", "plan"),
];
const PHASES: Band = 204..218;
const MOST_INCIDENTS: usize = 200;

fn chart(report: &JobReport) -> String {
    let total = moments(report).last().map_or(0.0, |(at, _)| at).max(1e-3);
    let places = || moments(report).map(|(at, event)| (at / total, event));
    let instants = |wanted: fn(&EventKind) -> bool| {
        places().filter(move |(_, event)| wanted(&event.kind)).map(|(at, _)| at..at)
    };
    let mut chart = Chart::new(240);

    chart.band(&TASKS, "tasks saved");
    let share = |event: &Event| event.saved_tasks as f64 / report.total_tasks.max(1) as f64;
    chart.steps(&TASKS, "area", places().map(|(at, event)| (at, share(event))));
    chart.caption(&TASKS, &count(report.total_tasks));

    chart.band(&NODES, "nodes");
    let most = live_nodes(report).map(|(_, nodes)| nodes).max().unwrap_or(1);
    let live = live_nodes(report).map(|(at, nodes)| (at / total, nodes as f64 / most as f64));
    chart.steps(&NODES, "area", live);
    chart.caption(&NODES, &count(most as u64));

    chart.band(&FAULTS, "faults and stops");
    chart.spans(&FAULTS, "fault", instants(is_fault));

    // A wave's record is written at its end, so its parts are laid out backwards from there.
    for (part, (band, name, class)) in WAVES.iter().enumerate() {
        let spans = places().filter_map(|(at, event)| {
            let EventKind::Wave { plan_seconds, shuffle_seconds, reduce_seconds, .. } = event.kind
            else {
                return None;
            };
            let lengths = [reduce_seconds, shuffle_seconds, plan_seconds].map(|s| s / total);
            let end = at - lengths[..part].iter().sum::<f64>();
            Some(end - lengths[part]..end)
        });
        chart.band(band, name);
        chart.occupancy(band, class, spans);
    }

    chart.band(&PHASES, "phases saved");
    let saves = instants(|kind| matches!(kind, EventKind::Save { .. } | EventKind::Wave { .. }));
    chart.spans(&PHASES, "save", saves);
    add_axis(&mut chart, total);
    chart.finish("Saved tasks, live nodes, waves and failures over the running time")
}

fn is_fault(kind: &EventKind) -> bool {
    use EventKind::{Epoch, Halt, Repair};
    matches!(kind, Epoch { lost: 1.., .. } | Repair { .. } | Halt { .. })
}

/// Up to ten labels, a round number apart.
fn add_axis(chart: &mut Chart, total_seconds: f64) {
    let (unit_seconds, unit) = time_unit(total_seconds);
    let total = total_seconds / unit_seconds;
    let power = 10f64.powf((total / 10.0).log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|digit| digit * power);
    let step = steps.into_iter().find(|step| total / step <= 10.0).unwrap_or(10.0 * power);
    for value in (0..=(total / step) as u32).map(|number| f64::from(number) * step) {
        chart.tick(value / total, &format!("{} {unit}", figure(value)));
    }
}

fn incidents(report: &JobReport) -> String {
    let described = moments(report).filter_map(|(at, event)| Some((at, event, describe(event)?)));
    let described: Vec<_> = described.collect();
    let skipped = described.len().saturating_sub(MOST_INCIDENTS);
    let rows = described[skipped..].iter().map(|(at, event, text)| {
        let time = UNIX_EPOCH + Duration::from_millis(event.unix_ms.min(YEAR_9999_MS));
        let class = if is_fault(&event.kind) { " class=bad" } else { "" };
        let (time, at) = (humantime::format_rfc3339_seconds(time), duration(*at));
        format!("<tr{class}><td>{time}<td>{at}<td>{}\n", escape(text))
    });
    let note = match skipped {
        0 => String::new(),
        _ => format!("<p>The {} earlier events are in report.json.</p>", count(skipped as u64)),
    };
    let rows: String = rows.collect();
    format!("<div class=\"scroll short\"><table class=events>{rows}</table></div>{note}")
}

/// No later time can be written down.
const YEAR_9999_MS: u64 = 253_370_764_800_000;

fn describe(event: &Event) -> Option<String> {
    Some(match &event.kind {
        EventKind::Save { .. } | EventKind::Wave { .. } => return None,
        EventKind::Launch if event.saved_tasks == 0 => "Started".into(),
        EventKind::Launch => format!("Resumed with {} saved", plural(event.saved_tasks, "task")),
        &EventKind::Epoch { epoch, hosts, nodes, joined, lost } => {
            let [hosts, nodes, joined, lost] = [hosts, nodes, joined, lost].map(|n| n as u64);
            let (nodes, hosts) = (plural(nodes, "node"), plural(hosts, "host"));
            format!(
                "Epoch {epoch}: {nodes} on {hosts}; {} joined, {} lost",
                count(joined),
                count(lost)
            )
        }
        EventKind::Repair { files } => format!("Gave up damaged files: {}", files.join(", ")),
        EventKind::Halt { failure: Some(failure) } => format!("Failed: {failure}"),
        EventKind::Halt { failure: None } => "Stopped on request".into(),
        EventKind::Sealed => "Output committed".into(),
    })
}
