//! What goes into the state machine, and what comes out.

use std::net::SocketAddr;

use super::{Message, Seat};
use crate::view::{Exclusion, Host, Node, NodeId, View, ViewId};

/// How a launch has ended.
pub trait Ending: Clone {
    /// Whether it has failed, as opposed to finished or stopped on request.
    fn is_failure(&self) -> bool;

    /// Whether it ends only the members, so that any other host launches the job anew.
    fn spares_outsiders(&self) -> bool {
        false
    }
}

/// Something for the caller to do.
#[derive(Clone, Debug)]
pub enum Action<O, E> {
    /// Open a link for sending, and report on it with [`LinkEvent`]s. Each direction has its own.
    Dial(Seat, SocketAddr),
    /// Close that link, and report nothing more of it.
    HangUp(Seat),
    /// Send on that link, in order.
    Send(Seat, Message<O, E>),
    /// Make the cheapest request that reaches the file server. Answer with [`Reply::Probed`].
    Probe,
    /// Read the heartbeat and the end of the log. Answer with [`Reply::Looked`].
    Look,
    /// Append the record of this view, as it is or as a [revision](View::revise), unless the log has moved on or has
    /// ended. Answer with [`Reply::Looked`], whoever won, or with [`Reply::Refused`].
    Propose(View),
    /// Connect to these hosts to find out whether they are provably dead. Answer with
    /// [`Reply::Knocked`].
    Knock(Vec<Host>),
    /// This host is a member of a new view. Tell the nodes.
    Enter(O),
    /// This host was left out. Replace its nodes: one that has left a view never comes back.
    Leave,
    /// This view is running without this host. Load its shared files in order to join, and then
    /// send [`Local::Loaded`].
    Approach(O),
    /// The user has asked some member to save and stop. Tell the nodes, now and in every later
    /// view.
    Stop,
    /// The launch is over. Finish sending, and exit.
    End(E),
}

/// What became of a link for sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// It is open.
    Up,
    /// It broke, or could not be opened.
    Down,
    /// The connection was refused: the machine is up, but nothing listens on the port.
    Refused,
}

/// News from this host.
#[derive(Clone, Debug)]
pub enum Local<E> {
    /// Its nodes have changed.
    Nodes {
        /// Those that listen.
        nodes: Vec<Node>,
        /// Whether more are about to listen. This holds up the whole job, so the caller must limit
        /// how long it is set.
        settling: bool,
    },
    /// Answers the latest [`Action::Approach`].
    Loaded,
    /// A node says that the job does nothing but wait for silent hosts, whose loss would cost little.
    Hurry,
    /// A node's link failed, so its view cannot go on.
    LinkBroken {
        /// The view.
        view_id: ViewId,
        /// The node at the other end.
        peer: NodeId,
        /// Whether the link fell silent rather than closed.
        timed_out: bool,
    },
    /// Whether this host, which is outside the view, is on probation. Then it may not join.
    Probation(bool),
    /// The nodes need a new view, even one with the same members.
    Renew,
    /// A member, which may be this host, is to be left out of the next view.
    Exclude(Exclusion),
    /// This host has been planning a launch for so long that another had better plan too. If that
    /// one is much quicker, its launch excludes this host.
    SlowToPlan,
    /// A call to storage has failed, though it may have succeeded when it was made again.
    StorageError,
    /// A host of this job has called that speaks another version of the protocols.
    OtherVersion,
    /// The leader found a record in the log that it did not write.
    Fenced,
    /// The user wants the job to save and stop.
    Stop,
    /// A node says that the launch is over.
    Ended(E),
    /// This host could not read the log as it started, and now finds that this view has ended. That
    /// may have been long ago.
    EndedEarlier(ViewId),
    /// This member has met an error of storage, and nothing shows whose fault that is. It leaves the
    /// view without blame, so that another can try. If enough have tried, the launch ends so.
    StepDown(E),
}

/// The outcome of a request.
#[derive(Clone, Debug)]
pub enum Reply<O, E> {
    /// Answers [`Action::Probe`].
    Probed {
        /// Whether the file server answered.
        answered: bool,
    },
    /// What the log holds, or `None` if storage failed.
    Looked(Option<LogStatus<O, E>>),
    /// The proposed view would start a launch, and the job refuses to be launched.
    Refused(E),
    /// The same, for a reason that may be this host's alone, such as a file that it cannot find. If
    /// another host can launch the job, this one is excluded for the reason given, if any. If none
    /// does, this one ends without ending any that is only paused.
    CannotLaunch(E, Option<String>),
    /// The same, and other hosts are known to be able to. This one is excluded for the reason given.
    Unfit(E, String),
    /// Answers [`Action::Knock`].
    Knocked {
        /// Whether every address refused the connection, or was answered by another process.
        all_gone: bool,
    },
}

/// The record of a view.
pub trait Opening: AsRef<View> + Clone {
    /// The same, with these `hosts` in the place of its view's.
    #[must_use]
    fn with_hosts(&self, hosts: Vec<Host>) -> Self;
}

/// One look at shared storage. It may be stale.
#[derive(Clone, Debug)]
pub struct LogStatus<O, E> {
    /// The record of the latest view.
    pub opening: Option<O>,
    /// How that view ended, if it has.
    pub ending: Option<E>,
    /// A number that keeps changing while the view's leader lives.
    pub heartbeat: u64,
}

/// What holds a host up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// The file system does not answer.
    Storage,
    /// So many members have not answered a roll call.
    Members(usize),
    /// So many hosts of the roster have not started.
    Arrivals(usize),
    /// The job is running, and this host has yet to be let in.
    Admission,
    /// The job is running, and this host has yet to pass its trial.
    Recovery,
    /// The job may be running on hosts that are out of reach.
    OtherSide,
}

impl std::fmt::Display for Waiting {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Storage => write!(f, "the file system to answer"),
            Self::Members(1) => write!(f, "a silent host"),
            Self::Members(count) => write!(f, "{count} silent hosts"),
            Self::Arrivals(1) => write!(f, "one more host to start"),
            Self::Arrivals(count) => write!(f, "{count} more hosts to start"),
            Self::Admission => write!(f, "a chance to join the running job"),
            Self::Recovery => write!(f, "this host to pass its trial"),
            Self::OtherSide => write!(f, "other hosts, which hold this job, to finish or die"),
        }
    }
}
