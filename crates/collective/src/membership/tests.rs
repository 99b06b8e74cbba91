//! One host, fed by hand. `logstep-membership-sim` tests many hosts together.

use std::{collections::BTreeSet, iter::from_fn, net::SocketAddr, sync::Arc, time::Duration};

use super::{
    Action, Config, LinkEvent, LogStatus, Membership, Message, Reply, Roster, Seat, message::Body,
};
use crate::view::{Build, Epoch, Host, HostId, View};

const NOW: Duration = Duration::ZERO;

#[derive(Clone)]
struct Opening(View);

impl AsRef<View> for Opening {
    fn as_ref(&self) -> &View {
        &self.0
    }
}

/// One of two hosts.
fn config(seat: Seat) -> Config {
    let addresses = [7000, 7001].map(|port| SocketAddr::from(([10, 0, 0, 1], port)));
    Config {
        host: Host {
            id: HostId(seat.0.into()),
            address: addresses[seat.index()],
            build: Build::default(),
            threads: 1,
            memory_bytes: 1 << 30,
            nodes: Vec::new(),
        },
        roster: Arc::new(Roster::new(addresses.into(), 0)),
        seat,
        suspect_after: Duration::from_secs(10),
        start_wait: None,
        absent: BTreeSet::new(),
    }
}

/// One look at the log may show a new epoch and its end together.
#[test]
fn a_peer_hears_of_an_epoch_before_its_end() {
    let peer = config(Seat(1));
    let empty = LogStatus { opening: None, ending: None, heartbeat: 0 };
    let mut host = Membership::<Opening, ()>::new(config(Seat(0)), NOW, empty);
    host.handle_link(NOW, peer.seat, LinkEvent::Up);
    host.handle_message(NOW, Message { header: peer.header(Epoch(0)), body: Body::Beat });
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
    assert_eq!(Vec::from_iter(news), ["opened", "ended"]);
}

/// The other host may be able to launch the job, once storage answers it again.
#[test]
fn a_host_that_cannot_launch_refuses_for_all_only_while_storage_answers() {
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
