//! Faults of storage, or of one host, that should cost only time.

use crate::harness::{
    Job,
    file_faults::{Calls, Fault},
    wait_until,
};

#[test]
#[should_panic(expected = "a spoilt record has ended the job")]
fn a_record_that_its_writer_has_spoilt_is_not_added_to_the_log() {
    let job = Job::grouping(b"b\na\n");
    job.write("hold", "");
    let link = Calls::first("linkat", "*/log/0000000001");
    let host = job.start_faulty(link, Fault::Hold, "--threads 1");
    wait_until("the record is written", || job.matching_calls() > 0);
    job.sh("for draft in out.state/log/.??*; do printf spoilt | dd conv=notrunc bs=1 seek=40 of=$draft; done
            rm hold");
    assert!(host.wait().status.success(), "a spoilt record has ended the job");
}
