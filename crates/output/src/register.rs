//! Knowing that nobody can write to a joined file any more.
//!
//! A writer that is lost may only be paused, with the file open. Nothing takes an open file from a process, so such a
//! file must never be published. Each try at a file therefore has a *register*, which is a folder. A writer opens the
//! file, signs in with an empty file there, writes, closes, and signs out.
//!
//! The leader *closes* the register by removing it. Storage allows that only while it is empty, and nobody can sign in
//! afterwards. The leader signs out a writer whose port is shut, since that one is dead. If any other stays, the
//! file is begun again as a new one.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context as _, Result};
use logstep_api::parallel;
use logstep_io::{
    fs::{self, File},
    process, thread,
    time::Instant,
};
use logstep_state::{files, life};
use logstep_store::{
    retry::Outlast,
    run::Error,
    storage::{ensure_dir, is_trouble, patiently},
};
use logstep_timing::{HICCUP, POLL, SILENCE};
use xxhash_rust::xxh3::xxh3_64;

/// A writer is waited for as long as it would take to join its file again at this rate.
const BYTES_A_SECOND: u64 = 16 << 20;

/// The writers of one try at a file.
#[derive(Clone)]
pub struct Register {
    path: PathBuf,
    /// No other try has it.
    pub number: u64,
}

/// Says that a writer has the file open.
pub struct Signature {
    path: PathBuf,
}

/// What came of removing a register.
enum Closing {
    Closed,
    /// It has these signatures, as far as this host can see.
    Held(Vec<PathBuf>),
    /// Another leader has removed it, and may have given the file other writers.
    Gone,
}

impl Register {
    /// That of the try of this `number`, `beside` a staging folder or a second name of the same epoch.
    pub fn new(number: u64, beside: &Path) -> Self {
        Self { path: files::register_path(beside, number), number }
    }

    /// That of the try whose file has this second name while it is [begun](super::begun).
    pub fn of(begun: &Path) -> Self {
        let parsed = begun.file_name().and_then(|name| files::parse_begun(name.to_str()?));
        Self::new(parsed.map_or(0, |(_, number)| number), begun)
    }

    pub fn open(&self) -> Result<()> {
        patiently(|| ensure_dir(&self.path))
            .with_context(|| format!("cannot create {}", self.path.display()))
    }

    /// For the node at an `address`, once it has opened the file. It fails if the register is closed.
    pub fn sign_in(&self, address: SocketAddr) -> Result<Signature, Error> {
        let name = format!("{address}_{}_{:x}", machine_of(address), fastrand::u64(..));
        let path = self.path.join(name);
        match patiently(|| File::options().write(true).create(true).truncate(false).open(&path)) {
            Ok(_) => Ok(Signature { path }),
            Err(cause) => Err(Error::Io { action: "create", path, cause }),
        }
    }

    /// Removes it with its signatures, for a file that is given up.
    pub fn discard(&self) -> Result<()> {
        let may_pass = |it: &io::Error| it.kind() == ErrorKind::DirectoryNotEmpty || is_trouble(it);
        fs::if_present(Outlast::Moment.errors(may_pass, || fs::remove_dir_all(&self.path)))
            .map(drop)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }

    fn try_to_close(&self) -> io::Result<Closing> {
        if !patiently(|| fs::try_exists(&self.path))? {
            return Ok(Closing::Gone);
        }
        // NFS may fail a call that it has carried out.
        match fs::if_present(patiently(|| fs::remove_dir(&self.path))) {
            Ok(_) => Ok(Closing::Closed),
            Err(it)
                if matches!(it.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists) =>
            {
                files::list(&self.path, |_| true).map(Closing::Held)
            }
            Err(error) => Err(error),
        }
    }
}

impl Signature {
    /// Call this once the file is closed.
    pub fn sign_out(self) -> Result<(), Error> {
        let removed = fs::if_present(patiently(|| fs::remove_file(&self.path)));
        removed.map(drop).map_err(|cause| Error::Io { action: "remove", path: self.path, cause })
    }

    /// Where its writer listens, unless that address means another machine here.
    fn address(&self) -> Option<SocketAddr> {
        let mut fields = self.path.file_name()?.to_str()?.split('_');
        let address = fields.next()?.parse().ok()?;
        (fields.next()? == machine_of(address)).then_some(address)
    }
}

/// Closes the `registers` of some files of so many `bytes` in all, and says of each whether nobody can write to its
/// file any more. Writers that have just been recalled get a moment to sign out.
pub fn close_all(registers: &[Register], bytes: u64) -> Result<Vec<bool>> {
    let patience = (HICCUP + Duration::from_secs(bytes / BYTES_A_SECOND)).min(SILENCE / 2);
    let (began, mut are_closed) = (Instant::now(), vec![false; registers.len()]);
    let (mut open, mut asked) = (Vec::from_iter(0..registers.len()), BTreeSet::new());
    loop {
        let closings = parallel::map(&open, |&at| registers[at].try_to_close());
        let mut signatures = Vec::new();
        for (at, closing) in std::mem::take(&mut open).into_iter().zip(closings) {
            match closing
                .with_context(|| format!("cannot remove {}", registers[at].path.display()))?
            {
                Closing::Closed => are_closed[at] = true,
                Closing::Held(paths) => {
                    signatures.extend(paths.into_iter().map(|path| Signature { path }));
                    open.push(at);
                }
                Closing::Gone => {}
            }
        }
        let unasked =
            signatures.iter().filter_map(Signature::address).filter(|&it| asked.insert(it));
        let dead = life::shut_among(unasked.collect())?;
        signatures.retain(|it| it.address().is_some_and(|it| dead.contains(&it)));
        if !signatures.is_empty() {
            files::delete_all(&Vec::from_iter(signatures.into_iter().map(|it| it.path)));
        } else if open.is_empty() || began.elapsed() > patience {
            return Ok(are_closed);
        } else {
            thread::sleep(POLL.having_waited(began.elapsed()));
        }
    }
}

/// Stands for this machine, if the `address` alone does not.
fn machine_of(address: SocketAddr) -> String {
    match address.ip().is_loopback() {
        true => format!("{:x}", xxh3_64(process::machine_name().as_bytes())),
        false => String::new(),
    }
}
