use logstep_api::{Setting, Table};

use super::page;
use crate::{Event, EventKind, JobReport};

/// Three days on 8,000 nodes: a wave for each patient, a save each minute, a failure each hour.
fn long_campaign() -> JobReport {
    const MINUTES: u64 = 3 * 24 * 60;
    let mut rng = fastrand::Rng::with_seed(1);
    let mut report = JobReport { total_tasks: 10_000_000, phases: MINUTES, ..JobReport::default() };
    (report.hosts, report.nodes, report.threads) = (1000, 8000, 8000);
    for minute in 0..=MINUTES {
        let epoch = (minute / 60 + 1) as u32;
        let kind = match minute {
            0 => EventKind::Launch,
            MINUTES => EventKind::Sealed,
            _ if minute % 60 == 1 => {
                let lost = if epoch == 1 { 0 } else { 8 };
                EventKind::Epoch { epoch, hosts: 1000, nodes: 8000, joined: 8, lost }
            }
            _ if minute % 4 == 0 => EventKind::Wave {
                stage: 1,
                groups: 1,
                bytes: 8000 * 125_000_000,
                nodes: 8000,
                teams: 0,
                plan_seconds: 0.5,
                shuffle_seconds: 6.0,
                reduce_seconds: 20.0,
                loads: (0..=100).map(|place| 100_000_000 + place * 500_000).collect(),
            },
            _ => EventKind::Save { tasks: 1, bytes: 1 },
        };
        let saved_tasks = report.total_tasks * minute / MINUTES;
        report.timeline.push(Event { unix_ms: minute * 60_000, saved_tasks, kind });
    }
    let totals = &mut report.all_launches;
    totals.wall_seconds = (MINUTES * 60) as f64;
    totals.map_thread_seconds = 0.9 * 8000.0 * totals.wall_seconds;
    totals.counters.insert("align_cpu_ns".into(), 8000 * MINUTES * 48_000_000_000);
    let patient = |number| (format!("P{number:04}"), vec![rng.f64() * 1e9, 25.0 + rng.f64() * 9.0]);
    let (rows, columns) = ((0..1000).map(patient).collect(), vec!["Reads".into(), "Depth".into()]);
    report.tables.push(Table {
        title: "Samples".into(),
        subject: "Sample".into(),
        columns,
        rows,
        ..Table::default()
    });
    report
}

#[test]
fn a_hundred_thousand_patients_give_a_small_page_with_those_that_stand_out() {
    let mut report = long_campaign();
    let table = &mut report.tables[0];
    table.rows = (0..100_000).map(|number| (format!("P{number}"), vec![1.0, 30.0])).collect();
    let mut warnings = vec![String::new(); 100_000];
    warnings[77_777] = "contamination".into();
    (table.outliers, table.remarks) = (vec![(99_999, 1)], vec![("Warnings".into(), warnings)]);
    report.warnings = (0..100_000).map(|number| format!("sample P{number} is odd")).collect();
    let page = page(&report);
    assert!(page.len() < 500_000, "{} bytes", page.len());
    assert!(["<td>P0<", "<td>P77777<", "<td>P99999<"].iter().all(|row| page.contains(row)));
}

#[test]
fn a_long_campaign_gives_a_small_page_with_every_patient() {
    let page = page(&long_campaign());
    assert!(page.len() < 200_000, "{} bytes", page.len());
    assert!((0..1000).all(|number| page.contains(&format!("<td>P{number:04}<"))));
    for figure in ["<b>568</b>nodes lost", "1.25 times its floor", "1.20 times the mean"] {
        assert!(page.contains(figure), "{figure}");
    }
}

#[test]
fn only_the_jobs_first_table_comes_before_the_timeline() {
    let mut report = long_campaign();
    report.tables.push(Table { title: "Hot spots".into(), ..Table::default() });
    let page = page(&report);
    let place = |title| page.find(&format!("<h2>{title}</h2>")).unwrap();
    assert!(["Samples", "Timeline", "Hot spots"].map(place).is_sorted());
}

#[test]
fn a_bar_of_the_histogram_is_as_long_as_its_tasks_are_many() {
    let mut report = JobReport::default();
    report.all_launches.tasks_by_doubling_ms = vec![0, 2000, 0, 500, 1];
    let page = page(&report);
    for (tasks, percent) in [("2,000", 100), ("0", 0), ("500", 25), ("1", 1)] {
        assert!(page.contains(&format!("<td>{tasks}<td><i style=width:{percent}%>")), "{tasks}");
    }
}

#[test]
fn text_from_users_and_jobs_cannot_become_markup() {
    let attack = || "<img src=x>".to_owned();
    let mut report = long_campaign();
    report.settings.push(Setting::new(&attack(), attack()));
    report.all_launches.counters.insert(attack() + "_cpu_ns", 1 << 60);
    let (columns, rows) = (vec![attack()], vec![(attack(), vec![1.0])]);
    report.tables.push(Table {
        title: attack(),
        subject: attack(),
        columns,
        rows,
        ..Table::default()
    });
    let failure = EventKind::Halt { failure: Some(attack()) };
    for kind in [failure, EventKind::Repair { files: vec![attack()] }] {
        report.timeline.push(Event { unix_ms: u64::MAX, saved_tasks: 0, kind });
    }
    let page = page(&report);
    assert!(!page.contains("<img"));
    assert_eq!(page.matches("&lt;img src=x&gt;").count(), 11);
}

#[test]
fn a_job_that_did_nothing_shows_no_nonsense() {
    let page = page(&JobReport::default());
    assert!(!page.contains("NaN") && !page.contains("inf "), "{page}");
}
