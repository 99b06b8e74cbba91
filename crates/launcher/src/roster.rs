//! From a list of hosts to their addresses.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    thread,
};

use anyhow::{Context, Result, bail, ensure};

use super::{HostEntry, hostlist, machine_name};

/// Below the range from which the kernel draws ports for outgoing connections.
const DEFAULT_PORT: u16 = 7450;

/// Each name may cost a round trip to a name server.
const RESOLVERS: usize = 16;

/// Builds the roster from `--hosts`, `--host-index` and `--port`.
pub(super) fn from_list(list: &str, index: Option<usize>, port: Option<u16>) -> Result<HostEntry> {
    let entries = hostlist::expand(list)?;
    let port = port.unwrap_or(DEFAULT_PORT);
    let hosts = entries.iter().map(|entry| split_port(entry, port)).collect::<Result<Vec<_>>>()?;
    let index = index.map_or_else(|| find_this_machine(&hosts), Ok)?;
    let count = hosts.len();
    ensure!(index < count, "--host-index is {index}, but --hosts has entries 0 to {}", count - 1);

    let mut roster = resolve_all(&hosts)?;
    if hosts[index].0.parse::<IpAddr>().is_err() {
        leave_loopback(&mut roster, index)?;
    }
    let mut seen = HashMap::new();
    for (entry, address) in entries.iter().zip(&roster) {
        if let Some(other) = seen.insert(address, entry) {
            bail!("`{other}` and `{entry}` in --hosts are both {address}: give each its own port");
        }
    }
    Ok(HostEntry { roster, index, names: entries, is_left_out: false })
}

fn split_port(entry: &str, default: u16) -> Result<(&str, u16)> {
    match entry.rsplit_once(':') {
        Some((name, port)) if entry.parse::<Ipv6Addr>().is_err() => {
            let port = port.parse().ok().filter(|&port| port > 0);
            let port = port.with_context(|| format!("`{entry}` in --hosts has a bad port"))?;
            Ok((name.trim_matches(['[', ']']), port))
        }
        _ => Ok((entry, default)),
    }
}

fn find_this_machine(hosts: &[(&str, u16)]) -> Result<usize> {
    let machine = machine_name();
    let is_mine = |&index: &usize| hosts[index].0.split('.').next() == machine.split('.').next();
    match (0..hosts.len()).filter(is_mine).collect::<Vec<_>>()[..] {
        [index] => Ok(index),
        _ if hosts.len() == 1 => Ok(0),
        _ => bail!("cannot tell which entry of --hosts is this host, {machine}: give --host-index"),
    }
}

fn resolve_all(hosts: &[(&str, u16)]) -> Result<Vec<SocketAddr>> {
    thread::scope(|scope| {
        let resolvers: Vec<_> = hosts
            .chunks(hosts.len().div_ceil(RESOLVERS).max(8))
            .map(|part| scope.spawn(|| part.iter().map(resolve).collect::<Vec<_>>()))
            .collect();
        resolvers.into_iter().flat_map(|part| part.join().expect("no resolver panics")).collect()
    })
}

/// Takes the lowest address, IPv4 first, so that all hosts choose alike.
fn resolve(host: &(&str, u16)) -> Result<SocketAddr> {
    let unknown = || format!("cannot find the address of host `{}`", host.0);
    host.to_socket_addrs().with_context(unknown)?.min().with_context(unknown)
}

/// Many systems resolve their own name to loopback, where no other host could reach them. Such a
/// host takes the address by which it reaches the others.
fn leave_loopback(roster: &mut [SocketAddr], index: usize) -> Result<()> {
    let remote = roster.iter().copied().find(|address| !address.ip().is_loopback());
    if let Some(remote) = remote.filter(|_| roster[index].ip().is_loopback()) {
        roster[index].set_ip(address_towards(remote)?);
    }
    Ok(())
}

/// Asks the routing table, and sends nothing.
fn address_towards(remote: SocketAddr) -> Result<IpAddr> {
    let any: IpAddr =
        if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(remote).with_context(|| format!("no route to {}", remote.ip()))?;
    Ok(socket.local_addr()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_may_name_its_own_port() {
        let seat = from_list("localhost,127.0.0.[2-3]:81,::1,[::1]:82", Some(1), Some(80)).unwrap();
        let roster: Vec<_> = seat.roster.iter().map(SocketAddr::to_string).collect();
        assert_eq!(
            roster,
            ["127.0.0.1:80", "127.0.0.2:81", "127.0.0.3:81", "[::1]:80", "[::1]:82"]
        );
        assert_eq!(seat.names[1], "127.0.0.2:81");
    }

    #[test]
    fn a_list_that_cannot_work_is_refused() {
        let refusal = |list, index| from_list(list, index, None).unwrap_err().to_string();
        assert!(refusal("127.0.0.[1-2]", Some(2)).contains("entries 0 to 1"));
        assert!(refusal("127.0.0.[1-2]", None).contains("--host-index"));
        assert!(refusal("127.0.0.1,localhost", Some(0)).contains("both 127.0.0.1:7450"));
        assert!(refusal("127.0.0.1:http", Some(0)).contains("bad port"));
    }
}
