//! A host of the model has no other processes, and nobody reads what it prints.

use std::{any::Any, io};

use logstep_io::traits::*;

pub struct NoProcesses;

impl Processes for NoProcesses {
    fn command_line(&self) -> Vec<std::ffi::OsString> {
        Vec::new()
    }

    fn channel_to_parent(&self) -> io::Result<Option<Channel>> {
        unreachable!()
    }

    fn parent_id(&self) -> u32 {
        unreachable!()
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

    fn shows_its_files(&self, _: u32) -> bool {
        unreachable!()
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
