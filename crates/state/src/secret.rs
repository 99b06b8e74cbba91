//! The job's secret, in a file that only its owner can read.

use std::{
    io::{self, ErrorKind, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use logstep_io::{
    fs::{self, File},
    process::random_bytes,
    thread,
};
use logstep_net::Secret;
use logstep_store::{
    storage::{create_dir_durably, is_listed, patiently},
    stuck::write_until_it_returns,
};
use logstep_timing::{DATE_LAG, LOG_RETRY};

use crate::ownership::{self, DRAFT};

/// The file's first line. It tells a state folder from one with some other file of that name.
const MAGIC: &[u8] = b"logstep secret\n";

/// Reads the secret of a state folder that has been [claimed](ownership::claim). Of the hosts that find none, one creates it.
pub fn obtain(state: &Path) -> Result<Secret> {
    let path = state.join("secret");
    // "Not found" can be stale, even just after our own link found the name taken.
    for pause in [Duration::ZERO].into_iter().chain(LOG_RETRY.pauses()) {
        if let Some(secret) = find(state)? {
            return Ok(secret);
        }
        thread::sleep(pause);
        ownership::claim(state)?;
        match ownership::check_is_free(state) {
            Ok(()) => offer(state, Secret::new(random_bytes()?))?,
            // Another host has made the secret and much else meanwhile.
            Err(_) if is_listed(&path)? => {}
            // This host's cache may still show a folder that was removed a moment ago.
            Err(_) if pause < DATE_LAG / 2 => {}
            Err(refusal) => return find(state)?.ok_or(refusal),
        }
    }
    bail!("{} was created, but cannot be found", path.display())
}

/// Reads the secret of a state folder, if it has one.
pub fn find(state: &Path) -> Result<Option<Secret>> {
    let path = state.join("secret");
    let read = || {
        let file = File::options().read(true).no_follow().open(&path)?;
        let found = file.metadata()?;
        let has_the_size = found.is_file() && found.len() == MAGIC.len() as u64 + 32;
        Ok((found.mode, if has_the_size { file.read_all()? } else { Vec::new() }))
    };
    let name = path.display();
    let (mode, bytes) = match patiently(read) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {name}"))?,
    };
    let Some(secret) = bytes.strip_prefix(MAGIC).and_then(|it| it.try_into().ok()) else {
        ownership::check_is_free(state)?;
        bail!("the job's secret {name} is damaged: remove it, and a new one will be made");
    };
    ensure!(
        mode & 0o077 == 0,
        "other users have access to the job's secret {name}: remove it, and a new one will be made"
    );
    Ok(Some(Secret::new(secret)))
}

/// Gives a state folder this secret, unless it has one already.
fn offer(state: &Path, secret: Secret) -> Result<()> {
    write(state, secret)
        .with_context(|| format!("cannot write in the state folder {}", state.display()))
}

/// The file gets its name only once it is complete.
fn write(state: &Path, secret: Secret) -> io::Result<()> {
    create_dir_durably(state)?;
    let folder = state.to_owned();
    let draft = write_until_it_returns(move || {
        let draft = folder.join(format!("{DRAFT}{:016x}", u64::from_le_bytes(random_bytes()?)));
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        let written =
            file.write_all(&[MAGIC, &secret.to_bytes()].concat()).and_then(|()| file.sync_all());
        written.inspect_err(|_| _ = fs::remove_file(&draft)).map(|()| draft)
    })?;
    let linked = fs::hard_link(&draft, state.join("secret"));
    let _ = fs::remove_file(&draft);
    match linked {
        // The draft is gone if other hosts have finished the job meanwhile, and cleared up.
        Err(error) if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {
            Ok(())
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn hosts_that_race_end_up_with_one_private_secret() {
        let dir = tempfile::tempdir().unwrap();
        let state = dir.path().join("state");
        let secrets: Vec<_> = std::thread::scope(|scope| {
            let hosts: Vec<_> = (0..8)
                .map(|_| scope.spawn(|| postcard::to_stdvec(&obtain(&state).unwrap()).unwrap()))
                .collect();
            hosts.into_iter().map(|host| host.join().unwrap()).collect()
        });
        assert!(secrets.iter().all(|secret| *secret == secrets[0]));
        assert_eq!(fs::read_dir(&state).unwrap().count(), 1);
        assert_eq!(fs::metadata(state.join("secret")).unwrap().permissions().mode() & 0o777, 0o600);
    }

    #[test]
    fn the_stub_that_glusterfs_shows_of_a_new_secret_is_not_taken_for_a_strangers_file() {
        let dir = tempfile::tempdir().unwrap();
        let stub = fs::File::create(dir.path().join("secret")).unwrap();
        stub.set_permissions(PermissionsExt::from_mode(0o1000)).unwrap();
        // Only root can open it.
        assert!(logstep_io::fs::user() != 0 || find(dir.path()).unwrap().is_none());
    }

    #[test]
    fn a_secret_that_others_can_read_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        obtain(dir.path()).unwrap();
        fs::set_permissions(dir.path().join("secret"), PermissionsExt::from_mode(0o640)).unwrap();
        assert!(obtain(dir.path()).unwrap_err().to_string().contains("other users"));
    }
}
