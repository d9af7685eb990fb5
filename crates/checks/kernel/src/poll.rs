//! The descriptors that the kernel makes up, and waiting for them. Epoll is edge-triggered, as mio uses it.

use std::collections::BTreeSet;
use std::ffi::c_int;

use nix::errno::Errno;
use rustc_hash::FxHashMap;

use crate::scheduler::{Event, Waiter};
use crate::{Kernel, Nanos, Process, Result};

/// Past any real descriptor. None is used twice.
const FIRST: Fd = 1 << 30;

pub type Fd = c_int;

pub fn is_made_up(fd: Fd) -> bool {
    fd >= FIRST
}

pub enum Object {
    Epoll {
        changed: Vec<Fd>,
    },
    /// Only ever written to, to end an epoll's wait.
    Bell {
        has_rung: bool,
    },
    Timer {
        at: Option<Nanos>,
        has_rung: bool,
    },
    /// It outlives its descriptor, in `Kernel::wires`.
    Socket,
}

pub struct Descriptor {
    pub object: Object,
    process: Process,
    /// A duplicate has the same number.
    pub copies: u32,
    /// An epoll, and its token.
    watcher: Option<(Fd, u64)>,
    pub waiter: Option<Waiter>,
}

#[derive(Default)]
pub struct Descriptors {
    open: FxHashMap<Fd, Descriptor>,
    count: Fd,
}

impl Kernel {
    pub fn next_fd(&mut self) -> Fd {
        self.descriptors.count += 1;
        FIRST + self.descriptors.count
    }

    pub fn open(&mut self, object: Object) -> Fd {
        let fd = self.next_fd();
        self.open_as(fd, object);
        fd
    }

    pub fn open_as(&mut self, fd: Fd, object: Object) {
        let descriptor =
            Descriptor { object, process: self.caller(), copies: 1, watcher: None, waiter: None };
        self.descriptors.open.insert(fd, descriptor);
    }

    pub fn descriptor(&mut self, fd: Fd) -> Result<&mut Descriptor> {
        self.descriptors.open.get_mut(&fd).ok_or(Errno::EBADF)
    }

    pub fn close(&mut self, fd: Fd) -> Result<()> {
        let descriptor = self.descriptor(fd)?;
        descriptor.copies -= 1;
        if descriptor.copies == 0 {
            self.destroy(fd);
        }
        Ok(())
    }

    fn destroy(&mut self, fd: Fd) {
        if let Some(Descriptor { object: Object::Socket, .. }) = self.descriptors.open.remove(&fd) {
            self.close_socket(fd);
        }
    }

    pub fn close_descriptors(&mut self, process: Process) {
        let own = self.descriptors.open.iter().filter(|(_, descriptor)| descriptor.process == process);
        let own: BTreeSet<_> = own.map(|(fd, _)| *fd).collect();
        own.into_iter().for_each(|fd| self.destroy(fd));
    }

    pub fn watch(&mut self, fd: Fd, watcher: Option<(Fd, u64)>) -> Result<()> {
        self.descriptor(fd)?.watcher = watcher;
        self.announce(fd);
        Ok(())
    }

    /// Tells whoever waits for `fd` that it has changed.
    pub fn announce(&mut self, fd: Fd) {
        let Ok(descriptor) = self.descriptor(fd) else { return };
        let (waiter, watcher) = (descriptor.waiter.take(), descriptor.watcher);
        waiter.map(|waiter| self.wake(waiter));
        if let Some((epoll, _)) = watcher
            && let Ok(Descriptor { object: Object::Epoll { changed }, .. }) = self.descriptor(epoll)
            && !changed.contains(&fd)
        {
            changed.push(fd);
            self.announce(epoll);
        }
    }

    /// Gives how many of `events` it has filled.
    pub fn take_events(&mut self, epoll: Fd, events: &mut [libc::epoll_event]) -> Result<usize> {
        let mut count = 0;
        while count < events.len() {
            let Object::Epoll { changed } = &mut self.descriptor(epoll)?.object else {
                return Err(Errno::EINVAL);
            };
            if changed.is_empty() {
                break;
            }
            let fd = changed.remove(0);
            let Some(descriptor) = self.descriptors.open.get(&fd) else { continue };
            let Some((_, token)) = descriptor.watcher.filter(|(watcher, _)| *watcher == epoll) else {
                continue;
            };
            let ready = match descriptor.object {
                Object::Socket => self.socket(fd).map_or(0, |socket| socket.readiness()),
                Object::Bell { has_rung: true } | Object::Timer { has_rung: true, .. } => libc::EPOLLIN,
                _ => 0,
            };
            if ready != 0 {
                events[count] = libc::epoll_event { events: ready as u32, u64: token };
                count += 1;
            }
        }
        Ok(count)
    }

    pub fn set_timer(&mut self, fd: Fd, after: Nanos) -> Result<()> {
        let at = (after > 0).then_some(self.now + after);
        self.descriptor(fd)?.object = Object::Timer { at, has_rung: false };
        at.inspect(|at| self.schedule(*at, Event::Ring(fd)));
        Ok(())
    }

    pub fn ring(&mut self, fd: Fd) {
        let now = self.now;
        match self.descriptor(fd).map(|descriptor| &mut descriptor.object) {
            Ok(Object::Bell { has_rung }) => *has_rung = true,
            Ok(Object::Timer { at, has_rung }) if at.is_some_and(|at| at <= now) => {
                (*at, *has_rung) = (None, true)
            }
            _ => return,
        }
        self.announce(fd);
    }
}
