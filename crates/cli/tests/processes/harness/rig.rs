//! Drives `rig/rig.sh`: hosts in network namespaces around a real, throttled file server.

use std::{
    env,
    path::PathBuf,
    process::{self, Command, Output},
    thread,
};

use tempfile::TempDir;

use super::{Host, Job, machine};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../rig/rig.sh");

pub struct Rig {
    dir: String,
    addresses: String,
    _parent: TempDir,
}

impl Rig {
    /// Nothing, without root.
    pub fn up(hosts: usize) -> Option<Self> {
        if !machine::have_root() {
            return None;
        }
        machine::set_apart();
        let _parent = TempDir::with_prefix_in("rig.", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let dir = _parent.path().join("rig").to_str().unwrap().to_owned();
        let mut rig = Self { dir, addresses: String::new(), _parent };
        let Output { status, stdout, stderr } = rig.script(&format!("up {hosts} 400"));
        let said = String::from_utf8_lossy(&stderr);
        assert!(status.success(), "the rig did not start, so logstep was not tested: {said}");
        rig.addresses = String::from_utf8(stdout).unwrap().trim().to_owned();
        Some(rig)
    }

    /// The folder that every host mounts.
    pub fn shared(&self) -> PathBuf {
        format!("{}/shared", self.dir).into()
    }

    /// Runs one of the script's commands, such as `cut 0 1,2`, and returns what it prints.
    #[track_caller]
    pub fn act(&self, action: &str) -> String {
        let output = self.script(action);
        assert!(output.status.success(), "{action}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Starts the job on one of the rig's hosts.
    pub fn start(&self, job: &Job, host: usize, options: &str) -> Host {
        let options = format!("--hosts {} --host-index {host} {options}", self.addresses);
        self.start_alone(job, host, &options)
    }

    /// Starts the job on a host without telling it of the others.
    pub fn start_alone(&self, job: &Job, host: usize, options: &str) -> Host {
        job.start_under(&[SCRIPT, "exec", &self.dir, &host.to_string()], options)
    }

    fn script(&self, action: &str) -> Output {
        let mut words = action.split(' ');
        let mut command = Command::new(SCRIPT);
        command.args(words.next()).arg(&self.dir).args(words);
        command.env("RIG_OWNER", process::id().to_string()).output().unwrap()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if thread::panicking() {
            // Keep the state as evidence.
            self.script("heal");
            let kept = self._parent.path().with_added_extension("state");
            let mut copy = Command::new("cp");
            if copy.arg("-a").arg(self.shared().join("out.state")).arg(&kept).output().is_ok() {
                eprintln!("kept {}", kept.display());
            }
        }
        self.script("down");
    }
}
