//! TCP sockets, as a program that never blocks on one sees them. Only IPv4.

use std::collections::VecDeque;
use std::ffi::c_int;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddrV4};

use nix::errno::Errno;

use crate::poll::{Fd, Object};
use crate::wire::{Flight, Segment};
use crate::{Kernel, Machine, Nanos, Result};

const FIRST_FREE_PORT: u16 = 32_768;

#[derive(PartialEq)]
pub enum State {
    New,
    /// With the connections that nobody has accepted yet.
    Listening(VecDeque<Fd>),
    Dialing,
    Open,
    Failed(Errno),
}

pub struct Socket {
    pub machine: Machine,
    pub state: State,
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
    pub peer: Option<Fd>,
    pub received: VecDeque<u8>,
    pub peer_has_finished: bool,
    has_finished: bool,
    /// Its program has no more use for it.
    pub is_closed: bool,
    /// Sent, and not yet read by the peer's program.
    unread_bytes: usize,
    is_full: bool,
    pub flight: Flight,
    /// `TCP_USER_TIMEOUT`.
    pub silence_max: Option<Nanos>,
    /// `TCP_KEEPIDLE`.
    pub probe_after: Option<Nanos>,
}

impl Socket {
    pub fn new(machine: Machine) -> Self {
        let nowhere = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
        Self {
            machine,
            state: State::New,
            local: nowhere,
            remote: nowhere,
            peer: None,
            received: VecDeque::new(),
            peer_has_finished: false,
            has_finished: false,
            is_closed: false,
            unread_bytes: 0,
            is_full: false,
            flight: Flight::default(),
            silence_max: None,
            probe_after: None,
        }
    }

    /// The other end of `near`.
    pub fn facing(machine: Machine, fd: Fd, near: &Self) -> Self {
        Self { local: near.remote, remote: near.local, peer: Some(fd), ..Self::new(machine) }
    }

    pub fn readiness(&self) -> c_int {
        let flag = |flag, is_set| if is_set { flag } else { 0 };
        match &self.state {
            State::New | State::Dialing => 0,
            State::Listening(waiting) => flag(libc::EPOLLIN, !waiting.is_empty()),
            State::Open => {
                flag(libc::EPOLLIN, !self.received.is_empty())
                    | flag(libc::EPOLLIN | libc::EPOLLRDHUP, self.peer_has_finished)
                    | flag(libc::EPOLLOUT, !self.is_full)
            }
            State::Failed(_) => {
                libc::EPOLLIN | libc::EPOLLOUT | libc::EPOLLRDHUP | libc::EPOLLHUP | libc::EPOLLERR
            }
        }
    }

    pub fn error(&self) -> Result<()> {
        if let State::Failed(error) = self.state { Err(error) } else { Ok(()) }
    }
}

impl Kernel {
    pub fn open_socket(&mut self) -> Fd {
        let fd = self.open(Object::Socket);
        self.wires.sockets.insert(fd, Socket::new(self.process(self.caller()).machine));
        fd
    }

    pub fn socket(&mut self, fd: Fd) -> Result<&mut Socket> {
        self.wires.sockets.get_mut(&fd).ok_or(Errno::ENOTSOCK)
    }

    pub fn bind(&mut self, fd: Fd, port: u16) -> Result<()> {
        let machine = self.socket(fd)?.machine;
        let port = if port == 0 { FIRST_FREE_PORT | fd as u16 } else { port };
        self.socket(fd)?.local = SocketAddrV4::new(self.machine(machine).ip, port);
        Ok(())
    }

    pub fn listen(&mut self, fd: Fd) -> Result<()> {
        let address = self.socket(fd)?.local;
        if *self.wires.listeners.entry(address).or_insert(fd) != fd {
            return Err(Errno::EADDRINUSE);
        }
        self.socket(fd)?.state = State::Listening(VecDeque::new());
        Ok(())
    }

    pub fn accept(&mut self, listener: Fd) -> Result<(Fd, SocketAddrV4)> {
        let State::Listening(waiting) = &mut self.socket(listener)?.state else { return Err(Errno::EINVAL) };
        let fd = waiting.pop_front().ok_or(Errno::EAGAIN)?;
        self.open_as(fd, Object::Socket);
        Ok((fd, self.socket(fd)?.remote))
    }

    pub fn connect(&mut self, fd: Fd, remote: SocketAddrV4) -> Result<()> {
        self.machine_at(*remote.ip()).ok_or(Errno::ENETUNREACH)?;
        self.bind(fd, 0)?;
        let socket = self.socket(fd)?;
        (socket.remote, socket.state) = (remote, State::Dialing);
        self.transmit(fd, Segment::Dial);
        Err(Errno::EINPROGRESS)
    }

    /// Gives how many bytes it took.
    pub fn send<'a>(&mut self, fd: Fd, parts: impl Iterator<Item = &'a [u8]>) -> Result<usize> {
        let window_bytes = self.config.window_bytes;
        let socket = self.socket(fd)?;
        socket.error()?;
        if socket.has_finished {
            return Err(Errno::EPIPE);
        }
        let (room, mut bytes) = (window_bytes - socket.unread_bytes, Vec::new());
        parts.for_each(|part| bytes.extend_from_slice(&part[..part.len().min(room - bytes.len())]));
        let count = bytes.len();
        socket.unread_bytes += count;
        socket.is_full = count == room;
        if room == 0 {
            return Err(Errno::EAGAIN);
        }
        self.note(count as u64);
        // A message may arrive in pieces.
        let rest = (count > 1 && self.rng.u8(..16) == 0).then(|| bytes.split_off(self.rng.usize(1..count)));
        [Some(bytes), rest].into_iter().flatten().for_each(|bytes| self.transmit(fd, Segment::Data(bytes)));
        Ok(count)
    }

    pub fn receive(&mut self, fd: Fd, buffer: &mut [u8], only_peeks: bool) -> Result<usize> {
        let socket = self.socket(fd)?;
        if socket.received.is_empty() {
            return if socket.peer_has_finished { Ok(0) } else { socket.error().and(Err(Errno::EAGAIN)) };
        }
        let count = buffer.len().min(socket.received.len());
        if only_peeks {
            buffer.iter_mut().zip(&socket.received).for_each(|(place, byte)| *place = *byte);
            return Ok(count);
        }
        socket.received.read_exact(&mut buffer[..count]).expect("it holds that many");
        if let Some(fd) = socket.peer
            && let Ok(peer) = self.socket(fd)
        {
            peer.unread_bytes = peer.unread_bytes.saturating_sub(count);
            if std::mem::take(&mut peer.is_full) {
                self.announce(fd);
            }
        }
        Ok(count)
    }

    /// Tells the peer that nothing more will come.
    pub fn finish(&mut self, fd: Fd) -> Result<()> {
        let socket = self.socket(fd)?;
        if socket.state != State::Open {
            return Err(Errno::ENOTCONN);
        }
        if !std::mem::replace(&mut socket.has_finished, true) {
            self.transmit(fd, Segment::Finish);
        }
        Ok(())
    }

    pub fn close_socket(&mut self, fd: Fd) {
        let Ok(socket) = self.socket(fd) else { return };
        socket.is_closed = true;
        let (machine, local, has_unread) = (socket.machine, socket.local, !socket.received.is_empty());
        socket.received = VecDeque::new();
        if let State::Listening(waiting) = &mut socket.state {
            std::mem::take(waiting).into_iter().for_each(|fd| self.close_socket(fd));
            self.wires.listeners.remove(&local);
        } else if !self.machine(machine).is_on {
            self.vanish(fd, Errno::ECONNRESET);
        } else if has_unread {
            self.transmit(fd, Segment::Reset);
        } else {
            _ = self.finish(fd);
        }
        self.forget_if_unused(fd);
    }
}
