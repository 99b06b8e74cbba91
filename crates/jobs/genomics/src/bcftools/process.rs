//! Running bcftools with all of its files in memory.

use std::{
    fs::File,
    io::{self, ErrorKind, PipeReader, Read, Seek, Write},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::symlink,
    },
    path::{Path, PathBuf},
    process::{self, Child, Command},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{MemfdFlags, memfd_create};

/// The name of the only contig that `bcftools mpileup` sees.
pub const CONTIG: &str = "slice";

/// A running bcftools, which is killed if dropped.
pub struct Bcftools {
    child: Child,
    stderr: File,
}

/// The first line of `bcftools --version`.
pub fn version() -> Result<String> {
    let output = Command::new("bcftools").arg("--version").output().context(MISSING)?;
    ensure!(output.status.success(), "`bcftools --version` failed: {}", output.status);
    Ok(String::from_utf8_lossy(&output.stdout).lines().next().unwrap_or_default().to_owned())
}

/// Fails if this node's bcftools is not the one that the job was `planned` with.
pub fn check_version(planned: &str) -> Result<()> {
    let found = version()?;
    ensure!(
        found == planned,
        "this host has {found}, and the job was planned with {planned}: put the same on every PATH"
    );
    Ok(())
}

impl Bcftools {
    /// Gives it with its output.
    pub fn start(command: Command, input: OwnedFd) -> Result<(Self, PipeReader)> {
        let (stderr, (output, their_output)) = (in_memory(&[])?, io::pipe()?);
        let streams = [input, their_output.into(), stderr.try_clone()?.into()];
        let child = logstep_io::process::spawn(command, streams.map(Some)).context(MISSING)?;
        Ok((Self { child, stderr }, output))
    }

    /// Waits for it to end, and fails with what it said if it did.
    pub fn wait(mut self) -> Result<()> {
        let status = self.child.wait()?;
        if status.success() {
            return Ok(());
        }
        let mut said = Vec::new();
        self.stderr.rewind()?;
        (&self.stderr).take(4096).read_to_end(&mut said)?;
        bail!("bcftools failed ({status}): {}", String::from_utf8_lossy(&said).trim())
    }
}

impl Drop for Bcftools {
    fn drop(&mut self) {
        // Both fail only if it is gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

const FASTA: &str = ".bcftools-slice.fa";
const MISSING: &str = "cannot run bcftools: install it on every node, or use `--caller builtin`";

/// A FASTA file and its index, in memory.
///
/// bcftools finds one by the other's name. So two links beside the shared files lead to descriptors
/// 8 and 9 of whoever follows them. All calls use the same two, and a killed node leaves nothing.
pub struct Reference {
    pub path: PathBuf,
    files: [File; 2],
}

impl Reference {
    pub fn new(bases: &[u8], shared_dir: &Path) -> Result<Self> {
        let (title, length) = (format!(">{CONTIG}\n"), bases.len());
        let index = format!("{CONTIG}\t{length}\t{}\t{length}\t{}\n", title.len(), length + 1);
        let files =
            [in_memory(&[title.as_bytes(), bases, b"\n"])?, in_memory(&[index.as_bytes()])?];
        let path = shared_dir.join(FASTA);
        link_once("/proc/self/fd/8", &path)?;
        link_once("/proc/self/fd/9", &path.with_added_extension("fai"))?;
        Ok(Self { path, files })
    }

    /// A bcftools that finds these two files at `path`.
    pub fn bcftools(&self) -> Command {
        let [fasta, index] = self.files.each_ref().map(path_of);
        let script = format!(r#"exec bcftools "$@" 8<{fasta} 9<{index}"#);
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &script, "sh"]);
        command
    }
}

fn link_once(target: &str, link: &Path) -> Result<()> {
    // A look costs the file server less than a refusal does.
    if link.read_link().is_err()
        && let Err(error) = symlink(target, link)
        && error.kind() != ErrorKind::AlreadyExists
    {
        return Err(error).with_context(|| format!("cannot create {}", link.display()));
    }
    Ok(())
}

/// A path by which another process can open `file`.
pub fn path_of(file: &File) -> String {
    format!("/proc/{}/fd/{}", process::id(), file.as_raw_fd())
}

pub fn in_memory(pieces: &[&[u8]]) -> Result<File> {
    let mut file = File::from(memfd_create("bcftools", MemfdFlags::CLOEXEC)?);
    pieces.iter().try_for_each(|piece| file.write_all(piece))?;
    Ok(file)
}
