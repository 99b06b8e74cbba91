//! The numbers by which one host knows the others.
//!
//! Hosts that were started together have the same roster, and so the same numbers. Any other host of
//! the job is a *guest*, such as one of a second allocation. It gets the next free seat when it is
//! first heard of, so its number means nothing to other hosts, and messages name it by its address.

use std::{collections::HashMap, net::SocketAddr, sync::Arc};

use super::{Roster, Seat};
use crate::view::Host;

#[derive(Debug)]
pub(super) struct Seats {
    roster: Arc<Roster>,
    guests: Vec<SocketAddr>,
    guests_seats: HashMap<SocketAddr, Seat>,
}

impl Seats {
    pub fn new(roster: Arc<Roster>) -> Self {
        Self { roster, guests: Vec::new(), guests_seats: HashMap::new() }
    }

    /// The seat of the host at an address, which is a new one if need be.
    pub fn give(&mut self, address: SocketAddr) -> Seat {
        self.roster.seat_at(address).unwrap_or_else(|| {
            *self.guests_seats.entry(address).or_insert_with(|| {
                self.guests.push(address);
                Seat((self.roster.size() + self.guests.len() - 1) as u32)
            })
        })
    }

    /// The seat of a host, if it has been given one.
    pub fn of(&self, host: &Host) -> Option<Seat> {
        self.roster.seat_at(host.address).or_else(|| self.guests_seats.get(&host.address).copied())
    }

    pub fn address(&self, seat: Seat) -> SocketAddr {
        match seat.index().checked_sub(self.roster.size()) {
            Some(guest) => self.guests[guest],
            None => self.roster.address(seat),
        }
    }

    pub fn is_guest(&self, seat: Seat) -> bool {
        seat.index() >= self.roster.size()
    }
}
