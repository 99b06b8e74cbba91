//! The few hosts that this one talks to, and what each has been told.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use logstep_timing::REDIAL;

use super::{
    Action, LinkEvent, Message, Seat,
    change::Change,
    message::{Body, Header},
    roll::RollCall,
    seats::Seats,
};
use crate::view::{HostId, ViewId};

#[derive(Debug)]
pub(super) struct Links {
    peers: BTreeMap<Seat, Peer>,
}

#[derive(Debug, Default)]
struct Peer {
    link: Link,
    wanted_until: Duration,
    /// How many dials in a row have failed.
    failures: u32,
    /// Who last spoke from this seat, and when.
    heard: Option<(HostId, Duration)>,
    /// The view that it is known to have reached.
    view_id: Option<ViewId>,
    /// Whether a dial was refused in this view, with no sign of life since.
    refused: bool,
    /// Whether the link has carried every notice but the fresh ones.
    up_to_date: bool,
    owed_beat: bool,
    owed_ping: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Link {
    #[default]
    Due,
    Resting {
        until: Duration,
    },
    Dialling,
    Up,
    /// Open, but to a host that has been replaced.
    Outdated,
}

impl Links {
    pub fn new(overlay: BTreeSet<Seat>) -> Self {
        let lasting = |seat| (seat, Peer { wanted_until: Duration::MAX, ..Peer::default() });
        Self { peers: overlay.into_iter().map(lasting).collect() }
    }

    /// Notes a message's sender. Returns whether that changed anything but the time it was last
    /// heard.
    pub fn handle_header(&mut self, seat: Seat, header: &Header, now: Duration) -> bool {
        let peer = self.peers.entry(seat).or_default();
        let before = (peer.link, peer.view_id, peer.refused);
        if peer.heard.is_some_and(|(id, _)| id != header.id) {
            peer.view_id = None;
            if peer.link == Link::Up {
                peer.link = Link::Outdated;
            }
        }
        if let Link::Resting { .. } = peer.link {
            peer.link = Link::Due;
        }
        peer.heard = Some((header.id, now));
        peer.view_id = peer.view_id.max(Some(header.view_id));
        peer.refused = false;
        before != (peer.link, peer.view_id, peer.refused)
    }

    pub fn handle_ping(&mut self, seat: Seat, until: Duration) {
        self.beat(seat, until);
    }

    pub fn handle_event(&mut self, seat: Seat, event: LinkEvent, now: Duration) {
        let Some(peer) = self.peers.get_mut(&seat) else { return };
        peer.refused = event == LinkEvent::Refused;
        peer.up_to_date = false;
        if event == LinkEvent::Up {
            // Send a beat at once. If the peer has just lost its own link to this host, that makes
            // it dial again.
            (peer.link, peer.owed_beat, peer.failures) = (Link::Up, true, 0);
        } else {
            // The first failure may be a link that a dead host left, so dial again at once.
            let pause = peer.failures.checked_sub(1).map_or(Duration::ZERO, |it| REDIAL.after(it));
            (peer.link, peer.failures) =
                (Link::Resting { until: now + pause }, peer.failures.saturating_add(1));
        }
    }

    pub fn handle_new_view(&mut self) {
        for peer in self.peers.values_mut() {
            // A seat that was empty may have been taken since.
            (peer.refused, peer.up_to_date, peer.failures) = (false, false, 0);
            if let Link::Resting { .. } = peer.link {
                peer.link = Link::Due;
            }
        }
    }

    /// Sends a heartbeat, and keeps the link for a while.
    pub fn beat(&mut self, seat: Seat, until: Duration) {
        self.want(seat, until).owed_beat = true;
    }

    /// Asks for a heartbeat, and keeps the link for a while.
    pub fn ping(&mut self, seat: Seat, until: Duration) {
        self.want(seat, until).owed_ping = true;
    }

    /// Sends a heartbeat on each open link. One whose peer is gone breaks only once it is used.
    pub fn test_open(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.owed_beat |= peer.link == Link::Up);
    }

    /// Who last spoke from a seat, and when.
    pub fn heard(&self, seat: Seat) -> Option<(HostId, Duration)> {
        self.peers.get(&seat)?.heard
    }

    pub fn refused(&self) -> impl Iterator<Item = Seat> {
        self.peers.iter().filter(|(_, peer)| peer.refused).map(|(&seat, _)| seat)
    }

    pub fn open(&self) -> impl Iterator<Item = Seat> {
        self.peers.iter().filter(|(_, peer)| peer.link == Link::Up).map(|(&seat, _)| seat)
    }

    /// The open links whose peers have yet to speak, and so have been told of no view.
    pub fn strangers(&self) -> impl Iterator<Item = Seat> {
        self.open().filter(|seat| self.peers[seat].view_id.is_none())
    }

    /// Opens the links that are wanted, and closes the rest.
    pub fn maintain<O, E>(
        &mut self,
        seats: &Seats,
        now: Duration,
        out: &mut VecDeque<Action<O, E>>,
    ) {
        self.peers.retain(|&seat, peer| {
            let wanted = now < peer.wanted_until;
            let (hang_up, dial) = match peer.link {
                Link::Due => (false, wanted),
                Link::Resting { until } => (false, wanted && now >= until),
                Link::Dialling | Link::Up => (!wanted, false),
                Link::Outdated => (true, wanted),
            };
            if hang_up {
                out.push_back(Action::HangUp(seat));
            }
            if dial {
                peer.link = Link::Dialling;
                out.push_back(Action::Dial(seat, seats.address(seat)));
            }
            wanted
        });
    }

    /// Tells each peer what it lacks.
    pub fn flush<O: Clone, E>(
        &mut self,
        header: Header,
        (opening, change): (Option<&O>, Option<&Arc<Change<O>>>),
        roll: &mut RollCall,
        out: &mut VecDeque<Action<O, E>>,
    ) {
        let news = roll.take_news().map(Arc::new);
        let mut everything = None;
        for (&seat, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.link == Link::Up) {
            let mut send = |body| out.push_back(Action::Send(seat, Message { header, body }));
            if !peer.up_to_date && peer.view_id.is_some() {
                peer.up_to_date = true;
                match opening.filter(|_| peer.view_id < Some(header.view_id)) {
                    Some(opening) => {
                        send(match change.filter(|it| peer.view_id == Some(it.base)) {
                            Some(change) => Body::Changed(Arc::clone(change)),
                            None => Body::Opened(opening.clone()),
                        })
                    }
                    None => peer.owed_beat = true,
                }
                if let Some(all) = everything.get_or_insert_with(|| roll.all().map(Arc::new)) {
                    send(Body::Gossip(Arc::clone(all)));
                }
            } else if let Some(news) = news.as_ref().filter(|_| peer.up_to_date) {
                send(Body::Gossip(Arc::clone(news)));
            }
            if std::mem::take(&mut peer.owed_beat) {
                send(Body::Beat);
            }
            if std::mem::take(&mut peer.owed_ping) {
                send(Body::Ping);
            }
        }
    }

    fn want(&mut self, seat: Seat, until: Duration) -> &mut Peer {
        let peer = self.peers.entry(seat).or_default();
        peer.wanted_until = peer.wanted_until.max(until);
        peer
    }
}
