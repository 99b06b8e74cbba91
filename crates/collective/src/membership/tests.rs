//! One host, fed by hand. `logstep-membership-sim` tests many hosts together.

use std::{
    collections::BTreeSet, iter::from_fn, mem::take, net::SocketAddr, ops::Range, sync::Arc,
    time::Duration,
};

use super::{
    Action, Config, Ending, LinkEvent, Local, LogStatus, Membership, Message, Reply, Roster, Seat,
    message::Body,
};
use crate::view::{Build, Epoch, Host, HostId, Node, View, ViewId};

const NOW: Duration = Duration::ZERO;

#[derive(Clone)]
pub(super) struct Opening(pub View);

impl super::Opening for Opening {
    fn with_hosts(&self, hosts: Vec<Host>) -> Self {
        Self(View { hosts, ..self.0.clone() })
    }
}

impl AsRef<View> for Opening {
    fn as_ref(&self) -> &View {
        &self.0
    }
}

impl Ending for () {
    fn is_failure(&self) -> bool {
        false
    }
}

#[derive(Clone)]
struct Failed;

impl Ending for Failed {
    fn is_failure(&self) -> bool {
        true
    }
}

/// One of two hosts.
pub(super) fn config(seat: Seat) -> Config {
    config_among(2, seat)
}

fn config_among(hosts: u16, seat: Seat) -> Config {
    let addresses =
        Vec::from_iter((0..hosts).map(|at| SocketAddr::from(([10, 0, 0, 1], 7000 + at))));
    Config {
        host: Host {
            id: HostId(seat.0.into()),
            address: addresses[seat.index()],
            build: Build::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 1 << 30,
            nodes: Vec::new(),
        },
        roster: Arc::new(Roster::new(addresses, 0)),
        job: 0,
        seat,
        suspect_after: Duration::from_secs(10),
        start_wait: None,
        absent: BTreeSet::new(),
    }
}

/// One look at the log may show a new view and its end together.
#[test]
fn a_peer_hears_of_an_epoch_before_its_end() {
    assert_eq!([true, false].map(news_of_an_end), [["opened", "ended"]; 2]);
}

/// What a peer is told, which `has_spoken` or is paused.
fn news_of_an_end(has_spoken: bool) -> Vec<&'static str> {
    let peer = config(Seat(1));
    let empty = LogStatus { opening: None, ending: None, heartbeat: 0 };
    let mut host = Membership::<Opening, ()>::new(config(Seat(0)), NOW, empty);
    host.handle_link(NOW, peer.seat, LinkEvent::Up);
    if has_spoken {
        host.handle_message(NOW, Message { header: peer.header(ViewId(0)), body: Body::Beat });
    }
    host.handle_timeout(NOW);
    while host.poll_action().is_some() {}

    let opening = Some(Opening(View::new(Epoch(1), vec![peer.host])));
    let ended = LogStatus { opening, ending: Some(()), heartbeat: 0 };
    host.handle_reply(NOW, Reply::Looked(Some(ended)));

    let news = from_fn(|| host.poll_action()).filter_map(|action| match action {
        Action::Send(_, Message { body: Body::Opened(_), .. }) => Some("opened"),
        Action::Send(_, Message { body: Body::Ended { .. }, .. }) => Some("ended"),
        _ => None,
    });
    news.collect()
}

/// Two hosts start a job, and the first one's proposal never returns. It gets some `news` after five
/// seconds. Gives the view that the second proposes within a minute.
fn view_of_second(news: impl Fn(&mut Membership<Opening, ()>, Duration)) -> Option<View> {
    let empty = || LogStatus { opening: None, ending: None, heartbeat: 0 };
    let mut hosts = [0, 1].map(|seat| {
        let mut host = Membership::new(config(Seat(seat)), NOW, empty());
        host.handle_link(NOW, Seat(1 - seat), LinkEvent::Up);
        let nodes = vec![Node { serial: 0, port: 1 }];
        host.handle_local(NOW, Local::Nodes { nodes, settling: false });
        host
    });
    for (now, at) in (0..1200).map(|tick| (Duration::from_millis(50) * tick, tick as usize % 2)) {
        if now == Duration::from_secs(5) {
            news(&mut hosts[0], now);
        }
        hosts[at].handle_timeout(now);
        while let Some(action) = hosts[at].poll_action() {
            match action {
                Action::Send(_, message) => hosts[1 - at].handle_message(now, message),
                Action::Probe => hosts[at].handle_reply(now, Reply::Probed { answered: true }),
                Action::Look => hosts[at].handle_reply(now, Reply::Looked(Some(empty()))),
                Action::Propose(view) if at == 1 => return Some(view),
                _ => {}
            }
        }
    }
    None
}

/// What keeps a senior member from proposing a view.
#[derive(Clone, Copy, PartialEq)]
enum Hindrance {
    HungCall,
    Errors,
    /// Calls to the log fail and are made again, and no probe meets an error.
    Retries,
    /// Every call fails.
    LastingErrors,
    /// It was still planning when the launch began.
    Planning,
}

/// How many hosts the junior of two excludes as it passes over the senior.
fn excluded_for(hindrance: Hindrance) -> usize {
    let nodes = vec![Node { serial: 0, port: 1 }];
    let entries = [0, 1].map(|seat| Host { nodes: nodes.clone(), ..config(Seat(seat)).host });
    let status = |opening| LogStatus { opening, ending: None, heartbeat: 0 };
    let mut hosts = [0, 1].map(|seat| {
        let mut host = Membership::<Opening, ()>::new(config(Seat(seat)), NOW, status(None));
        host.handle_link(NOW, Seat(1 - seat), LinkEvent::Up);
        host.handle_local(NOW, Local::Nodes { nodes: nodes.clone(), settling: false });
        host
    });
    for (now, at) in (0..2400).map(|tick| (Duration::from_millis(50) * tick, tick as usize % 2)) {
        if now == Duration::from_secs(5) {
            let opening = Opening(View::new(Epoch(1), entries.to_vec()));
            let learner = usize::from(hindrance == Hindrance::Planning);
            hosts[learner].handle_reply(now, Reply::Looked(Some(status(Some(opening)))));
        } else if now == Duration::from_secs(6) {
            hosts[1].handle_local(now, Local::Renew);
        }
        if hindrance == Hindrance::Retries && now == Duration::from_secs(10) {
            hosts[0].handle_local(now, Local::StorageError);
        }
        hosts[at].handle_timeout(now);
        while let Some(action) = hosts[at].poll_action() {
            let answered = match hindrance {
                Hindrance::Errors => at == 1 || now.as_secs() != 10,
                Hindrance::LastingErrors => at == 1 || now.as_secs() < 5,
                _ => true,
            };
            match action {
                Action::Send(_, message) => hosts[1 - at].handle_message(now, message),
                Action::Probe => hosts[at].handle_reply(now, Reply::Probed { answered }),
                Action::Look => hosts[at].handle_reply(now, Reply::Looked(Some(status(None)))),
                Action::Propose(view) if at == 1 => return view.excluded.len(),
                _ => {}
            }
        }
    }
    panic!("the junior never proposes");
}

#[test]
fn a_member_that_is_passed_over_is_not_blamed_for_errors_or_for_a_plan_that_was_overtaken() {
    use Hindrance::*;
    assert_eq!([HungCall, Errors, Planning].map(excluded_for), [1, 0, 0]);
}

#[test]
fn nor_for_errors_that_only_its_calls_to_the_log_have_met() {
    assert_eq!(excluded_for(Hindrance::Retries), 0);
}

#[test]
fn a_member_on_which_alone_every_call_to_storage_fails_is_named() {
    assert_eq!(excluded_for(Hindrance::LastingErrors), 1);
}

/// What four members propose in a minute, and when. None of their proposals returns. The first is
/// `paused` for some time, and storage is `stalled` for all, though it answers the first a moment sooner.
fn proposals(
    renew: bool,
    paused: Range<Duration>,
    stalled: Range<Duration>,
) -> Vec<(Duration, usize, View)> {
    const TICK: Duration = Duration::from_millis(50);
    let (seats, nodes) = ([0, 1, 2, 3].map(Seat), vec![Node { serial: 0, port: 1 }]);
    let entries = seats.map(|seat| Host { nodes: nodes.clone(), ..config_among(4, seat).host });
    let opening = Opening(View::new(Epoch(1), entries.to_vec()));
    let status = |opening| LogStatus { opening, ending: None, heartbeat: 0 };
    let mut hosts = seats.map(|seat| {
        let mut host = Membership::<Opening, ()>::new(config_among(4, seat), NOW, status(None));
        for other in seats.into_iter().filter(|&other| other != seat) {
            host.handle_link(NOW, other, LinkEvent::Up);
        }
        host.handle_local(NOW, Local::Nodes { nodes: nodes.clone(), settling: false });
        host.handle_reply(NOW, Reply::Looked(Some(status(Some(opening.clone())))));
        renew.then(|| host.handle_local(NOW, Local::Renew));
        host
    });
    let (mut inboxes, mut is_probing) = (seats.map(|_| Vec::new()), [false; 4]);
    let mut proposals = Vec::new();
    for now in (0..1200).map(|tick| TICK * tick) {
        for (at, host) in hosts.iter_mut().enumerate().skip(paused.contains(&now).into()) {
            inboxes[at].drain(..).for_each(|message| host.handle_message(now, message));
            let recovery = stalled.end + if at == 0 { Duration::ZERO } else { 4 * TICK };
            if !(stalled.start..recovery).contains(&now) && take(&mut is_probing[at]) {
                host.handle_reply(now, Reply::Probed { answered: true });
            }
            host.handle_timeout(now);
            while let Some(action) = host.poll_action() {
                match action {
                    Action::Send(to, message) => inboxes[to.index()].push(message),
                    Action::Probe => is_probing[at] = true,
                    Action::Look => host.handle_reply(now, Reply::Looked(Some(status(None)))),
                    Action::Propose(view) => proposals.push((now, at, view)),
                    _ => {}
                }
            }
        }
    }
    proposals
}

#[test]
fn a_member_that_has_slept_through_a_stall_of_all_storage_blames_no_other_for_it() {
    for start in (20_000..21_000).step_by(50) {
        let lasting = |millis| Duration::from_millis(start)..Duration::from_millis(start + millis);
        let proposals = proposals(false, lasting(9400), lasting(10_200));
        assert!(proposals.iter().all(|(.., view)| view.excluded.is_empty()), "at {start} ms");
    }
}

#[test]
fn the_second_member_has_its_whole_turn_though_the_first_is_lost_late_in_its_own() {
    for lost in (0..30).map(Duration::from_secs) {
        let proposals = proposals(true, lost..Duration::MAX, NOW..NOW);
        let first_by = |host| proposals.iter().find(|it| it.1 == host).map(|it| it.0);
        let second = first_by(1).expect("the second proposes");
        let turn = first_by(2).map_or(Duration::MAX, |third| third.saturating_sub(second));
        assert!(turn > Duration::from_secs(10), "{turn:?}, if the first is lost at {lost:?}");
    }
}

/// One of the README's known issues.
#[test]
#[should_panic(expected = "a sound host is excluded")]
fn a_planner_that_has_had_to_wait_for_a_processor_is_not_blamed_for_its_link() {
    let wait = Duration::from_secs(2);
    let view = view_of_second(|first, now| first.handle_local(now + wait, Local::SlowToPlan));
    assert!(view.unwrap().excluded.is_empty(), "a sound host is excluded");
}

#[test]
fn a_planner_that_errors_have_held_up_gives_way_and_does_not_ask_to_be_excluded() {
    for answered in [true, false] {
        let view = view_of_second(|first, now| {
            first.handle_reply(now, Reply::Probed { answered });
            first.handle_local(now, Local::SlowToPlan);
        });
        assert_eq!(view.unwrap().excluded.len(), answered.into());
    }
}

#[test]
fn the_first_applicant_gives_way_if_one_call_to_the_log_hangs() {
    assert_eq!(view_of_second(|_, _| {}).map(|view| view.hosts.len()), Some(1));
}

#[test]
fn so_it_does_if_it_cannot_read_the_log_and_never_gets_to_propose() {
    // It has the record of a view that has ended, and takes that for a running one.
    let status = |ending| {
        let gone = Host { id: HostId(9), ..config(Seat(0)).host };
        LogStatus { opening: Some(Opening(View::new(Epoch(1), vec![gone]))), ending, heartbeat: 0 }
    };
    let mut hosts = [(0, None), (1, Some(()))].map(|(seat, ending)| {
        let mut host = Membership::new(config(Seat(seat)), NOW, status(ending));
        host.handle_link(NOW, Seat(1 - seat), LinkEvent::Up);
        let nodes = vec![Node { serial: 0, port: 1 }];
        host.handle_local(NOW, Local::Nodes { nodes, settling: false });
        host
    });
    for (now, at) in (0..1200).map(|tick| (Duration::from_millis(50) * tick, tick as usize % 2)) {
        hosts[at].handle_timeout(now);
        while let Some(action) = hosts[at].poll_action() {
            let seen = (at == 1).then(|| status(Some(())));
            match action {
                Action::Send(_, message) => hosts[1 - at].handle_message(now, message),
                Action::Probe => hosts[at].handle_reply(now, Reply::Probed { answered: true }),
                Action::Look => hosts[at].handle_reply(now, Reply::Looked(seen)),
                Action::Propose(_) => return assert_eq!(at, 1),
                _ => {}
            }
        }
    }
    panic!("nobody launches");
}

#[test]
fn the_second_applicant_gives_way_too_if_its_call_hangs() {
    let empty = || LogStatus { opening: None, ending: None, heartbeat: 0 };
    let mut hosts = [0, 1, 2].map(|seat| {
        let mut host = Membership::<Opening, ()>::new(config_among(3, Seat(seat)), NOW, empty());
        for other in (0..3).filter(|&other| other != seat) {
            host.handle_link(NOW, Seat(other), LinkEvent::Up);
        }
        let nodes = vec![Node { serial: 0, port: 1 }];
        host.handle_local(NOW, Local::Nodes { nodes, settling: false });
        host
    });
    // No proposal returns, in half an hour.
    let mut proposals = Vec::new();
    for (now, at) in (0..36_000).map(|tick| (Duration::from_millis(50) * tick, tick as usize % 3)) {
        hosts[at].handle_timeout(now);
        while let Some(action) = hosts[at].poll_action() {
            match action {
                Action::Send(to, message) => hosts[to.index()].handle_message(now, message),
                Action::Probe => hosts[at].handle_reply(now, Reply::Probed { answered: true }),
                Action::Look => hosts[at].handle_reply(now, Reply::Looked(Some(empty()))),
                Action::Propose(_) => proposals.push((at, now.as_secs())),
                _ => {}
            }
        }
    }
    let [(0, first), (1, second), (2, third)] = proposals[..] else { panic!("{proposals:?}") };
    assert!(third - second > (second - first) * 3 / 2, "the waits do not grow: {proposals:?}");
}

/// The other host may be able to launch the job, once storage answers it again.
#[test]
fn a_host_that_cannot_launch_gives_up_only_while_storage_answers() {
    for storage_answers in [false, true] {
        let empty = LogStatus { opening: None, ending: None, heartbeat: 0 };
        let mut host = Membership::<Opening, ()>::new(config(Seat(0)), NOW, empty);
        let mut has_refused = false;
        for now in (0..600).map(|tick| Duration::from_millis(100) * tick) {
            if now == Duration::from_secs(5) {
                host.handle_reply(now, Reply::CannotLaunch((), None));
            }
            host.handle_timeout(now);
            while let Some(action) = host.poll_action() {
                has_refused |= matches!(action, Action::End(()));
                if matches!(action, Action::Probe) && storage_answers {
                    host.handle_reply(now, Reply::Probed { answered: true });
                }
            }
        }
        assert_eq!(has_refused, storage_answers);
    }
}

/// It waits for as long as it has a link to a member, and an idle link to a dead one never breaks.
#[test]
fn an_outsider_that_storage_fails_does_not_leave_its_links_idle() {
    let member = config(Seat(1));
    let opening = Some(Opening(View::new(Epoch(1), vec![member.host.clone()])));
    let status = LogStatus { opening, ending: None, heartbeat: 0 };
    let mut host = Membership::<Opening, ()>::new(config(Seat(0)), NOW, status);
    host.handle_link(NOW, member.seat, LinkEvent::Up);
    host.handle_message(NOW, Message { header: member.header(ViewId(1)), body: Body::Beat });
    host.handle_timeout(NOW);
    while host.poll_action().is_some() {}
    assert!(host.reaches_a_member());

    host.handle_reply(NOW, Reply::Looked(None));
    host.handle_timeout(NOW);
    let is_a_beat = |action| matches!(action, Action::Send(_, Message { body: Body::Beat, .. }));
    assert!(from_fn(|| host.poll_action()).any(is_a_beat));
}

/// The other is paused, and may well be able to launch the job.
#[test]
fn a_host_that_cannot_launch_ends_no_other() {
    let empty = LogStatus { opening: None, ending: None, heartbeat: 0 };
    let mut host = Membership::<Opening, ()>::new(config(Seat(0)), NOW, empty);
    host.handle_link(NOW, Seat(1), LinkEvent::Up);
    for now in (0..600).map(|tick| Duration::from_millis(100) * tick) {
        if now == Duration::from_secs(5) {
            host.handle_reply(now, Reply::CannotLaunch((), Some("an input is missing".into())));
        }
        host.handle_timeout(now);
        while let Some(action) = host.poll_action() {
            match action {
                Action::Send(_, Message { body: Body::Refused(()), .. }) => panic!("it ends both"),
                Action::Probe => host.handle_reply(now, Reply::Probed { answered: true }),
                Action::End(()) => return,
                _ => {}
            }
        }
    }
    panic!("it never ends");
}

#[test]
fn a_failure_that_one_host_has_met_alone_ends_another_only_if_storage_never_lets_it_try() {
    for (storage_returns, outcome) in [(20, "it tries"), (600, "it tries"), (1000, "it ends")] {
        let empty = || LogStatus { opening: None, ending: None, heartbeat: 0 };
        let config_of_first = Config { start_wait: Some(Duration::ZERO), ..config(Seat(0)) };
        let mut host = Membership::<Opening, Failed>::new(config_of_first, NOW, empty());
        let nodes = vec![Node { serial: 0, port: 1 }];
        host.handle_local(NOW, Local::Nodes { nodes, settling: false });
        let header = config(Seat(1)).header(ViewId(0));
        let [stall, news, recovery] = [0, 15, storage_returns].map(Duration::from_secs);
        let mut times = (0..12_000).map(|tick| stall + Duration::from_millis(100) * tick);
        let found = times.find_map(|now| {
            if now == news {
                host.handle_message(now, Message { header, body: Body::GaveUp(Failed) });
            }
            if now >= recovery {
                host.handle_reply(now, Reply::Probed { answered: true });
                host.handle_reply(now, Reply::Looked(Some(empty())));
            }
            host.handle_timeout(now);
            from_fn(|| host.poll_action()).find_map(|action| match action {
                Action::Propose(_) if now >= news => Some("it tries"),
                Action::End(Failed) => Some("it ends"),
                _ => None,
            })
        });
        assert_eq!(found, Some(outcome));
    }
}

#[test]
fn nor_does_it_then_while_another_host_can_try() {
    let empty = || LogStatus { opening: None, ending: None, heartbeat: 0 };
    let mut hosts = [0, 1].map(|seat| {
        let mut host = Membership::<Opening, Failed>::new(config(Seat(seat)), NOW, empty());
        host.handle_link(NOW, Seat(1 - seat), LinkEvent::Up);
        let nodes = vec![Node { serial: 0, port: 1 }];
        host.handle_local(NOW, Local::Nodes { nodes, settling: false });
        host
    });
    // The second was started again after this, and now plans for long. Storage never answers the first.
    let header = config(Seat(1)).header(ViewId(0));
    hosts[0].handle_message(NOW, Message { header, body: Body::GaveUp(Failed) });
    for (now, at) in (0..2400).map(|tick| (Duration::from_millis(50) * tick, tick as usize % 2)) {
        hosts[at].handle_timeout(now);
        while let Some(action) = hosts[at].poll_action() {
            match action {
                Action::Send(_, message) => hosts[1 - at].handle_message(now, message),
                Action::Probe if at == 1 => {
                    hosts[at].handle_reply(now, Reply::Probed { answered: true })
                }
                Action::Look if at == 1 => {
                    hosts[at].handle_reply(now, Reply::Looked(Some(empty())))
                }
                Action::End(Failed) => panic!("host {at} has given up after {now:?}"),
                _ => {}
            }
        }
    }
}

#[test]
fn most_hosts_do_not_wait_for_one_that_speaks_another_version() {
    let launches = |roster, has_met_it| {
        let empty = || LogStatus { opening: None, ending: None, heartbeat: 0 };
        let mut hosts = [0, 1].map(|seat| {
            let config = config_among(roster, Seat(seat));
            let mut host = Membership::<Opening, ()>::new(config, NOW, empty());
            host.handle_link(NOW, Seat(1 - seat), LinkEvent::Up);
            let nodes = vec![Node { serial: 0, port: 1 }];
            host.handle_local(NOW, Local::Nodes { nodes, settling: false });
            host
        });
        if has_met_it {
            hosts[1].handle_local(NOW, Local::OtherVersion);
        }
        for (now, at) in (0..100).map(|tick| (Duration::from_millis(50) * tick, tick as usize % 2))
        {
            hosts[at].handle_timeout(now);
            while let Some(action) = hosts[at].poll_action() {
                match action {
                    Action::Send(_, message) => hosts[1 - at].handle_message(now, message),
                    Action::Probe => hosts[at].handle_reply(now, Reply::Probed { answered: true }),
                    Action::Look => hosts[at].handle_reply(now, Reply::Looked(Some(empty()))),
                    Action::Propose(_) => return true,
                    _ => {}
                }
            }
        }
        false
    };
    assert!(launches(3, true) && !launches(3, false) && !launches(4, true));
}
