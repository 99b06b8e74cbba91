//! A node's sockets.

use std::{cell::RefCell, collections::HashMap, io, net::Ipv4Addr, time::Duration};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rustix::net::sockopt::{set_socket_recv_buffer_size, set_socket_send_buffer_size};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::{sleep, timeout},
};

use crate::schedule::Duty;

const CHUNK_BYTES: usize = 128 << 10;
const START_LIMIT: Duration = Duration::from_secs(300);
static ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

pub struct Rounds<'a> {
    links: Vec<Vec<(&'a Duty, TcpStream)>>,
    /// Every read lands here, so that it stays in the cache.
    scratch: RefCell<Vec<u8>>,
}

impl<'a> Rounds<'a> {
    pub async fn connect<'h>(
        (host, port): (&str, u16),
        schedule: &'a [Vec<Duty>],
        address: impl Fn(usize) -> (&'h str, u16),
    ) -> Result<Self> {
        let listener = TcpSocket::new_v4()?;
        listener.set_reuseaddr(true)?;
        // Hosts that share a machine are told apart by their loopback addresses.
        let ip = host.parse().ok().filter(Ipv4Addr::is_loopback).unwrap_or(Ipv4Addr::UNSPECIFIED);
        listener.bind((ip, port).into()).with_context(|| format!("port {port}"))?;
        let listener = listener.listen(4096)?;

        let open = async |duty: &Duty| -> io::Result<_> {
            if !duty.dials {
                let mut stream = listener.accept().await?.0;
                return Ok((([stream.read_u32().await?, stream.read_u32().await?], false), stream));
            }
            loop {
                if let Ok(mut stream) = TcpStream::connect(address(duty.peer)).await {
                    stream.write_all(duty.name.map(u32::to_be_bytes).as_flattened()).await?;
                    return Ok(((duty.name, true), stream));
                }
                sleep(Duration::from_millis(200)).await;
            }
        };
        let open_all = |dials| {
            let duties = schedule.iter().flatten().filter(move |duty| duty.dials == dials);
            stream::iter(duties).map(&open).buffer_unordered(16)
        };
        let opened = stream::select(open_all(true), open_all(false)).try_collect();
        let mut streams: HashMap<_, _> =
            timeout(START_LIMIT, opened).await.context("some host never came")??;

        let mut claim = |duty: &'a Duty| {
            let stream = streams.remove(&(duty.name, duty.dials)).context("the hosts differ")?;
            stream.set_nodelay(true)?;
            Ok((duty, stream))
        };
        let links = schedule.iter().map(|round| round.iter().map(&mut claim).collect());
        Ok(Self { links: links.collect::<Result<_>>()?, scratch: vec![0; CHUNK_BYTES].into() })
    }

    /// Shares so many bytes of the kernel's buffers among the links of each round.
    pub fn limit_buffers(&self, bytes: usize) -> io::Result<()> {
        for round in &self.links {
            for (_, stream) in round {
                let share = (bytes / round.len()).max(CHUNK_BYTES);
                set_socket_send_buffer_size(stream, share)?;
                set_socket_recv_buffer_size(stream, share)?;
            }
        }
        Ok(())
    }

    pub async fn exchange(&mut self, bytes: usize) -> io::Result<()> {
        for round in &self.links {
            let swaps = round.iter().map(async |(duty, stream)| {
                let receive = receive(stream, duty.blocks_in * bytes, &self.scratch);
                tokio::try_join!(biased; send(stream, duty.blocks_out * bytes), receive)
            });
            try_join_all(swaps).await?;
        }
        Ok(())
    }

    /// The longest of all nodes' times. It serves as a barrier too.
    pub async fn slowest(&mut self, time: Duration) -> io::Result<Duration> {
        let mut nanos = time.as_nanos() as u64;
        for round in &mut self.links {
            for (_, stream) in round.iter_mut().filter(|(duty, _)| duty.blocks_out > 0) {
                stream.write_u64(nanos).await?;
            }
            for (_, stream) in round.iter_mut().filter(|(duty, _)| duty.blocks_in > 0) {
                nanos = nanos.max(stream.read_u64().await?);
            }
        }
        Ok(Duration::from_nanos(nanos))
    }
}

async fn send(stream: &TcpStream, mut left: usize) -> io::Result<()> {
    while left > 0 {
        stream.writable().await?;
        left -= progress(stream.try_write(&ZEROS[..left.min(CHUNK_BYTES)]))?;
    }
    Ok(())
}

async fn receive(stream: &TcpStream, mut left: usize, to: &RefCell<Vec<u8>>) -> io::Result<()> {
    while left > 0 {
        stream.readable().await?;
        left -= progress(stream.try_read(&mut to.borrow_mut()[..left.min(CHUNK_BYTES)]))?;
    }
    Ok(())
}

fn progress(moved: io::Result<usize>) -> io::Result<usize> {
    match moved {
        Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        moved => moved,
    }
}
