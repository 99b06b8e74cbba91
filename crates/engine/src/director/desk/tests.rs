use std::ops::Range;

use super::*;

const NOW: Duration = Duration::ZERO;

fn tick(desk: &mut Desk, deal: Deal) -> (Claims, RangeSet) {
    (desk.poll_claims(Rank(0), true, NOW), desk.handle_deal(&deal, NOW))
}

fn dealing(tasks: Range<u64>) -> Deal {
    Deal { now: tasks.into(), ..Deal::default() }
}

fn run_one(desk: &mut Desk) -> RangeSet {
    let batch = desk.poll_batch(NOW).unwrap();
    desk.handle_batch_end(batch.id, &batch.tasks, NOW + Duration::from_secs(1))
}

#[test]
fn only_accepted_tasks_are_held() {
    let mut desk = Desk::new(1);
    tick(&mut desk, dealing(0..2));
    assert_eq!(run_one(&mut desk).plus(&run_one(&mut desk)), (0..2).into());
    let (claims, dropped) = tick(&mut desk, Deal { accepted: 1.into(), ..Deal::default() });
    assert_eq!((claims.finished, dropped, desk.held()), ((0..2).into(), 0.into(), &1.into()));
}

#[test]
fn a_new_epoch_hears_of_all_that_is_finished_or_running_and_gets_the_queue_back() {
    let mut desk = Desk::new(1);
    tick(&mut desk, dealing(0..4));
    run_one(&mut desk);
    tick(&mut desk, Deal { accepted: 0.into(), ..Deal::default() });
    run_one(&mut desk);
    desk.poll_claims(Rank(0), true, NOW);
    desk.poll_batch(NOW);
    desk.handle_epoch();
    let claims = desk.poll_claims(Rank(0), true, NOW);
    assert_eq!((claims.finished, claims.inherited), ((0..2).into(), 2.into()));
    assert!(desk.held().is_empty() && !desk.has_queue());
}

#[test]
fn a_new_epoch_hears_how_long_the_oldest_unsaved_task_has_waited() {
    let (mut desk, seconds) = (Desk::new(1), Duration::from_secs);
    tick(&mut desk, dealing(0..2));
    for finished in [seconds(1), seconds(5)] {
        let batch = desk.poll_batch(NOW).unwrap();
        desk.handle_batch_end(batch.id, &batch.tasks, finished);
    }
    tick(&mut desk, Deal { accepted: (0..2).into(), ..Deal::default() });
    desk.handle_saved(&0.into());
    for now in [20, 40] {
        desk.handle_epoch();
        assert_eq!(desk.poll_claims(Rank(0), true, seconds(now)).waited, seconds(now - 5));
    }
}

#[test]
fn of_two_attempts_on_one_node_only_the_first_is_kept() {
    let mut desk = Desk::new(2);
    tick(&mut desk, dealing(7..8));
    let slow = desk.poll_batch(NOW).unwrap();
    tick(&mut desk, dealing(7..8));
    assert_eq!(run_one(&mut desk), 7.into());
    assert!(desk.handle_batch_end(slow.id, &slow.tasks, NOW).is_empty());
}

#[test]
fn a_task_decided_elsewhere_is_cancelled_whether_running_or_queued() {
    let mut desk = Desk::new(1);
    tick(&mut desk, dealing(0..2));
    let batch = desk.poll_batch(NOW).unwrap();
    tick(&mut desk, Deal { decided: (0..2).into(), ..Deal::default() });
    assert!(desk.is_revoked(batch.id));
    assert!(desk.handle_batch_end(batch.id, &batch.tasks, NOW).is_empty() && desk.is_idle());
}
