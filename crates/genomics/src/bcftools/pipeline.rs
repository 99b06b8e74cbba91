//! The two bcftools processes of one region.

use std::{
    fs::File,
    io::{ErrorKind, Read, Seek, Write},
    os::{fd::AsRawFd, unix::fs::symlink},
    path::{Path, PathBuf},
    process::{self, Child, ChildStdin, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};

/// The name of the only contig that bcftools sees.
pub const CONTIG: &str = "slice";

/// `bcftools mpileup | bcftools call`, killed if dropped.
pub struct Pipeline {
    steps: [Step; 2],
    complaints: File,
    _reference: Reference,
}

/// The first line of `bcftools --version`.
pub fn version() -> Result<String> {
    let output = Command::new("bcftools").arg("--version").output().context(MISSING)?;
    ensure!(output.status.success(), "`bcftools --version` failed: {}", output.status);
    Ok(String::from_utf8_lossy(&output.stdout).lines().next().unwrap_or_default().to_owned())
}

impl Pipeline {
    /// Starts on a contig of `bases`. It takes sorted SAM, and gives VCF for every covered position.
    pub fn start(bases: &[u8], shared_dir: &Path) -> Result<(Self, ChildStdin, ChildStdout)> {
        let reference =
            Reference::new(bases, shared_dir).context("cannot hand bcftools the reference")?;
        let complaints = in_memory(&[])?;
        let start = |command: &mut Command, input: Stdio| {
            let command =
                command.stdin(input).stdout(Stdio::piped()).stderr(complaints.try_clone()?);
            command.spawn().map(Step).context(MISSING)
        };
        // The sieve has limited the depth, without bcftools' bunching.
        let mut mpileup = reference.bcftools();
        mpileup.args(["mpileup", "-Ou", "-a", "AD", "-d", "100000", "-L", "100000", "-f"]);
        let mut first = start(mpileup.arg(&reference.path).arg("-"), Stdio::piped())?;
        let between = first.0.stdout.take().context(NO_PIPE)?;
        let mut call = Command::new("bcftools");
        let mut second = start(call.args(["call", "-m", "-A", "-f", "GQ", "-"]), between.into())?;

        let ends = first.0.stdin.take().zip(second.0.stdout.take());
        let (input, output) = ends.context(NO_PIPE)?;
        Ok((Self { steps: [first, second], complaints, _reference: reference }, input, output))
    }

    /// Waits for both processes, and fails with what they said if either did.
    pub fn wait(mut self) -> Result<()> {
        let [first, second] = &mut self.steps;
        let statuses = [first.0.wait()?, second.0.wait()?];
        let Some(status) = statuses.iter().find(|status| !status.success()) else { return Ok(()) };
        let mut said = Vec::new();
        self.complaints.rewind()?;
        self.complaints.take(4096).read_to_end(&mut said)?;
        anyhow::bail!("bcftools failed ({status}): {}", String::from_utf8_lossy(&said).trim())
    }
}

const FASTA: &str = ".bcftools-slice.fa";
const MISSING: &str = "cannot run bcftools: install it on every node, or use `--caller builtin`";
const NO_PIPE: &str = "bcftools has no pipe";

struct Step(Child);

impl Drop for Step {
    fn drop(&mut self) {
        // Both fail only if it is gone already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A FASTA file and its index, in memory.
///
/// bcftools finds one by the other's name. So two links beside the shared files lead to descriptors
/// 8 and 9 of whoever follows them. All calls use the same two, and a killed node leaves nothing.
struct Reference {
    path: PathBuf,
    files: [File; 2],
}

impl Reference {
    fn new(bases: &[u8], shared_dir: &Path) -> Result<Self> {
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
    fn bcftools(&self) -> Command {
        let [fasta, index] = self.files.each_ref().map(File::as_raw_fd);
        let ours = format!("/proc/{}/fd", process::id());
        let script = format!(r#"exec bcftools "$@" 8<{ours}/{fasta} 9<{ours}/{index}"#);
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &script, "sh"]);
        command
    }
}

fn link_once(target: &str, link: &Path) -> Result<()> {
    // A look costs the file server less than a refusal does.
    if !link.is_symlink()
        && let Err(error) = symlink(target, link)
        && error.kind() != ErrorKind::AlreadyExists
    {
        return Err(error).with_context(|| format!("cannot create {}", link.display()));
    }
    Ok(())
}

fn in_memory(pieces: &[&[u8]]) -> Result<File> {
    let mut file = File::from(memfd_create("bcftools", MemfdFlags::CLOEXEC)?);
    pieces.iter().try_for_each(|piece| file.write_all(piece))?;
    Ok(file)
}
