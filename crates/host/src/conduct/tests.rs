use std::{io, iter, net::SocketAddr};

use logstep_collective::{
    membership::{Roster, Seat},
    view::{HostId, Node, View},
};
use logstep_timing::{PROBATION, ROUND};

use super::*;

fn host(seat: u16) -> Host {
    Host {
        id: HostId(seat.into()),
        address: SocketAddr::from(([10, 0, 0, 1], 7000 + seat)),
        build: Default::default(),
        mounts: Default::default(),
        umask: Default::default(),
        threads: 1,
        memory_bytes: 0,
        nodes: vec![Node { serial: 0, port: 0 }],
    }
}

fn log_of(view: Option<View>) -> LogStatus<LoggedEpoch, Ending> {
    let opening = view.map(|view| {
        let (launch, missing, excluded, unix_ms, losses) = Default::default();
        let opening = Arc::new(EpochRecord { view, launch, missing, excluded, unix_ms, losses });
        LoggedEpoch { opening, position: 0 }
    });
    LogStatus { opening, ending: None, heartbeat: 0 }
}

/// The first of so many `hosts`, as it starts.
fn outsider(hosts: u16, view: Option<View>) -> Conduct {
    let config = Config {
        roster: Arc::new(Roster::new((0..hosts).map(|seat| host(seat).address).collect(), 0)),
        job: 0,
        seat: Seat(0),
        host: host(0),
        suspect_after: 5 * ROUND,
        start_wait: None,
        absent: [].into(),
    };
    Conduct::new(config, log_of(view), false)
}

fn member(hosts: u16) -> Conduct {
    let mut conduct = outsider(hosts, None);
    let log = log_of(Some(View::new(Epoch(1), (0..hosts).map(host).collect())));
    conduct.handle_reply(Reply::Looked(Some(log.clone())));
    conduct.handle_entry(log.opening.unwrap(), false);
    assert!(conduct.membership.is_member());
    conduct
}

/// What it has decided for itself since the last call.
fn decisions(conduct: &mut Conduct) -> Vec<&'static str> {
    let name = |command| match command {
        Command::Act(_) | Command::Say(_) | Command::Warn(_) => None,
        Command::TellNodes(_) => Some("tell the nodes"),
        Command::CheckMount { .. } => Some("check"),
        Command::FailIfLatest(..) | Command::Exit(Err(_)) => Some("fail"),
        Command::Exit(Ok(_)) => Some("exit"),
    };
    iter::from_fn(|| conduct.poll_command()).filter_map(name).collect()
}

#[test]
fn errors_of_the_log_are_waited_out_for_a_quarter_of_an_hour() {
    let mut conduct = member(1);
    let fails = |&seconds: &u64| {
        conduct.advance(Duration::from_secs(seconds));
        conduct.handle_trouble(Trouble::LogOutage { error: anyhow!("EIO"), is_proposal: true });
        decisions(&mut conduct) == ["fail"]
    };
    assert_eq!((0..800).chain(1000..9000).step_by(10).find(fails), Some(1910));
}

#[test]
fn one_check_of_the_mount_serves_all_trouble_that_comes_meanwhile() {
    let mut conduct = member(3);
    conduct.handle_trouble(Trouble::Work);
    conduct.handle_trouble(Trouble::Committing { cause: "no room".into(), may_pass: false });
    assert_eq!(decisions(&mut conduct), ["check"]);
    conduct.handle_diagnosis(Diagnosis::Own("its disk is full".into()));
    conduct.handle_trouble(Trouble::Work);
    assert!(decisions(&mut conduct).is_empty());
}

#[test]
fn a_shared_file_that_is_missed_during_another_check_does_not_end_the_launch() {
    let mut conduct = member(3);
    conduct.handle_trouble(Trouble::Work);
    let missing = io::Error::from(io::ErrorKind::NotFound).into();
    conduct.handle_trouble(Trouble::Loading(missing, "n0".into()));
    conduct.handle_diagnosis(Diagnosis::Unclear);
    let mut commands = iter::from_fn(|| conduct.poll_command());
    assert!(!commands.any(|it| matches!(it, Command::Act(Action::End(_)))));
}

#[test]
fn a_node_that_cannot_start_ends_only_a_lone_host() {
    for (hosts, expected) in [(1, &["fail"][..]), (2, &[])] {
        let mut conduct = member(hosts);
        conduct.handle_trouble(Trouble::Starting("no plan".into()));
        assert_eq!(decisions(&mut conduct), expected);
    }
}

#[test]
fn an_outsider_waits_out_an_outage_of_the_log_unless_it_is_alone() {
    for (hosts, expected) in [(1, &["fail"][..]), (2, &[])] {
        let mut conduct = outsider(hosts, None);
        conduct.advance(OUTAGE / 2);
        let error = io::Error::from(io::ErrorKind::TimedOut).into();
        conduct.handle_trouble(Trouble::Log { error, is_proposal: false });
        assert_eq!(decisions(&mut conduct), expected);
    }
}

#[test]
fn a_member_that_cannot_read_the_log_gives_the_others_an_outage_to_link_again() {
    for (hosts, waits) in [(1, Duration::ZERO), (3, OUTAGE)] {
        let (mut conduct, start) = (member(hosts), 10 * OUTAGE);
        let fails = |&waited: &Duration| {
            conduct.advance(start + waited);
            let error = io::Error::from(io::ErrorKind::PermissionDenied).into();
            conduct.handle_trouble(Trouble::Log { error, is_proposal: false });
            decisions(&mut conduct) == ["fail"]
        };
        assert_eq!((0..100).map(|rounds| rounds * ROUND).find(fails), Some(waits));
    }
}

#[test]
fn an_excluded_host_returns_once_it_has_served_its_time_and_passes_its_trials() {
    let mut view = View::new(Epoch(2), vec![host(1)]);
    view.excluded.push(Exclusion::for_setup(&host(0), "a wrong mount".into()));
    let mut conduct = outsider(2, Some(view));
    conduct.handle_being_outside();
    for second in 0..100 {
        assert!(conduct.is_on_probation());
        conduct.advance(second * ROUND);
        if let Some((id, _)) = conduct.poll_trial()
            && conduct.handle_trial(id, Some(Duration::ZERO))
        {
            return assert!(second * ROUND >= PROBATION.first && !conduct.is_on_probation());
        }
    }
    panic!("it never returned");
}

#[test]
fn a_member_saves_at_the_first_ctrl_c_and_quits_at_the_second() {
    let mut conduct = member(2);
    for expected in ["tell the nodes", "exit"] {
        conduct.handle_signal(Stop::CtrlC);
        assert_eq!(decisions(&mut conduct), [expected]);
    }
}
