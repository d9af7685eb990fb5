//! What happens between two sockets. Each direction delivers in order, late or not at all.
//!
//! A cut holds segments back and lets them go when it heals, as TCP's retransmission does, unless the sender has set a
//! time-out and that has passed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use nix::errno::Errno;
use rustc_hash::FxHashMap;

use crate::poll::Fd;
use crate::scheduler::Event;
use crate::tcp::{Socket, State};
use crate::{Kernel, Machine, Nanos, kernel, nanos};

const RETRANSMIT_WITHIN: Nanos = 200_000_000;
const USUAL_BYTES_PER_S: u64 = 1 << 30;

pub enum Segment {
    Dial,
    Accept,
    Data(Vec<u8>),
    Finish,
    Reset,
}

/// What a socket has sent that hasn't arrived.
#[derive(Default)]
pub struct Flight {
    /// Each with the time that it is due.
    segments: VecDeque<(Nanos, Segment)>,
    /// When its time-out ends the connection, unless something gets through.
    gives_up_at: Option<Nanos>,
}

#[derive(Default)]
pub struct Wires {
    pub sockets: FxHashMap<Fd, Socket>,
    pub listeners: BTreeMap<SocketAddrV4, Fd>,
    cuts: BTreeSet<(Machine, Machine)>,
    slow: BTreeMap<(Machine, Machine), Slowness>,
    /// The sockets whose next segment can't get through.
    held: BTreeSet<Fd>,
}

#[derive(Clone, Copy)]
struct Slowness {
    delay_max: Nanos,
    bytes_per_s: u64,
}

impl Machine {
    /// Holds back what this machine sends to another, or lets it go.
    pub fn set_cut(self, to: Self, is_cut: bool) {
        kernel(|kernel| {
            if is_cut {
                kernel.wires.cuts.insert((self, to));
            } else if kernel.wires.cuts.remove(&(self, to)) {
                kernel.release_held();
            }
        })
    }

    /// Delays what this machine sends to another, and limits each connection's rate.
    pub fn slow_link(self, to: Self, delay_max: Duration, bytes_per_s: Option<u64>) {
        let slowness =
            Slowness { delay_max: nanos(delay_max), bytes_per_s: bytes_per_s.unwrap_or(USUAL_BYTES_PER_S) };
        kernel(|kernel| kernel.wires.slow.insert((self, to), slowness));
    }

    /// Breaks its connections to another machine. What is on its way is lost.
    pub fn break_connections(self, to: Self) {
        kernel(|kernel| {
            let ends = [[self, to], [to, self]].map(|ends| ends.map(|machine| kernel.machine(machine).ip));
            let crosses = |socket: &Socket| ends.contains(&[*socket.local.ip(), *socket.remote.ip()]);
            let broken = kernel.wires.sockets.iter().filter(|(_, socket)| crosses(socket));
            for fd in broken.map(|(fd, _)| *fd).collect::<BTreeSet<_>>() {
                kernel.fail(fd, Errno::ECONNRESET);
            }
        })
    }

    /// Ends every cut and delay of what it sends.
    pub fn mend_links(self) {
        kernel(|kernel| {
            kernel.wires.cuts.retain(|(from, _)| *from != self);
            kernel.wires.slow.retain(|(from, _), _| *from != self);
            kernel.release_held();
        })
    }
}

impl Kernel {
    fn route(&self, fd: Fd) -> Option<(Machine, Machine)> {
        let socket = self.wires.sockets.get(&fd)?;
        Some((socket.machine, self.machine_at(*socket.remote.ip())?))
    }

    fn is_passable(&self, (from, to): (Machine, Machine)) -> bool {
        !self.wires.cuts.contains(&(from, to)) && self.machine(to).is_on
    }

    pub(crate) fn transmit(&mut self, fd: Fd, segment: Segment) {
        let Some(route) = self.route(fd) else { return };
        let slowness = self.wires.slow.get(&route).copied();
        let mut due = self.now + self.draw_time(nanos(self.config.latency_max));
        due += slowness.map_or(0, |slowness| self.rng.u64(..=slowness.delay_max));
        let segments = &mut self.wires.sockets.get_mut(&fd).expect("it has a route").flight.segments;
        due = due.max(segments.back().map_or(0, |(due, _)| *due));
        if let Segment::Data(bytes) = &segment {
            due += bytes.len() as u64 * 1_000_000_000
                / slowness.map_or(USUAL_BYTES_PER_S, |slow| slow.bytes_per_s);
        }
        segments.push_back((due, segment));
        if segments.len() == 1 {
            self.schedule(due, Event::Deliver(fd));
        }
    }

    pub(crate) fn deliver(&mut self, fd: Fd) {
        let Some(route) = self.route(fd) else { return };
        let (now, is_passable, times_out) =
            (self.now, self.is_passable(route), self.config.connections_time_out);
        while let Ok(Socket { flight, silence_max, peer, .. }) = self.socket(fd) {
            let Some(&(due, _)) = flight.segments.front() else { break };
            if due > now {
                return self.schedule(due, Event::Deliver(fd));
            }
            if !is_passable {
                if let Some(silence_max) = silence_max.filter(|_| times_out) {
                    let at = *flight.gives_up_at.get_or_insert(now + silence_max);
                    self.schedule(at, Event::TimeOut(fd));
                }
                self.wires.held.insert(fd);
                return;
            }
            flight.gives_up_at = None;
            let (peer, (_, segment)) = (*peer, flight.segments.pop_front().expect("it has a front"));
            self.arrive(fd, peer, segment);
        }
        self.forget_if_unused(fd);
    }

    fn arrive(&mut self, from: Fd, to: Option<Fd>, segment: Segment) {
        let Some(to) = to else { return self.answer_dial(from) };
        let is_listening = |socket: &&mut Socket| !socket.is_closed && socket.error().is_ok();
        match (self.socket(to).ok().filter(is_listening), segment) {
            (Some(socket), Segment::Accept) => socket.state = State::Open,
            (Some(socket), Segment::Data(bytes)) if socket.received.is_empty() => {
                socket.received = bytes.into()
            }
            (Some(socket), Segment::Data(bytes)) => socket.received.extend(&bytes),
            (Some(socket), Segment::Finish) => socket.peer_has_finished = true,
            (Some(socket), _) if socket.state == State::Dialing => self.fail(to, Errno::ECONNREFUSED),
            (Some(_), _) => self.fail(to, Errno::ECONNRESET),
            (None, Segment::Accept | Segment::Data(_)) => self.reset(from, to),
            (None, _) => {}
        }
        self.announce(to);
    }

    /// Makes the far end of a connection, which answers as `from`'s peer.
    fn add_peer(&mut self, from: Fd, peer: Fd) -> Option<&mut Socket> {
        let (_, machine) = self.route(from)?;
        let near = self.socket(from).ok()?;
        near.peer = Some(peer);
        let far = Socket::facing(machine, from, near);
        Some(self.wires.sockets.entry(peer).or_insert(far))
    }

    /// The reset goes behind whatever the closed socket had sent.
    fn reset(&mut self, from: Fd, closed: Fd) {
        if let Some(far) = self.add_peer(from, closed) {
            far.is_closed |= far.state == State::New;
            self.transmit(closed, Segment::Reset);
        }
    }

    fn answer_dial(&mut self, from: Fd) {
        let fd = self.next_fd();
        let Some(address) = self.add_peer(from, fd).map(|far| far.local) else { return };
        let Some(&listener) = self.wires.listeners.get(&address) else { return self.reset(from, fd) };
        if let Ok(Socket { state: State::Listening(waiting), .. }) = self.socket(listener) {
            waiting.push_back(fd);
        }
        self.socket(fd).expect("it was just made").state = State::Open;
        self.transmit(fd, Segment::Accept);
        self.announce(listener);
    }

    pub(crate) fn release_held(&mut self) {
        for fd in std::mem::take(&mut self.wires.held) {
            let at = self.now + self.draw_time(RETRANSMIT_WITHIN);
            self.schedule(at, Event::Deliver(fd));
        }
    }

    pub(crate) fn time_out(&mut self, fd: Fd) {
        let now = self.now;
        if self.socket(fd).is_ok_and(|socket| socket.flight.gives_up_at.is_some_and(|at| at <= now)) {
            self.vanish(fd, Errno::ETIMEDOUT);
        }
    }

    /// Ends one side of a connection without a word. The other finds out when it sends, or probes.
    pub(crate) fn vanish(&mut self, fd: Fd, error: Errno) {
        let (now, peer) = (self.now, self.socket(fd).ok().and_then(|socket| socket.peer));
        self.fail(fd, error);
        if let Some(peer) = peer
            && let Ok(Socket { probe_after: Some(after), flight, .. }) = self.socket(peer)
        {
            let at = *flight.gives_up_at.get_or_insert(now + *after);
            self.schedule(at, Event::TimeOut(peer));
        }
    }

    fn fail(&mut self, fd: Fd, error: Errno) {
        let Ok(socket) = self.socket(fd) else { return };
        (socket.state, socket.flight) = (State::Failed(error), Flight::default());
        self.announce(fd);
        self.forget_if_unused(fd);
    }

    pub(crate) fn forget_if_unused(&mut self, fd: Fd) {
        if self.socket(fd).is_ok_and(|socket| socket.is_closed && socket.flight.segments.is_empty()) {
            self.wires.sockets.remove(&fd);
        }
    }
}
