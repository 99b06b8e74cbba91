use crate::{
    harness::{
        file_faults::{Calls, Fault},
        wait_until,
    },
    publishing::job,
};

#[test]
#[should_panic(expected = "the purge has failed the launch")]
fn a_launch_outlives_a_purge_that_takes_its_sentinel_before_any_host_has_seen_it() {
    let (job, elsewhere) = (job("old"), tempfile::tempdir_in("/dev/shm").unwrap());
    let options = format!("--threads 1 --state {}", elsewhere.path().display());
    job.write("hold", "");
    let host = job.start_faulty(Calls::first("linkat", "*/log/*"), Fault::Hold, &options);
    wait_until("it is about to open its epoch", || job.matching_calls() > 0);
    job.sh("rm -r .out.logstep-*/.logstep && rm hold");
    let exit = host.wait();
    job.finish([job.start(&options)]);
    assert!(exit.status.success(), "the purge has failed the launch");
}
