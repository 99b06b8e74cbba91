//! Telling whether a launch was on this machine, so that its loopback address leads here.
//!
//! A name does not tell, since containers and virtual machines may share one.

use std::{path::Path, time::Duration};

use logstep_io::{fs, process::machine_name};

use crate::date::unix_ms;

/// A kernel since its start, and one of its network namespaces. What Linux does not say is empty.
pub struct Machine {
    name: String,
    boot: String,
    network: String,
    /// When the kernel was started.
    boot_unix_ms: u64,
}

impl Machine {
    pub fn own() -> Self {
        let text_of = |path: &str| {
            String::from_utf8_lossy(&fs::read(Path::new(path)).unwrap_or_default())
                .trim()
                .to_owned()
        };
        let uptime = text_of("/proc/uptime").split('.').next().and_then(|it| it.parse().ok());
        let uptime = Duration::from_secs(uptime.unwrap_or(0));
        let network = fs::read_link(Path::new("/proc/thread-self/ns/net")).unwrap_or_default();
        Self {
            name: machine_name(),
            boot: text_of("/proc/sys/kernel/random/boot_id"),
            network: network.display().to_string(),
            boot_unix_ms: unix_ms().saturating_sub(uptime.as_millis() as u64),
        }
    }

    /// What a launch records, and a refusal shows.
    pub fn description(&self) -> String {
        let Self { name, boot, network, .. } = self;
        match boot.is_empty() || network.is_empty() {
            true => name.clone(),
            false => format!("{name} (boot {boot}, {network})"),
        }
    }

    /// Whether the one that a launch has `described` is known to have another name.
    pub fn has_other_name_than(&self, described: &str) -> bool {
        !described.is_empty() && described.split(" (boot ").next() != Some(&self.name)
    }

    /// Whether it only shares its name with the one `described` by a launch at this time. If it has been started since,
    /// it is taken for the same after a restart.
    pub fn is_namesake_of(&self, described: &str, launch_unix_ms: u64) -> bool {
        let own = self.description();
        let theirs = described.strip_prefix(&format!("{} (boot ", self.name));
        match theirs.filter(|_| own != self.name).and_then(|it| it.split_once(", ")) {
            Some((boot, _)) if boot == self.boot => described != own,
            Some(_) => self.boot_unix_ms < launch_unix_ms,
            None => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_namesake_is_told_from_the_same_machine_and_from_its_restart() {
        let machine = |name: &str, boot: &str, network: &str| Machine {
            name: name.into(),
            boot: boot.into(),
            network: network.into(),
            boot_unix_ms: 100,
        };
        let own = machine("n1", "a", "net:[1]");
        let is_namesake =
            |boot, network, at| own.is_namesake_of(&machine("n1", boot, network).description(), at);
        assert!(!is_namesake("a", "net:[1]", 200) && is_namesake("a", "net:[2]", 200));
        assert!(is_namesake("b", "net:[1]", 200) && !is_namesake("b", "net:[1]", 50));
        // Earlier releases have recorded a name, or nothing.
        let described = [&own.description(), "n1", "n2", ""];
        assert_eq!(described.map(|it| own.has_other_name_than(it)), [false, false, true, false]);
        assert!(!described.iter().any(|it| own.is_namesake_of(it, 200)));
    }
}
