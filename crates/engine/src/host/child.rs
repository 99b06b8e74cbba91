//! A node's end of the channel to its host.
//!
//! The channel is a socket pair that arrives as standard input. The node moves it at once to a
//! descriptor that the user's commands do not inherit.

use std::{
    env,
    ffi::CString,
    fs::File,
    io,
    os::{
        fd::AsFd,
        unix::{ffi::OsStrExt, net},
    },
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use logstep_launcher::options::ClusterOptions;
use logstep_net::{Endpoint, identity};
use logstep_protocol::message::local::{Ending, NodeConfig, ToHost, ToNode};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    net::{UnixStream, unix::OwnedWriteHalf},
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{MissedTickBehavior, interval},
};

use super::{failure, pipe, signals::StopSignals, start::listen, watchdog::alive_period};
use crate::os::{allocator, process};

/// Holds the channel's inode number, so a `logstep` that a user's command runs is not deceived.
pub(super) const NODE_VARIABLE: &str = "LOGSTEP_NODE";

/// What a node starts with.
#[derive(Debug)]
pub struct Bootstrap {
    /// Who it is.
    pub node_config: NodeConfig,
    /// Its port, already open.
    pub endpoint: Endpoint,
    /// Its host's messages. The process ends before this would close.
    pub from_host: UnboundedReceiver<ToNode>,
    /// Messages for its host.
    pub to_host: UnboundedSender<ToHost>,
}

/// The channel, if a host has started this process.
pub(super) fn channel_to_host() -> Result<Option<net::UnixStream>> {
    let Some(inode) = env::var_os(NODE_VARIABLE) else { return Ok(None) };
    let stdin = io::stdin();
    if !rustix::fs::fstat(&stdin).is_ok_and(|stat| *stat.st_ino.to_string() == inode) {
        return Ok(None);
    }
    let channel = net::UnixStream::from(stdin.as_fd().try_clone_to_owned()?);
    channel.set_nonblocking(true)?;
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    take_the_hosts_name();
    Ok(Some(channel))
}

/// Runs the node until its host kills it, or dies.
pub(super) async fn run(
    channel: net::UnixStream,
    options: &ClusterOptions,
    node: impl AsyncFnOnce(Bootstrap),
) -> Result<Ending> {
    let mut signals = StopSignals::catch()?;
    let (reader, writer) = UnixStream::from_std(channel)?.into_split();
    let mut reader = BufReader::new(reader);
    let Ok(node_config) = pipe::read::<NodeConfig>(&mut reader).await else {
        process::die_with_family()
    };
    allocator::tune(node_config.memory_bytes);

    let (to_host, outbox) = unbounded_channel();
    let (inbox, from_host) = unbounded_channel();
    tokio::spawn(speak(writer, outbox, alive_period(options.suspect_after)));
    // A signal to the whole group reaches the host too, but Slurm may signal only some processes.
    let stop = inbox.clone();
    tokio::spawn(async move {
        loop {
            signals.next().await;
            let _ = stop.send(ToNode::Stop);
        }
    });
    tokio::spawn(async move {
        while let Ok(message) = pipe::read(&mut reader).await {
            let _ = inbox.send(message);
        }
        process::die_with_family()
    });

    let listening = listen(node_config.address, identity(node_config.id), node_config.secret).await;
    match listening.with_context(|| format!("a node on {} cannot start", node_config.host_name)) {
        Ok(endpoint) => {
            let _ = to_host.send(ToHost::Listening(endpoint.port()));
            node(Bootstrap { node_config, endpoint, from_host, to_host: to_host.clone() }).await;
        }
        Err(error) => drop(to_host.send(ToHost::Ended(failure(&error)))),
    }
    // To leave now would look like a crash.
    std::future::pending().await
}

async fn speak(mut writer: OwnedWriteHalf, mut outbox: UnboundedReceiver<ToHost>, every: Duration) {
    let mut alive = interval(every);
    alive.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let message = tokio::select! {
            Some(message) = outbox.recv() => message,
            _ = alive.tick() => ToHost::Alive,
        };
        if writer.write_all(&pipe::encode(&message)).await.is_err() {
            process::die_with_family();
        }
    }
}

/// Started as `/proc/self/exe`, the process would be listed as "exe".
fn take_the_hosts_name() {
    let program = env::args_os().next().unwrap_or_default();
    if let Some(Ok(name)) = Path::new(&program).file_name().map(|n| CString::new(n.as_bytes())) {
        let _ = rustix::thread::set_name(&name);
    }
}
