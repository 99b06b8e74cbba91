//! A node's end of the channel to its host.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use logstep_io::{
    fs::{self, MountId, Place},
    process::{self, Channel, ChannelWriter},
    task, thread,
    time::interval,
};
use logstep_launcher::options::ClusterOptions;
use logstep_net::{Endpoint, identity};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::{
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
        oneshot,
    },
};

use super::{
    failure,
    messages::{Ending, NodeConfig, ToHost, ToNode},
    pipe,
    signals::{Stop, StopSignals},
    start::listen,
    watchdog::alive_period,
};
use crate::allocator;

/// What a node starts with.
#[derive(Debug)]
pub struct Bootstrap {
    /// Who it is.
    pub node_config: NodeConfig,
    /// Its port, already open.
    pub endpoint: Endpoint,
    /// Its host's messages. The channel never closes: the process exits when its host is gone.
    pub from_host: UnboundedReceiver<ToNode>,
    /// Messages for its host.
    pub to_host: HostLine,
}

/// A node's way to tell its host something, from any thread.
#[derive(Clone, Debug)]
pub struct HostLine {
    line: UnboundedSender<Outgoing>,
    /// Whether it ends in this process, where a message has arrived as soon as it is sent.
    is_tapped: bool,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
enum Outgoing {
    Message(ToHost),
    /// The sender is dropped once all earlier messages have been written.
    Flush(oneshot::Sender<()>),
}

impl HostLine {
    /// A line without a host, and a function that gives the next message that was put on it.
    pub fn tapped() -> (Self, impl FnMut() -> Option<ToHost>) {
        let (line, mut outbox) = unbounded_channel();
        let next = move || loop {
            if let Outgoing::Message(message) = outbox.try_recv().ok()? {
                return Some(message);
            }
        };
        (Self { line, is_tapped: true }, next)
    }

    /// Queues a message. With the host gone it is lost, and this process is about to end.
    pub fn tell(&self, message: ToHost) {
        let _ = self.line.send(Outgoing::Message(message));
    }

    /// Blocks until the host is sure to get what it has been told, even if this process then dies.
    pub fn flush(&self) {
        if self.is_tapped {
            return;
        }
        let (written, waiting) = oneshot::channel();
        let _ = self.line.send(Outgoing::Flush(written));
        let _ = thread::block_on(waiting);
    }
}

/// Runs the node until its host kills it, or dies.
pub(super) async fn run(
    channel: Channel,
    options: &ClusterOptions,
    state: &Path,
    node: impl AsyncFnOnce(Bootstrap),
) -> Result<Ending> {
    let mut signals = StopSignals::catch()?;
    let (reader, writer) = channel()?;
    let mut reader = BufReader::new(reader);
    let Ok(node_config) = pipe::read::<NodeConfig>(&mut reader).await else {
        process::die_with_family()
    };
    allocator::tune(node_config.memory_bytes, node_config.threads.into());
    if let Some((mount, inode)) = node_config.state_place {
        fs::guard(state, Place { mount: MountId(mount), inode })?;
    }

    let (to_host, outbox) = unbounded_channel();
    let to_host = HostLine { line: to_host, is_tapped: false };
    let (inbox, from_host) = unbounded_channel();
    task::spawn(speak(writer, outbox, alive_period(options.suspect_after)));
    // Pass stop signals on. The host usually gets them too, but Slurm may signal only some
    // processes.
    let (to_self, to_parent) = (inbox.clone(), to_host.clone());
    task::spawn(async move {
        loop {
            let message = match signals.next().await {
                Stop::Host => {
                    to_parent.tell(ToHost::Terminated);
                    ToNode::Leave
                }
                Stop::Job | Stop::CtrlC => ToNode::Stop,
            };
            let _ = to_self.send(message);
        }
    });
    task::spawn(async move {
        while let Ok(message) = pipe::read(&mut reader).await {
            let _ = inbox.send(message);
        }
        process::die_with_family()
    });

    let listening = async {
        ensure!(
            process::shows_its_files(process::parent_id()),
            "it cannot see its host's shared files in /proc. The kernel hides them if the program \
             is setgid or cannot be read: run a copy with mode 755"
        );
        listen(node_config.address, identity(node_config.id), node_config.secret, None).await
    };
    match listening
        .await
        .with_context(|| format!("a node on {} cannot start", node_config.host_name))
    {
        Ok(endpoint) => {
            to_host.tell(ToHost::Listening(endpoint.port()));
            node(Bootstrap { node_config, endpoint, from_host, to_host: to_host.clone() }).await;
        }
        Err(error) => to_host.tell(ToHost::Ended(failure(&error))),
    }
    // Wait for the host to kill this process. Exiting now would look like a crash.
    std::future::pending().await
}

async fn speak(
    mut writer: ChannelWriter,
    mut outbox: UnboundedReceiver<Outgoing>,
    every: Duration,
) {
    let mut alive = interval(every);
    loop {
        let message = tokio::select! {
            Some(outgoing) = outbox.recv() => match outgoing {
                Outgoing::Message(message) => message,
                Outgoing::Flush(written) => {
                    drop(written);
                    continue;
                }
            },
            _ = alive.tick() => ToHost::Alive,
        };
        if writer.write_all(&pipe::encode(&message)).await.is_err() {
            process::die_with_family();
        }
    }
}
