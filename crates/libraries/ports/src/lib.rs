//! Loopback ports that are reserved for another process, before it listens and while it is down.
//!
//! Each port is held by a socket that is bound but doesn't listen. With `SO_REUSEADDR` on both, the other process
//! can listen there, while anybody who looks for a free port finds it taken.
//! Whoever comes back to an old port binds as that process does, so each port also has a lock.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};

use socket2::{Domain, Socket, Type};

/// Below the range that Linux gives to outgoing connections, so none takes a port while its cluster is stopped.
const RANGE: Range<u16> = 10_000..32_000;
const DRAWS_MAX: usize = 10_000;

/// A port that is reserved until this is dropped.
#[derive(Debug)]
pub struct Port {
    address: SocketAddr,
    _socket: Socket,
    _lock: UnixDatagram,
}

impl Port {
    pub fn any() -> io::Result<Self> {
        let drawn = (0..DRAWS_MAX).find_map(|_| Self::hold(fastrand::u16(RANGE), false).ok());
        drawn.ok_or_else(|| io::Error::new(io::ErrorKind::AddrInUse, "no port is free"))
    }

    /// Connections that linger from an earlier run don't count as using the port.
    pub fn exactly(number: u16) -> io::Result<Self> {
        Self::hold(number, true)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn number(&self) -> u16 {
        self.address.port()
    }

    fn hold(number: u16, reuse: bool) -> io::Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, number));
        let _lock = lock(&format!("tidewell-{address}"))?;
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(reuse)?;
        socket.bind(&address.into())?;
        socket.set_reuse_address(true)?;
        Ok(Self { address, _socket: socket, _lock })
    }
}

/// Fails with `AddrInUse` if it is held. It is a socket's name, so it covers as much as loopback does, holds while its
/// process is paused, and ends with it.
pub fn lock(name: &str) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&unix::SocketAddr::from_abstract_name(name)?)
}

#[test]
fn a_reserved_port_takes_a_listener_and_no_second_reservation() {
    let port = Port::any().unwrap();
    assert_eq!(Port::exactly(port.number()).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    let listener = std::net::TcpListener::bind(port.address()).unwrap();
    std::net::TcpStream::connect(port.address()).unwrap();
    listener.accept().unwrap();
}
