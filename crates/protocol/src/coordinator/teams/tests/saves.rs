//! Saves that meet a revision of the view.

use super::*;
use crate::{
    message::{answer::SaveAnswers, orders::WriteId},
    saved::ledger::fixtures,
};

/// All four tasks of the only group are held, one on each node, and a save of them has just been ordered. Its wave has
/// not begun, since a node is silent.
fn saving(memory: &mut Memory) -> (Cluster, WriteId) {
    let mut cluster = Cluster::new(&[4], memory);
    cluster.tick();
    let mut report = Report { silent: 3.into(), ..mem::take(&mut cluster.next) };
    report.claims.waited = Duration::from_secs(600);
    cluster.coordinator.handle_report(report, cluster.now);
    let commands = cluster.coordinator.poll_orders(cluster.now).commands;
    let id_of = |it: &Command| if let Command::Save(id, _) = it { Some(*id) } else { None };
    (cluster, commands.iter().find_map(id_of).expect("a save is due"))
}

/// The answers of so many `nodes`, which have written these `tasks`.
fn answers(id: WriteId, nodes: u32, tasks: std::ops::Range<u64>) -> Report {
    let saved = Ok((RangeSet::from(tasks.clone()).into(), fixtures::saved_runs("pack", tasks)));
    let save = Some(SaveAnswers { id, nodes, has_more: false, saved });
    Report { save, seen: u64::MAX, ..Report::default() }
}

/// The tasks that the next record saves after this `report`, and those that it leaves out.
fn saved_after(report: Report, cluster: &mut Cluster) -> Option<(RangeSet, RangeSet)> {
    cluster.coordinator.handle_report(report, cluster.now);
    match cluster.coordinator.poll_effect()? {
        Effect::Commit { mut changes, .. } => match changes.remove(0) {
            Change::Mapped { tasks, left_out, .. } => Some((tasks, left_out)),
            other => panic!("{other:?}"),
        },
        other => panic!("the save has ended in {other:?}"),
    }
}

#[test]
fn a_save_keeps_what_the_remaining_nodes_have_written_and_counts_each_once() {
    let memory = &mut Memory::default();
    let (mut cluster, id) = saving(memory);
    assert_eq!(saved_after(Report { saving: 2, ..answers(id, 2, 0..2) }, &mut cluster), None);
    cluster.revise([0, 1, 2, 4], memory);
    let commands = cluster.orders(RangeSet::default()).commands;
    assert!(commands.iter().any(|it| matches!(it, Command::ResumeSave(own) if *own == id)));
    let saved = saved_after(answers(id, 4, 0..3), &mut cluster);
    assert_eq!(saved, Some(((0..3).into(), 3.into())));
}

#[test]
fn it_waits_for_nodes_that_have_yet_to_report_but_only_in_one_view() {
    let memory = &mut Memory::default();
    let (mut cluster, id) = saving(memory);
    for (newcomer, expected) in [(4, None), (5, Some(((0..2).into(), (2..4).into())))] {
        cluster.revise([0, 1, 2, newcomer], memory);
        let report = Report { unheard: 2.into(), ..answers(id, 3, 0..2) };
        assert_eq!(saved_after(report, &mut cluster), expected);
    }
}

/// The wave might cut the group, and later waves would then read other attempts at its tasks.
#[test]
fn no_wave_of_all_starts_while_a_save_of_an_earlier_view_is_under_way() {
    let memory = &mut Memory::default();
    let (mut cluster, _) = saving(memory);
    cluster.revise([0, 1, 2, 4], memory);
    let mut report = Report { saving: 1, ..Report::default() };
    report.claims.finished = (0..4).into();
    cluster.coordinator.handle_report(report, cluster.now);
    let commands = cluster.coordinator.poll_orders(cluster.now).commands;
    let is_step = |it: &Command| matches!(it, Command::Teams(_));
    assert!(!commands.iter().any(is_step), "a wave may mix two attempts");
}
