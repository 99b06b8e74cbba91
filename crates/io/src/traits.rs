//! What a machine must provide.

mod clock;
mod files;
mod processes;
mod threads;
mod transport;

use std::pin::Pin;

pub use clock::Clock;
pub(crate) use files::metadata_after_opening;
pub use files::{
    Advice, FileKind, FileSystem, Filler, Mapping, Metadata, MountId, Names, OpenFile, OpenFlags,
    Place, STRIPE_BYTES, Striping, Volume,
};
pub use processes::{
    Channel, ChannelWriter, Children, Exit, LineSink, Processes, Signal, Signals, Vitals,
};
pub use threads::{Routine, Threads};
pub use transport::{
    Connection, Delivery, Inlet, Listener, Outlet, ReadHalf, SocketOptions, Transport, WriteHalf,
};

/// A future whose type is the machine's own affair.
pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;
