//! Has a command's shell load `reaper.c`. `stages.bash` then takes it out of the environment again.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    os::fd::AsRawFd,
    process::Command,
    sync::OnceLock,
};

use rustix::fs::{MemfdFlags, memfd_create};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/reaper.so"));

pub fn load_into(bash: &mut Command) -> io::Result<()> {
    // It is served from this process's memory, since a host may have nowhere to write it.
    static SERVED: OnceLock<File> = OnceLock::new();
    let file = match SERVED.get() {
        Some(file) => file,
        None => {
            let mut file = File::from(memfd_create("logstep-reaper", MemfdFlags::CLOEXEC)?);
            file.write_all(LIBRARY)?;
            SERVED.get_or_init(|| file)
        }
    };
    let path = fs::canonicalize("/proc/self/fd")?.join(file.as_raw_fd().to_string());
    let mut preloads = env::var_os("LD_PRELOAD").unwrap_or_default();
    preloads.extend([":".as_ref(), path.as_os_str()]);
    bash.env("LD_PRELOAD", preloads).env("_ls_reaper", path);
    Ok(())
}
