//! Finds out which process is at the other end of a connection on this machine.

use std::collections::HashMap;
use std::fs;
use std::io::Read;
use std::net::{SocketAddr, SocketAddrV4};

use socket2::{Domain, Protocol, Socket, Type};

use crate::NodeId;

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;

/// The node that holds the socket from `caller` to `proxy`, unless it has closed it already.
pub fn owner(caller: SocketAddr, proxy: SocketAddr, pids: &HashMap<NodeId, u32>) -> Option<NodeId> {
    let (SocketAddr::V4(caller), SocketAddr::V4(proxy)) = (caller, proxy) else {
        unreachable!("proxies listen on IPv4")
    };
    let socket = format!("socket:[{}]", inode(caller, proxy)?);
    let holds = |pid: u32| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|link| link.as_os_str() == &*socket))
    };
    pids.iter().find(|(_, pid)| holds(**pid)).map(|(node, _)| *node)
}

/// Asks as sock_diag(7) describes. On a busy machine, reading `/proc/net/tcp` takes longer than nodes wait.
fn inode(from: SocketAddrV4, to: SocketAddrV4) -> Option<u32> {
    let (is_request, ipv4_tcp, any) = (1u16.to_ne_bytes(), [2, 6, 0, 0], [0xff; 4]);
    let header =
        [&72u32.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &is_request, &[0; 8]].concat();
    let ports = [from.port().to_be_bytes(), to.port().to_be_bytes()].concat();
    let ips = [&from.ip().octets()[..], &[0; 12], &to.ip().octets(), &[0; 12]].concat();
    let request = [&header[..], &ipv4_tcp, &any, &ports, &ips, &[0; 4], &any, &any].concat();

    let mut kernel =
        Socket::new(Domain::from(AF_NETLINK), Type::DGRAM, Some(Protocol::from(NETLINK_SOCK_DIAG))).ok()?;
    let mut answer = [0; 1024];
    kernel.send(&request).and_then(|_| kernel.read(&mut answer)).ok()?;
    (answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes())
        .then_some(u32::from_ne_bytes(*answer[84..].first_chunk()?))
}
