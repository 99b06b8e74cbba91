//! The incoming connections that have not yet proved that they know the secret.

use std::collections::VecDeque;

use logstep_io::task::AbortHandle;

use super::handshake::Nonce;

/// How many connections an endpoint holds that have yet to prove themselves. A new one displaces an
/// old one, so a stranger who holds them open can neither use up our descriptors nor lock
/// anyone out.
pub const MAX_UNPROVEN: usize = 256;

/// Each connection is known by the task that holds it. The oldest come first.
#[derive(Default)]
pub(super) struct Unproven {
    silent: VecDeque<AbortHandle>,
    /// Those that have sent a valid hello, which may have been recorded.
    challenged: VecDeque<(Nonce, AbortHandle)>,
}

impl Unproven {
    pub fn add_silent(&mut self, call: AbortHandle) {
        self.make_room();
        self.silent.push_back(call);
    }

    pub fn add_challenged(&mut self, nonce: Nonce, call: AbortHandle) {
        self.make_room();
        self.challenged.push_back((nonce, call));
    }

    /// A true caller never sends a nonce twice.
    pub fn is_replay(&self, nonce: Nonce) -> bool {
        self.challenged.iter().any(|(held, _)| *held == nonce)
    }

    /// Closes the oldest of the more numerous kind, so that a flood of one kind spares the other.
    pub fn displace_one(&mut self) {
        let oldest = match self.silent.len() >= self.challenged.len() {
            true => self.silent.pop_front(),
            false => self.challenged.pop_front().map(|(_, call)| call),
        };
        if let Some(call) = oldest {
            call.abort();
        }
    }

    fn make_room(&mut self) {
        self.silent.retain(|call| !call.is_finished());
        self.challenged.retain(|(_, call)| !call.is_finished());
        if self.silent.len() + self.challenged.len() >= MAX_UNPROVEN {
            self.displace_one();
        }
    }
}
