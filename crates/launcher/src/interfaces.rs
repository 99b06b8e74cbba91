//! This machine's network interfaces, fastest first.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashSet},
    fmt, fs,
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, TcpListener, ToSocketAddrs},
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result, ensure};
use nix::{ifaddrs::getifaddrs, net::if_::InterfaceFlags, sys::socket::SockaddrStorage};
use xxhash_rust::xxh3::xxh3_64;

use super::machine_name;

/// Below the range from which the kernel draws ports for outgoing connections.
const JOB_PORTS: std::ops::Range<u16> = 10_000..16_000;

/// How the names of InfiniBand's, Slingshot's and Omni-Path's interfaces start.
const FABRICS: [&str; 3] = ["ib", "hsn", "opa"];

/// The slowest InfiniBand. Older kernels do not give a fabric's speed.
const SLOWEST_FABRIC_MBIT: u32 = 10_000;

/// A working interface, with one of its addresses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interface {
    pub(super) name: String,
    /// Its address.
    pub ip: IpAddr,
    /// The bits of `ip` that name its subnet.
    prefix: u32,
    /// In Mbit/s. It is 0 if unknown, and for a virtual device, whose figure is made up.
    speed: u32,
    /// Whether the machine's name resolves to `ip`.
    pub(super) is_named: bool,
}

impl Interface {
    /// Those that other hosts might reach, fastest first, or else just the one that is `wanted`.
    pub fn usable(wanted: Option<&str>) -> Result<Vec<Self>> {
        let all = Self::all().context("cannot list the network interfaces")?;
        let is_usable = |it: &&Self| wanted.map_or(it.name != "lo", |name| it.name == name);
        let usable: Vec<_> = all.iter().filter(is_usable).cloned().collect();
        if let Some(wanted) = wanted {
            let known: Vec<_> = all.iter().map(|it| format!("{} ({})", it.name, it.ip)).collect();
            let (machine, known) = (machine_name(), known.join(", "));
            ensure!(
                !usable.is_empty(),
                "{machine} has no working interface {wanted}, only {known}"
            );
        }
        Ok(usable)
    }

    /// Orders interfaces by speed. At equal speeds a fabric wins, and then the machine's name.
    pub(super) fn merit(&self) -> (u32, bool, bool) {
        let is_fabric = FABRICS.iter().any(|fabric| self.name.starts_with(fabric));
        let least = if is_fabric { SLOWEST_FABRIC_MBIT } else { 0 };
        (self.speed.max(least), is_fabric, self.is_named)
    }

    pub(super) fn is_faster_than(&self, other: &Self) -> bool {
        self.merit().0 > other.merit().0
    }

    pub(super) fn shares_subnet_with(&self, other: &Self) -> bool {
        self.ip.is_ipv4() == other.ip.is_ipv4()
            && (bits(self.ip) ^ bits(other.ip)).leading_zeros() >= self.prefix
    }

    /// Its name and speed, for people.
    pub fn describe(&self) -> String {
        match self.speed {
            0 => self.name.clone(),
            speed => format!("{} ({} Gbit/s)", self.name, f64::from(speed) / 1e3),
        }
    }

    fn all() -> nix::Result<Vec<Self>> {
        let named: Vec<_> = (machine_name(), 0).to_socket_addrs().into_iter().flatten().collect();
        let working = getifaddrs()?.filter(|it| it.flags.contains(InterfaceFlags::IFF_RUNNING));
        let mut all = Vec::from_iter(working.filter_map(|found| {
            let ip = ip_of(found.address?).filter(|&ip| !is_link_local(ip))?;
            Some(Self {
                ip,
                prefix: bits(ip_of(found.netmask?)?).leading_ones(),
                speed: speed_of(&Path::new("/sys/class/net").join(&found.interface_name)),
                is_named: named.iter().any(|address| address.ip() == ip),
                name: found.interface_name,
            })
        }));
        all.sort_by_key(|it| (Reverse(it.merit()), it.ip.is_ipv6()));
        let mut seen = HashSet::new();
        all.retain(|it| seen.insert(it.name.clone()));
        Ok(all)
    }
}

/// As part of a file's name.
impl fmt::Display for Interface {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, ip, prefix, speed, is_named } = self;
        write!(f, "{ip}+{prefix}+{speed}+{}+{name}", u8::from(*is_named))
    }
}

impl FromStr for Interface {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut fields = text.splitn(5, '+');
        let mut next = || fields.next().context("too few fields");
        let (ip, prefix, speed) = (next()?.parse()?, next()?.parse()?, next()?.parse()?);
        Ok(Self { ip, prefix, speed, is_named: next()? == "1", name: next()?.to_owned() })
    }
}

/// The same for processes that share a loopback interface, and seldom for others. Virtual machines
/// from one snapshot have the same boot id, so their `interfaces` count too.
pub(super) fn machine_id(interfaces: &[Interface]) -> u32 {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
    let namespace = fs::read_link("/proc/thread-self/ns/net").ok();
    let ips: BTreeSet<_> = interfaces.iter().map(|it| it.ip).collect();
    xxh3_64(format!("{boot:?} {namespace:?} {ips:?}").as_bytes()) as u32
}

/// A port that is free on all `interfaces`, as are those after it, which the nodes take. It is
/// derived from the job's id, so that jobs can share a machine.
pub(super) fn free_port(interfaces: &[Interface], job: u64, nodes: u32) -> Result<u16> {
    let ips = || interfaces.iter().map(|it| it.ip).chain([Ipv4Addr::LOCALHOST.into()]);
    let is_in_use = |address: (IpAddr, u16)| {
        TcpListener::bind(address).is_err_and(|it| it.kind() == ErrorKind::AddrInUse)
    };
    let is_free = |port| !ips().any(|ip| is_in_use((ip, port)));
    let mut ports = JOB_PORTS.cycle().skip(job as usize % JOB_PORTS.len()).take(JOB_PORTS.len());
    ports.find(|&port| (port..=port + nodes as u16).all(is_free)).context("no port is free")
}

fn ip_of(address: SockaddrStorage) -> Option<IpAddr> {
    let v6 = address.as_sockaddr_in6().map(|v6| v6.ip().into());
    address.as_sockaddr_in().map(|v4| v4.ip().into()).or(v6)
}

fn is_link_local(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    }
}

/// From the highest bit down, in either version of IP.
fn bits(ip: IpAddr) -> u128 {
    match ip {
        IpAddr::V4(ip) => u128::from(ip.to_bits()) << 96,
        IpAddr::V6(ip) => ip.to_bits(),
    }
}

/// Of the interface with this folder in sysfs.
fn speed_of(folder: &Path) -> u32 {
    let text = fs::read_to_string(folder.join("speed")).unwrap_or_default();
    text.trim().parse().ok().filter(|_| has_hardware(folder)).unwrap_or(0)
}

/// A bond, a VLAN or a bridge has that of the interfaces below it.
fn has_hardware(folder: &Path) -> bool {
    fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| {
        let name = entry.file_name();
        name == "device"
            || name.as_encoded_bytes().starts_with(b"lower_") && has_hardware(&entry.path())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_passed_over_if_a_node_would_find_its_own_in_use() {
        let first = free_port(&[], 4_321, 8).unwrap();
        let _taken = TcpListener::bind((Ipv4Addr::LOCALHOST, first + 8));
        assert_ne!(free_port(&[], 4_321, 8).unwrap(), first);
    }

    #[test]
    fn an_unknown_interface_is_refused_with_the_known_ones() {
        let refusal = Interface::usable(Some("ib99")).unwrap_err().to_string();
        assert!(refusal.contains("ib99") && refusal.contains("lo (127.0.0.1)"), "{refusal}");
    }

    #[test]
    fn only_hardware_has_a_speed() {
        let sysfs = tempfile::tempdir().unwrap();
        let speed = |name: &str, part: &str, text: &str| {
            let folder = sysfs.path().join(name);
            fs::create_dir_all(folder.join(part)).unwrap();
            fs::write(folder.join("speed"), text).unwrap();
            speed_of(&folder)
        };
        assert_eq!(speed("eno1", "device", "1000\n"), 1_000);
        assert_eq!(speed("vlan7", "lower_bond0/lower_ens1/device", "50000\n"), 50_000);
        assert_eq!(speed("cni0", "lower_veth1", "10000\n"), 0);
        assert_eq!(speed("virtio", "device", "-1\n"), 0);
    }
}
