//! One port for each process, and the links that are opened to and from it.

mod handshake;
mod unproven;

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    fmt, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use logstep_collective::view::ViewId;
use logstep_io::{
    net::{self, Listener, SocketOptions, Stream},
    sync::{Mutex, MutexGuard},
    task::JoinSet,
    time::{sleep, timeout},
};
use logstep_timing::{CROWDED, HANDSHAKE, POLL, SILENCE};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub use self::{handshake::Origin, unproven::MAX_UNPROVEN};
use self::{
    handshake::{Credentials, Hello},
    unproven::Unproven,
};
use crate::{Channel, Label, Link, LinkError, label::are_of_one_host};

/// How often to dial again after being displaced or timed out as a silent connection.
const REDIALS: u32 = 6;

/// What every process of one job knows, and nobody else. It cannot be printed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

/// Dials and answers for one process. The port closes when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Endpoint {
    address: SocketAddr,
    credentials: Credentials,
    lobby: Arc<Lobby>,
    _answering: Arc<JoinSet<()>>,
}

impl Endpoint {
    /// Listens on `address` under the identity `me`, in a task of the current runtime.
    pub fn bind(address: SocketAddr, me: u64, secret: Secret) -> io::Result<Self> {
        Self::bind_with_origin(address, me, secret, None)
    }

    /// The same for a host, which has an `origin`.
    pub fn bind_with_origin(
        address: SocketAddr,
        me: u64,
        secret: Secret,
        origin: Option<Origin>,
    ) -> io::Result<Self> {
        let listener = Listener::bind(address)?;
        let address = listener.address()?;
        let credentials = Credentials { me, secret, origin };
        let lobby = Arc::<Lobby>::default();
        let mut answering = JoinSet::new();
        answering.spawn(answer_all(listener, credentials, Arc::clone(&lobby)));
        Ok(Self { address, credentials, lobby, _answering: Arc::new(answering) })
    }

    /// The port that it listens on.
    pub fn port(&self) -> u16 {
        self.address.port()
    }

    /// Whether a process of this job that speaks another version of the protocols has called, since
    /// this was last asked.
    pub fn take_other_version(&self) -> bool {
        self.lobby.has_met_another_version.swap(false, Relaxed)
    }

    /// Opens a link to the process at `address`, which must have the `expected` identity if one is
    /// given, and otherwise any but this end's own.
    ///
    /// Either end gives the link up, now or later, when its bytes go unacknowledged for
    /// `patience`. A process that is merely busy or paused still acknowledges, and its answer is
    /// awaited for two minutes: a caller that cannot wait so long sets a timeout of its own.
    pub async fn dial(
        &self,
        address: SocketAddr,
        expected: Option<u64>,
        label: Label,
        patience: Duration,
    ) -> Result<Link, LinkError> {
        let mut redials = 0;
        loop {
            // From our own address, so that a firewall sees which host is calling.
            let stream = net::connect(self.address.ip(), address, patience).await?;
            stream.configure(socket_options(label.channel, patience))?;
            // An address alone does not show that nobody is in between: a stranger may hold the
            // port, and pass the handshake on. A node holds its own port for as long as it lives.
            let is_within_host = address.ip() == self.address.ip()
                && expected.is_some_and(|peer| are_of_one_host(peer, self.credentials.me));
            let call = handshake::call(
                stream,
                self.credentials,
                expected,
                label,
                patience,
                is_within_host,
            );
            match timeout(HANDSHAKE, call).await.map_err(io::Error::from)? {
                Ok(Some(link)) => return Ok(link),
                // The peer is ours and alive, and has more callers than places. Some of them get
                // through each time, so there is no limit to these attempts.
                Ok(None) => redials = 1,
                Err(LinkError::Closed) if redials < REDIALS => redials += 1,
                Err(error) => return Err(error),
            }
            sleep(CROWDED.after(redials - 1)).await;
        }
    }

    /// Waits for a link with this label, which may have come already. It is cancel safe.
    pub async fn accept(&self, label: Label) -> Link {
        self.accept_if(|found| *found == label).await.1
    }

    /// Waits for any link of a channel. It is cancel safe.
    pub async fn accept_any(&self, channel: Channel) -> (Label, Link) {
        self.accept_if(|found| found.channel == channel).await
    }

    /// Waits for a link whose label is `wanted`. It is cancel safe.
    pub async fn accept_if(&self, wanted: impl Fn(&Label) -> bool) -> (Label, Link) {
        loop {
            let arrival = self.lobby.arrival.notified();
            if let Some(found) = self.lobby.take(&wanted) {
                return found;
            }
            arrival.await;
        }
    }

    /// Closes the unclaimed links of older views, and any that come later. View 0 is exempt.
    pub fn retire_before(&self, view_id: ViewId) {
        let mut parked = self.lobby.parked();
        parked.oldest.view_id = parked.oldest.view_id.max(view_id);
        parked.close_retired();
    }

    /// The same for the links of [teams](Channel::Team).
    pub fn retire_teams_before(&self, team: u64) {
        let mut parked = self.lobby.parked();
        parked.oldest.team = parked.oldest.team.max(team);
        parked.close_retired();
    }
}

impl Secret {
    /// Takes random bytes.
    pub const fn new(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The secret of those who have found this one at the same `path`. A copy of a job's folder has
    /// the same file, but must be a stranger to the original.
    #[must_use]
    pub fn found_at(self, path: &Path) -> Self {
        let tidy = PathBuf::from_iter(path.components());
        Self(blake3::keyed_hash(&self.0, tidy.as_os_str().as_encoded_bytes()).into())
    }

    /// Gives them back, for the file that keeps them.
    pub const fn to_bytes(self) -> [u8; 32] {
        self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Where authenticated links wait to be claimed.
#[derive(Debug, Default)]
struct Lobby {
    has_met_another_version: AtomicBool,
    parked: Mutex<Parked>,
    arrival: Notify,
}

#[derive(Debug, Default)]
struct Parked {
    links: VecDeque<(Label, Link)>,
    oldest: Oldest,
}

/// The oldest view and team whose links may yet be claimed.
#[derive(Clone, Copy, Debug, Default)]
struct Oldest {
    view_id: ViewId,
    team: u64,
}

impl Parked {
    fn close_retired(&mut self) {
        self.links.retain(|(label, _)| is_current(label, self.oldest));
    }
}

impl Lobby {
    fn park(&self, label: Label, link: Link) {
        let mut parked = self.parked();
        if is_current(&label, parked.oldest) {
            parked.links.push_back((label, link));
            self.arrival.notify_waiters();
        }
    }

    fn take(&self, wanted: impl Fn(&Label) -> bool) -> Option<(Label, Link)> {
        let links = &mut self.parked().links;
        links.remove(links.iter().position(|(label, _)| wanted(label))?)
    }

    fn parked(&self) -> MutexGuard<'_, Parked> {
        self.parked.lock()
    }
}

fn socket_options(channel: Channel, patience: Duration) -> SocketOptions {
    /// Caps each socket's kernel buffers. They are outside a node's budget, and a host may have a
    /// thousand sockets.
    const BUFFER_BYTES: usize = 256 << 10;
    SocketOptions {
        patience: Some(patience),
        // The allgather has few links, and needs a window that fits the network.
        buffer_bytes: (channel != Channel::Allgather).then_some(BUFFER_BYTES),
        // Each view closes every shuffle link. A reset leaves none of them in TIME_WAIT.
        reset_on_close: matches!(channel, Channel::Shuffle | Channel::Team(_)),
        ..SocketOptions::default()
    }
}

fn is_current(label: &Label, oldest: Oldest) -> bool {
    match label.channel {
        Channel::Team(team) => team >= oldest.team,
        _ => label.view_id == ViewId(0) || label.view_id >= oldest.view_id,
    }
}

/// Runs the handshake of each incoming connection, as two tasks in turn. Any error just closes the
/// connection, and is left to the dialling side to report.
async fn answer_all(listener: Listener, credentials: Credentials, lobby: Arc<Lobby>) {
    let (mut hearing, mut challenging) = (JoinSet::new(), JoinSet::new());
    let mut unproven = Unproven::default();
    loop {
        tokio::select! {
            biased;
            Some(_) = challenging.join_next() => {}
            Some(heard) = hearing.join_next() => {
                if let Ok(Some((stream, hello @ Hello { nonce, .. }))) = heard
                    && !unproven.is_replay(nonce)
                {
                    let call = challenge(stream, credentials, hello, Arc::clone(&lobby));
                    unproven.add_challenged(nonce, challenging.spawn(call));
                }
            }
            accepted = listener.accept() => match accepted {
                Ok(stream) => unproven.add_silent(hearing.spawn(hear(stream, credentials, Arc::clone(&lobby)))),
                // Out of descriptors, most likely. The caller waits in the backlog.
                Err(_) => {
                    unproven.displace_one();
                    sleep(POLL.first).await;
                }
            },
        }
    }
}

async fn hear(
    mut stream: Stream,
    credentials: Credentials,
    lobby: Arc<Lobby>,
) -> Option<(Stream, Hello)> {
    let hello = timeout(SILENCE, handshake::hear(&mut stream, credentials)).await.ok()?.ok()?;
    lobby.has_met_another_version.fetch_or(hello.is_none(), Relaxed);
    Some((stream, hello?))
}

async fn challenge(
    stream: Stream,
    credentials: Credentials,
    hello: Hello,
    lobby: Arc<Lobby>,
) -> Option<()> {
    stream.configure(socket_options(hello.label.channel, hello.patience())).ok()?;
    let challenge = handshake::challenge(stream, credentials, &hello);
    lobby.park(hello.label, timeout(HANDSHAKE, challenge).await.ok()?.ok()?);
    Some(())
}
