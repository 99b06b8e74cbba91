//! Chooses the address that a host listens on, when `--hosts` does not give it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};

use anyhow::{Context, Result};
use nix::{ifaddrs::getifaddrs, net::if_::InterfaceFlags};

use super::machine_name;
use crate::options::ClusterOptions;

/// Below the range from which the kernel draws ports for outgoing connections.
const JOB_PORTS: std::ops::Range<u16> = 10_000..16_000;

/// Chooses this host's address. Unless the user names a port, it is derived from the job's id, so
/// that jobs can share a machine. The nodes take the ports after it.
pub(super) fn choose(options: &ClusterOptions, job: u64, nodes: u32) -> Result<SocketAddr> {
    let interfaces = interfaces().context("cannot list the network interfaces")?;
    let ip = match &options.interface {
        Some(name) => of_interface(&interfaces, name)?,
        None => usual(&interfaces),
    };
    let ports = JOB_PORTS.cycle().skip(job as usize % JOB_PORTS.len()).take(JOB_PORTS.len());
    let is_free = |port| TcpListener::bind((ip, port)).is_ok();
    let free = || ports.into_iter().find(|&port| (port..=port + nodes as u16).all(is_free));
    let port = options.port.or_else(free).with_context(|| format!("no port of {ip} is free"))?;
    Ok(SocketAddr::new(ip, port))
}

/// If several hosts all have the same IP address, and so are one machine, gives each the loopback
/// address of its rank.
pub(super) fn separate_on_loopback(roster: &mut [SocketAddr], ranks: impl Iterator<Item = u32>) {
    if roster.len() > 1 && roster.iter().all(|host| host.ip() == roster[0].ip()) {
        for (host, rank) in roster.iter_mut().zip(ranks) {
            host.set_ip(
                Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits().wrapping_add(rank)).into(),
            );
        }
    }
}

fn of_interface(interfaces: &[(String, IpAddr)], wanted: &str) -> Result<IpAddr> {
    interfaces.iter().find(|(name, _)| name == wanted).map(|&(_, ip)| ip).with_context(|| {
        let known: Vec<_> = interfaces.iter().map(|(name, ip)| format!("{name} ({ip})")).collect();
        format!("{} has no working interface {wanted}, only {}", machine_name(), known.join(", "))
    })
}

/// The address that the machine's name resolves to, or else the first that is not loopback.
fn usual(interfaces: &[(String, IpAddr)]) -> IpAddr {
    let named: Vec<_> = (machine_name(), 0).to_socket_addrs().into_iter().flatten().collect();
    let outward = interfaces.iter().map(|&(_, ip)| ip).filter(|ip| !ip.is_loopback());
    let unnamed = |ip: &IpAddr| named.iter().all(|address| address.ip() != *ip);
    outward.min_by_key(unnamed).unwrap_or(Ipv4Addr::LOCALHOST.into())
}

/// The addresses of the interfaces that work, IPv4 first.
fn interfaces() -> nix::Result<Vec<(String, IpAddr)>> {
    let working = getifaddrs()?.filter(|found| found.flags.contains(InterfaceFlags::IFF_RUNNING));
    let addressed = working.filter_map(|found| {
        let address = found.address?;
        let v6 =
            address.as_sockaddr_in6().map(|v6| v6.ip()).filter(|ip| !ip.is_unicast_link_local());
        let ip = address.as_sockaddr_in().map(|v4| v4.ip().into()).or(v6.map(IpAddr::from))?;
        Some((found.interface_name, ip))
    });
    let mut interfaces: Vec<(String, IpAddr)> = addressed.collect();
    interfaces.sort_by_key(|(_, ip)| ip.is_ipv6());
    Ok(interfaces)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(interface: &str) -> Result<SocketAddr> {
        choose(
            &ClusterOptions { interface: Some(interface.into()), ..Default::default() },
            4_321,
            8,
        )
    }

    #[test]
    fn a_port_is_passed_over_if_a_node_would_find_its_own_in_use() {
        let first = on("lo").unwrap();
        let _taken = TcpListener::bind((first.ip(), first.port() + 8));
        assert!(first.ip().is_loopback() && on("lo").unwrap() != first);
    }

    #[test]
    fn an_unknown_interface_is_refused_with_the_known_ones() {
        let refusal = on("ib99").unwrap_err().to_string();
        assert!(refusal.contains("ib99") && refusal.contains("lo (127.0.0.1)"), "{refusal}");
    }
}
