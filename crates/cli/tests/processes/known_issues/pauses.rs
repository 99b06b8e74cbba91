//! What a job cannot tell of a node that stops.

use crate::bad_tasks::survives_pauses;

#[test]
#[should_panic(expected = "the sound task was blamed")]
fn any_number_of_pauses_counts_against_no_task() {
    assert!(survives_pauses(20), "the sound task was blamed");
}
