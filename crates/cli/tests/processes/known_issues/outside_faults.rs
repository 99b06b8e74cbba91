//! Faults of storage, or of one host, that should cost only time.

use rustix::io::Errno;

use crate::{
    delivery,
    harness::{
        Job,
        file_faults::{Calls, Fault},
        wait_until,
    },
};

#[test]
#[should_panic(expected = "a full disk has ended the listing")]
fn a_listing_outlasts_a_full_disk() {
    let job = delivery::campaign_of("--patients 1 --genome-size 10k --depth 5");
    // Three attempts a second make this about 20 s.
    let writes = Calls { name: "pwrite64", path: "*.listing", numbers: 1..=60 };
    let exit = job.start_faulty(writes, Fault::Error(Errno::NOSPC), "--threads 1").wait();
    assert!(exit.status.success(), "a full disk has ended the listing");
}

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
