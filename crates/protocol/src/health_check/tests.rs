use super::{reading::*, *};

/// A host whose every check takes a tenth of a second.
#[derive(Default)]
struct Patient {
    check: HealthCheck,
    now: Duration,
    checks: u32,
}

impl Patient {
    /// Runs until there is a conclusion, but for so many seconds at most.
    fn run(&mut self, seconds: u64, finding: &Finding) -> Option<Conclusion> {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            let is_checking = self.check.poll_check(self.now).is_some();
            self.now += Duration::from_millis(100);
            if is_checking {
                self.checks += 1;
                self.check.handle_finding(finding.clone(), self.now);
            }
            if let Some(conclusion) = self.check.poll_conclusion() {
                return Some(conclusion);
            }
        }
        None
    }

    /// The seconds from an exclusion that no check explains to the return.
    fn seconds_out(&mut self) -> u64 {
        let excluded = self.now;
        self.check.handle_left_out(true, None, self.now);
        assert_eq!(self.run(100_000, &Finding::Sound), Some(Conclusion::Recovered));
        (self.now - excluded).as_secs()
    }
}

fn slow() -> Ailment {
    Ailment { reason: "slow".into(), is_slow: true }
}

fn megabytes_a_second(rate: u64) -> Reading {
    Reading::Moved { bytes: rate * 1_000_000, took: Duration::from_secs(1) }
}

#[test]
fn a_member_is_not_checked_without_a_reason_and_resigns_only_after_three_bad_checks() {
    let mut patient = Patient::default();
    assert_eq!((patient.run(60, &Finding::Ailing(slow())), patient.checks), (None, 0));
    patient.check.handle_delay(Scope::Link, patient.now);
    assert_eq!(patient.run(60, &Finding::Ailing(slow())), Some(Conclusion::Unfit(slow())));
    assert_eq!(patient.checks, 3);
}

#[test]
fn an_excluded_host_stays_out_while_it_ails_and_is_checked_ever_less_often() {
    let mut patient = Patient::default();
    patient.check.handle_left_out(true, None, patient.now);
    assert_eq!(patient.run(3600, &Finding::Ailing(slow())), None);
    assert!(patient.checks < 50, "{}", patient.checks);
    assert_eq!(patient.run(600, &Finding::Sound), Some(Conclusion::Recovered));
}

#[test]
fn each_relapse_keeps_it_out_four_times_as_long() {
    let mut patient = Patient::default();
    assert_eq!([(); 4].map(|()| patient.seconds_out()), [10, 40, 160, 640]);
}

#[test]
fn a_host_that_fell_silent_returns_at_once_unless_its_link_is_slow() {
    let mut patient = Patient::default();
    patient.check.handle_left_out(false, None, patient.now);
    assert_eq!((patient.run(1, &Finding::Sound), patient.checks), (Some(Conclusion::Recovered), 1));
    patient.check.handle_left_out(false, None, patient.now);
    assert_eq!(patient.run(1, &Finding::Ailing(slow())), Some(Conclusion::Unfit(slow())));
    assert!(patient.check.is_on_probation());
}

#[test]
fn a_reading_is_bad_only_beside_a_far_better_one() {
    let judge =
        |own, others: &[Reading]| Reading::compare(&own, others, Resource::Link, Scope::Link);
    let (failed, slow) = (|| Reading::Failed("no space".into()), || megabytes_a_second(1));
    assert!(matches!(judge(slow(), &[slow(), megabytes_a_second(100)]), Finding::Ailing(_)));
    assert!(matches!(judge(failed(), &[slow()]), Finding::Ailing(_)));
    assert_eq!(judge(slow(), &[megabytes_a_second(5)]), Finding::Sound);
    assert_eq!(judge(failed(), &[failed()]), Finding::Sound);
    assert_eq!(judge(slow(), &[]), Finding::Unknown);
}
