use std::ops::Range;

use super::*;

const SUSPECT_AFTER: Duration = Duration::from_secs(10);
const NOW: Duration = Duration::ZERO;

fn tick(task_queue: &mut TaskQueue, assignment: Assignment) -> (Claims, RangeSet) {
    (task_queue.poll_claims(true, NOW), task_queue.handle_assignment(&assignment, NOW))
}

fn dealing(tasks: Range<u64>) -> Assignment {
    Assignment { now: tasks.into(), ..Assignment::default() }
}

fn run_one(task_queue: &mut TaskQueue) -> RangeSet {
    let batch = task_queue.poll_batch(NOW).unwrap();
    task_queue.handle_batch_end(batch.id, &batch.tasks, NOW + Duration::from_secs(1))
}

#[test]
fn only_accepted_tasks_are_held() {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER);
    tick(&mut task_queue, dealing(0..2));
    assert_eq!(run_one(&mut task_queue).plus(&run_one(&mut task_queue)), (0..2).into());
    let (claims, dropped) =
        tick(&mut task_queue, Assignment { accepted: 1.into(), ..Assignment::default() });
    assert_eq!((claims.finished, dropped, task_queue.held()), ((0..2).into(), 0.into(), &1.into()));
}

#[test]
fn a_new_epoch_hears_of_all_that_is_finished_running_or_queued() {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER);
    tick(&mut task_queue, dealing(0..4));
    run_one(&mut task_queue);
    tick(&mut task_queue, Assignment { accepted: 0.into(), ..Assignment::default() });
    run_one(&mut task_queue);
    task_queue.poll_claims(true, NOW);
    task_queue.poll_batch(NOW);
    task_queue.handle_view();
    let claims = task_queue.poll_claims(true, NOW);
    assert_eq!((claims.finished, claims.inherited), ((0..2).into(), (2..4).into()));
    assert!(task_queue.held().is_empty() && task_queue.has_queue());
}

#[test]
fn a_new_epoch_hears_how_long_the_oldest_unsaved_task_has_waited() {
    let (mut task_queue, seconds) = (TaskQueue::new(1, SUSPECT_AFTER), Duration::from_secs);
    tick(&mut task_queue, dealing(0..2));
    for finished in [seconds(1), seconds(5)] {
        let batch = task_queue.poll_batch(NOW).unwrap();
        task_queue.handle_batch_end(batch.id, &batch.tasks, finished);
    }
    tick(&mut task_queue, Assignment { accepted: (0..2).into(), ..Assignment::default() });
    task_queue.handle_saved(&0.into());
    for now in [20, 40] {
        task_queue.handle_view();
        assert_eq!(task_queue.poll_claims(true, seconds(now)).waited, seconds(now - 5));
    }
}

#[test]
fn of_two_attempts_on_one_node_only_the_first_is_kept() {
    let mut task_queue = TaskQueue::new(2, SUSPECT_AFTER);
    tick(&mut task_queue, dealing(7..8));
    let slow = task_queue.poll_batch(NOW).unwrap();
    tick(&mut task_queue, dealing(7..8));
    assert_eq!(run_one(&mut task_queue), 7.into());
    assert!(task_queue.handle_batch_end(slow.id, &slow.tasks, NOW).is_empty());
}

#[test]
fn a_task_decided_elsewhere_is_cancelled_whether_running_or_queued() {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER);
    tick(&mut task_queue, dealing(0..2));
    let batch = task_queue.poll_batch(NOW).unwrap();
    tick(&mut task_queue, Assignment { decided: (0..2).into(), ..Assignment::default() });
    assert!(task_queue.is_revoked(batch.id));
    assert!(
        task_queue.handle_batch_end(batch.id, &batch.tasks, NOW).is_empty() && task_queue.is_idle()
    );
}

#[test]
fn the_reserve_is_used_only_out_of_touch_and_the_leader_hears_of_it() {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER);
    let assignment = |now| Assignment { reserve: (90..100).into(), ..dealing(now) };
    tick(&mut task_queue, assignment(0..1));
    run_one(&mut task_queue);
    task_queue.poll_claims(true, NOW);
    assert!(task_queue.poll_batch(NOW).is_none());
    task_queue.handle_silence();
    assert_eq!(task_queue.poll_batch(NOW).unwrap().tasks, 90.into());
    task_queue.handle_assignment(&assignment(90..91), NOW);
    assert!(!task_queue.has_queue());
    assert_eq!(task_queue.poll_claims(true, NOW).inherited, 90.into());
}

#[test]
fn out_of_touch_a_throttled_node_runs_no_more_tasks_at_once_than_it_was_allowed() {
    let mut task_queue = TaskQueue::new(8, SUSPECT_AFTER);
    let pace = Pace { throttled: true, ..Pace::default() };
    tick(&mut task_queue, Assignment { reserve: (90..100).into(), pace, ..dealing(0..2) });
    task_queue.handle_silence();
    assert_eq!(std::iter::from_fn(|| task_queue.poll_batch(NOW)).count(), 2);
}

#[test]
fn a_throttled_node_asks_for_a_reserve_only_if_it_was_allowed_a_task() {
    let pace = Pace { throttled: true, ..Pace::default() };
    let wanted = |dealt| {
        let mut task_queue = TaskQueue::new(8, SUSPECT_AFTER);
        tick(&mut task_queue, Assignment { pace, ..dealing(0..dealt) });
        task_queue.poll_claims(true, NOW).reserve
    };
    assert!(wanted(0) == 0 && wanted(1) > 0 && wanted(2) == 2 * wanted(1));
}

#[test]
fn a_task_whose_pairs_are_lost_while_it_is_being_accepted_is_reported_as_lost() {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER);
    tick(&mut task_queue, dealing(0..1));
    run_one(&mut task_queue);
    task_queue.poll_claims(true, NOW);
    task_queue.handle_lost(&0.into());
    task_queue.handle_assignment(&Assignment { accepted: 0.into(), ..Assignment::default() }, NOW);
    assert!(task_queue.held().is_empty());
    assert_eq!(task_queue.poll_claims(true, NOW).lost, 0.into());
}

#[test]
fn a_slow_node_takes_the_last_tasks_if_faster_nodes_do_not() {
    let (mut task_queue, seconds) = (TaskQueue::new(1, SUSPECT_AFTER), Duration::from_secs);
    let task_time = Some(Duration::from_millis(10));
    let pace = Pace { task_time, supply: Supply::Short, ..Pace::default() };
    task_queue.handle_health(0, [], &StandingOrders { slow: 0.into(), ..Default::default() });
    tick(&mut task_queue, Assignment { pace, ..dealing(0..1) });
    run_one(&mut task_queue);
    assert_eq!(task_queue.poll_claims(true, seconds(5)).demand.now, 0);
    assert_eq!(task_queue.poll_claims(true, seconds(11)).demand.now, 1);

    // It does not wait again before each of the remaining tasks.
    task_queue.handle_assignment(&Assignment { pace, ..dealing(1..2) }, seconds(11));
    let batch = task_queue.poll_batch(seconds(11)).unwrap();
    task_queue.handle_batch_end(batch.id, &batch.tasks, seconds(12));
    assert_eq!(task_queue.poll_claims(true, seconds(12)).demand.now, 1);
}

#[test]
fn tasks_that_were_dealt_together_make_one_sample() {
    let (mut task_queue, seconds) = (TaskQueue::new(1, SUSPECT_AFTER), Duration::from_secs);
    let mut samples = Vec::new();
    for second in 0..6 {
        if second % 3 == 0 {
            task_queue.handle_assignment(&dealing(second..second + 3), seconds(second));
        }
        let batch = task_queue.poll_batch(seconds(second)).unwrap();
        task_queue.handle_batch_end(batch.id, &batch.tasks, seconds(second + 1));
        samples.extend(task_queue.poll_sample(seconds(second + 1)).map(|_| second));
    }
    assert_eq!(samples, [0, 3]);
}

#[test]
fn claims_that_the_leader_was_not_ready_for_are_made_again() {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER);
    tick(&mut task_queue, dealing(0..2));
    run_one(&mut task_queue);
    let pace = Pace { supply: Supply::Unknown, ..Pace::default() };
    task_queue.poll_claims(true, NOW);
    assert!(
        task_queue.handle_assignment(&Assignment { pace, ..Assignment::default() }, NOW).is_empty()
    );
    let claims = task_queue.poll_claims(true, NOW);
    assert_eq!((claims.finished, claims.inherited), (0.into(), 1.into()));
}

#[test]
fn a_task_that_must_run_alone_does_not_keep_threads_idle_beside_one_that_hangs() {
    let mut task_queue = TaskQueue::new(2, SUSPECT_AFTER);
    tick(&mut task_queue, dealing(0..2));
    task_queue.poll_batch(NOW).unwrap();
    task_queue.handle_health(
        0,
        [Retry { task: 9, mode: Mode::Alone, hangs: 0 }],
        &Default::default(),
    );
    assert!(task_queue.poll_batch(NOW).is_none());
    assert_eq!(task_queue.poll_batch(NOW + 2 * HANGING).unwrap().tasks, 1.into());
}

#[test]
fn a_retry_is_given_back_if_it_waits_behind_a_trial_that_hangs() {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER);
    let retries = [
        Retry { task: 0, mode: Mode::Trial, hangs: 0 },
        Retry { task: 1, mode: Mode::Shared, hangs: 0 },
    ];
    task_queue.handle_health(0, retries, &Default::default());
    task_queue.poll_batch(NOW).unwrap();
    let claims = task_queue.poll_claims(true, NOW + 2 * HANGING);
    assert_eq!((claims.returned, claims.overdue), (1.into(), RangeSet::default()));
}

/// A queue that allows one attempt, and runs a batch `since` then, which is a retry after so many
/// `hangs`, if any are given. Tasks usually take a second.
fn running_alone(hangs: Option<u8>, since: Duration) -> (TaskQueue, u64) {
    let mut task_queue = TaskQueue::new(1, SUSPECT_AFTER).with(Attempts::One);
    let pace = Pace { task_time: Some(Duration::from_secs(1)), ..Pace::default() };
    tick(&mut task_queue, Assignment { pace, ..dealing(0..1) });
    let retry = hangs.map(|hangs| Retry { hangs, task: 1, mode: Mode::Shared });
    task_queue.handle_health(0, retry, &Default::default());
    let batch = task_queue.poll_batch(since).unwrap().id;
    (task_queue, batch)
}

#[test]
fn a_task_with_side_effects_is_never_seconded_but_is_ended_if_it_hangs() {
    let minutes_until_hung = |is_retry, computes| {
        let (mut task_queue, batch) = running_alone(Some(1).filter(|_| is_retry), NOW);
        (1..1000).find(|&minutes| {
            let now = Duration::from_secs(60 * minutes + 1);
            assert!(task_queue.poll_claims(true, now).overdue.is_empty());
            task_queue.handle_idleness(batch, if computes { NOW } else { now }, now);
            task_queue.is_hung(batch)
        })
    };
    assert_eq!(minutes_until_hung(false, false), Some(1));
    assert_eq!(minutes_until_hung(false, true), Some(10));
    assert_eq!(minutes_until_hung(true, false), Some(4));
    assert_eq!(minutes_until_hung(true, true), Some(40));
}

#[test]
fn how_long_a_retry_may_hang_depends_on_its_hangs_and_not_on_the_age_of_the_job() {
    let since = Duration::from_secs(10 * 3600);
    let minutes_until_hung = |hangs| {
        let (mut task_queue, batch) = running_alone(Some(hangs), since);
        (1..1000).find(|&minutes| {
            let idle = Duration::from_secs(60 * minutes + 1);
            task_queue.handle_idleness(batch, idle, since + idle);
            task_queue.is_hung(batch)
        })
    };
    assert_eq!([0, 1, 2, u8::MAX].map(minutes_until_hung), [Some(1), Some(4), Some(16), None]);
}

#[test]
fn a_hung_task_that_cannot_be_ended_is_started_elsewhere() {
    let (mut task_queue, batch) = running_alone(None, NOW);
    let mut returned_after = |seconds| {
        let idle = Duration::from_secs(seconds);
        task_queue.handle_idleness(batch, idle, NOW + idle);
        let (stuck, _) = task_queue.poll_stuck(NOW + idle).unwrap_or_default();
        assert_eq!(task_queue.poll_claims(true, NOW + idle).returned, stuck);
        stuck
    };
    assert!(returned_after(61).is_empty() && returned_after(62).is_empty());
    assert_eq!([70, 80].map(returned_after), [0.into(), RangeSet::default()]);
}

#[test]
fn a_task_that_computes_nothing_gives_up_its_thread_to_a_retry() {
    let is_replaced = |seconds, is_computing: bool, has_unsaved: bool, (threads, mode)| {
        let mut task_queue = TaskQueue::new(threads, SUSPECT_AFTER);
        tick(&mut task_queue, dealing(0..2));
        has_unsaved.then(|| run_one(&mut task_queue));
        task_queue.poll_batch(NOW);
        let now = Duration::from_secs(seconds);
        task_queue.handle_idle_node(if is_computing { Duration::ZERO } else { now }, now);
        task_queue.poll_stuck(now + 2 * CANCELLATION);
        task_queue.handle_health(0, [Retry { task: 9, mode, hangs: 0 }], &Default::default());
        task_queue.is_wedged(now + 2 * CANCELLATION)
    };
    for blocked in [(1, Mode::Shared), (2, Mode::Alone)] {
        assert!(is_replaced(61, false, false, blocked) && !is_replaced(59, false, false, blocked));
        assert!(!is_replaced(10_000, true, false, blocked), "it computes");
        assert!(!is_replaced(10_000, false, true, blocked), "finished tasks would be lost");
    }
    assert!(!is_replaced(10_000, false, false, (2, Mode::Shared)), "another thread can run it");
}

#[test]
#[should_panic(expected = "a task that only waits is started over")]
fn a_task_with_side_effects_runs_once_however_long_it_waits() {
    let (mut task_queue, batch) = running_alone(None, NOW);
    let two_minutes = Duration::from_secs(120);
    task_queue.handle_idleness(batch, two_minutes, NOW + two_minutes);
    assert!(!task_queue.is_hung(batch), "a task that only waits is started over");
}

#[test]
fn a_slow_node_gives_up_its_last_task_with_side_effects_if_others_are_idle() {
    let (mut task_queue, batch) = running_alone(None, NOW);
    let pace = Pace { supply: Supply::Recall, ..task_queue.pace() };
    tick(&mut task_queue, Assignment { pace, ..Assignment::default() });
    task_queue.handle_health(0, None, &StandingOrders { slow: 0.into(), ..Default::default() });
    let is_given_up = |seconds| {
        task_queue.handle_idleness(batch, Duration::ZERO, NOW + Duration::from_secs(seconds));
        task_queue.is_hung(batch)
    };
    assert!((1..300).any(is_given_up));
}
