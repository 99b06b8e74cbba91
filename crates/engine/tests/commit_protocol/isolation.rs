//! A host of the model has no other processes and no links, and nobody reads what it prints.

use std::{
    any::Any,
    io,
    net::{IpAddr, SocketAddr},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use logstep_io::traits::*;

pub struct Isolation;

impl Transport for Isolation {
    fn listen(&self, _: SocketAddr) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(Self))
    }

    fn connect(
        &self,
        _: IpAddr,
        _: SocketAddr,
        _: Duration,
    ) -> Pin<Box<dyn Future<Output = io::Result<Box<dyn Connection>>> + Send>> {
        unreachable!()
    }
}

impl Listener for Isolation {
    fn address(&self) -> io::Result<SocketAddr> {
        Ok(([127, 0, 0, 1], 1).into())
    }

    fn poll_accept(&self, _: &mut Context<'_>) -> Poll<io::Result<Box<dyn Connection>>> {
        Poll::Pending
    }
}

impl Processes for Isolation {
    fn command_line(&self) -> Vec<std::ffi::OsString> {
        Vec::new()
    }

    fn channel_to_parent(&self) -> io::Result<Option<Channel>> {
        unreachable!()
    }

    fn parent_id(&self) -> u32 {
        1
    }

    fn children(&self) -> io::Result<Box<dyn Children>> {
        unreachable!()
    }

    fn guard_descendants(&self) -> io::Result<Box<dyn Any>> {
        unreachable!()
    }

    fn die_with_family(&self) -> ! {
        unreachable!()
    }

    fn catch(&self, _: Signal) -> io::Result<Box<dyn Signals>> {
        unreachable!()
    }

    fn vitals(&self, _: u32) -> Option<Vitals> {
        unreachable!()
    }

    fn machine_name(&self) -> String {
        "model".into()
    }

    fn shows_its_files(&self, _: u32) -> bool {
        true
    }

    fn has_dying_namesake(&self) -> bool {
        unreachable!()
    }

    fn resident_bytes(&self) -> u64 {
        unreachable!()
    }

    fn write_stderr(&self, _: &str) {}

    fn stderr_is_terminal(&self) -> bool {
        unreachable!()
    }

    fn fill_random(&self, _: &mut [u8]) -> io::Result<()> {
        unreachable!()
    }
}
