//! The kernel's counts of a TCP connection. No safe wrapper has the fields that Linux 4.10 added.

#![allow(unsafe_code)]

use std::{
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt, socklen_t};

use crate::traits::Delivery;

// Offsets in `struct tcp_info`. They are the same on every architecture, since fields are only ever
// added at its end.
const TOTAL_RETRANS: usize = 100;
const BYTES_ACKED: usize = 120;
const DATA_SEGS_OUT: usize = 156;
const BUSY_TIME: usize = 168;
const RWND_LIMITED: usize = 176;
const SIZE: usize = 184;

/// Gives nothing on a kernel that is too old to time its connections.
pub fn delivery(socket: &impl AsFd) -> Option<Delivery> {
    let (mut info, mut size, socket) = ([0u8; SIZE], SIZE as socklen_t, socket.as_fd().as_raw_fd());
    // SAFETY: the descriptor is open, and the kernel writes at most `size` bytes to `info`.
    let status =
        unsafe { getsockopt(socket, IPPROTO_TCP, TCP_INFO, info.as_mut_ptr().cast(), &mut size) };
    let info = info.get(..size as usize).filter(|_| status == 0)?;
    let u32_at = |at: usize| Some(u32::from_ne_bytes(*info.get(at..)?.first_chunk()?));
    let u64_at = |at: usize| Some(u64::from_ne_bytes(*info.get(at..)?.first_chunk()?));
    Some(Delivery {
        bytes: u64_at(BYTES_ACKED)?,
        busy: Duration::from_micros(u64_at(BUSY_TIME)?.saturating_sub(u64_at(RWND_LIMITED)?)),
        segments: u32_at(DATA_SEGS_OUT)?,
        retransmitted: u32_at(TOTAL_RETRANS)?,
    })
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn it_counts_what_the_peer_has_acknowledged() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, before) = (listener.accept().unwrap().0, delivery(&sender).unwrap());
        sender.write_all(&[7; 10_000]).unwrap();
        receiver.read_exact(&mut [0; 10_000]).unwrap();
        // The answer carries the acknowledgement.
        receiver.write_all(&[1]).unwrap();
        sender.read_exact(&mut [0]).unwrap();
        let sent = delivery(&sender).unwrap().since(before);
        assert!(sent.bytes == 10_000 && sent.segments > sent.retransmitted, "{sent:?}");
    }
}
