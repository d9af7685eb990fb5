//! Sockets, epoll and timers.

use std::ffi::{c_int, c_uint, c_void};
use std::net::SocketAddrV4;
use std::slice;

use libc::{epoll_event, sockaddr_in, socklen_t};
use nix::errno::Errno;
use nix::sys::socket::SockaddrIn;

use super::{count, nanos_of, status};
use crate::poll::{Fd, Object, is_made_up};
use crate::scheduler::{now, risk_preemption, sleep, wait};
use crate::{Nanos, Result, kernel};

unsafe fn read_address(address: *const sockaddr_in) -> SocketAddrV4 {
    SockaddrIn::from(unsafe { address.read_unaligned() }).into()
}

unsafe fn write_address(address: SocketAddrV4, place: *mut sockaddr_in, length: *mut socklen_t) {
    unsafe {
        place.write_unaligned(SockaddrIn::from(address).into());
        length.write(size_of::<sockaddr_in>() as socklen_t);
    }
}

pub(super) unsafe fn bytes<'a>(start: *const u8, length: usize) -> &'a [u8] {
    if length == 0 { &[] } else { unsafe { slice::from_raw_parts(start, length) } }
}

pub(super) fn send_parts<'a>(fd: Fd, parts: impl Iterator<Item = &'a [u8]>) -> isize {
    let sent = kernel(|kernel| kernel.send(fd, parts));
    risk_preemption();
    count(sent)
}

pub(super) unsafe fn send_vectors(fd: Fd, parts: *const libc::iovec, parts_count: usize) -> isize {
    let parts = unsafe { slice::from_raw_parts(parts, parts_count) };
    send_parts(fd, parts.iter().map(|part| unsafe { bytes(part.iov_base.cast(), part.iov_len) }))
}

fn wait_for(fd: Fd, deadline: Option<Nanos>) {
    wait(deadline, |kernel, waiter| kernel.descriptor(fd).expect("it is open").waiter = Some(waiter))
}

fn wait_for_events(epoll: Fd, events: &mut [epoll_event], time_ms: c_int) -> Result<usize> {
    let deadline = (time_ms >= 0).then(|| now() + time_ms as Nanos * 1_000_000);
    if time_ms == 0 {
        // A thread that is never idle looks here now and then, and others must get their turns.
        sleep(0);
    }
    loop {
        match kernel(|kernel| kernel.take_events(epoll, events))? {
            0 if deadline.is_none_or(|at| at > now()) => wait_for(epoll, deadline),
            count => return Ok(count),
        }
    }
}

calls! {
    fn epoll_create1(_flags: c_int) -> Fd {
        kernel(|kernel| kernel.open(Object::Epoll { changed: Vec::new() }))
    }

    // The one real descriptor that is watched is tokio's pipe for signals, which stays silent.
    fn epoll_ctl(epoll: Fd, operation: c_int, fd: Fd, event: *const epoll_event) -> c_int {
        let watcher = (operation != libc::EPOLL_CTL_DEL).then(|| (epoll, (*event).u64));
        if is_made_up(fd) { status(kernel(|kernel| kernel.watch(fd, watcher))) } else { 0 }
    }

    fn epoll_wait(epoll: Fd, events: *mut epoll_event, capacity: c_int, time_ms: c_int) -> c_int {
        count(wait_for_events(epoll, slice::from_raw_parts_mut(events, capacity as usize), time_ms)) as c_int
    }

    fn eventfd(_value: c_uint, _flags: c_int) -> Fd {
        kernel(|kernel| kernel.open(Object::Bell { has_rung: false }))
    }

    fn timerfd_create(_clock: c_int, _flags: c_int) -> Fd {
        kernel(|kernel| kernel.open(Object::Timer { at: None, has_rung: false }))
    }

    fn timerfd_settime(fd: Fd, _flags: c_int, time: *const libc::itimerspec, _old: *mut c_void) -> c_int {
        status(kernel(|kernel| kernel.set_timer(fd, nanos_of(&(*time).it_value))))
    }

    fn read(fd: Fd, buffer: *mut u8, length: usize) -> isize where (is_made_up(fd)) {
        let take_ring = |object: &mut Object| match object {
            Object::Timer { has_rung, .. } | Object::Bell { has_rung } => Some(std::mem::take(has_rung)),
            _ => None,
        };
        loop {
            match kernel(|kernel| take_ring(&mut kernel.descriptor(fd).ok()?.object)) {
                None => break recv(fd, buffer, length, 0),
                Some(false) => wait_for(fd, None),
                Some(true) => {
                    buffer.cast::<u64>().write_unaligned(1);
                    break 8;
                }
            }
        }
    }

    fn socket(domain: c_int, _kind: c_int, _protocol: c_int) -> Fd {
        if domain == libc::AF_INET { kernel(|kernel| kernel.open_socket()) } else { status(Err(Errno::EAFNOSUPPORT)) }
    }

    fn bind(fd: Fd, address: *const sockaddr_in, _length: socklen_t) -> c_int {
        status(kernel(|kernel| kernel.bind(fd, read_address(address).port())))
    }

    fn listen(fd: Fd, _backlog: c_int) -> c_int {
        status(kernel(|kernel| kernel.listen(fd)))
    }

    fn accept4(listener: Fd, address: *mut sockaddr_in, length: *mut socklen_t, _flags: c_int) -> Fd {
        let accepted = kernel(|kernel| kernel.accept(listener));
        count(accepted.inspect(|(_, remote)| write_address(*remote, address, length)).map(|(fd, _)| fd as usize)) as Fd
    }

    fn connect(fd: Fd, address: *const sockaddr_in, _length: socklen_t) -> c_int {
        status(kernel(|kernel| kernel.connect(fd, read_address(address))))
    }

    fn getsockname(fd: Fd, address: *mut sockaddr_in, length: *mut socklen_t) -> c_int where (is_made_up(fd)) {
        status(kernel(|kernel| kernel.socket(fd).map(|socket| write_address(socket.local, address, length))))
    }

    fn getpeername(fd: Fd, address: *mut sockaddr_in, length: *mut socklen_t) -> c_int where (is_made_up(fd)) {
        status(kernel(|kernel| kernel.socket(fd).map(|socket| write_address(socket.remote, address, length))))
    }

    fn setsockopt(fd: Fd, level: c_int, name: c_int, value: *const c_int, _length: socklen_t) -> c_int
    where (is_made_up(fd)) {
        let time = |unit: Nanos| Some(*value as Nanos * unit).filter(|time| *time > 0);
        status(kernel(|kernel| kernel.socket(fd).map(|socket| match (level, name) {
            (libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT) => socket.silence_max = time(1_000_000),
            (libc::IPPROTO_TCP, libc::TCP_KEEPIDLE) => socket.probe_after = time(1_000_000_000),
            _ => {}
        })))
    }

    fn getsockopt(fd: Fd, level: c_int, name: c_int, value: *mut c_int, _length: *mut socklen_t) -> c_int
    where (is_made_up(fd)) {
        status(kernel(|kernel| match (level, name) {
            (libc::SOL_SOCKET, libc::SO_ERROR) => {
                kernel.socket(fd).map(|socket| value.write(socket.error().err().map_or(0, |error| error as c_int)))
            }
            _ => Err(Errno::ENOPROTOOPT),
        }))
    }

    fn shutdown(fd: Fd, how: c_int) -> c_int where (is_made_up(fd)) {
        if how == libc::SHUT_RD { 0 } else { status(kernel(|kernel| kernel.finish(fd))) }
    }

    fn send(fd: Fd, buffer: *const u8, length: usize, _flags: c_int) -> isize where (is_made_up(fd)) {
        send_parts(fd, [bytes(buffer, length)].into_iter())
    }

    fn sendmsg(fd: Fd, message: *const libc::msghdr, _flags: c_int) -> isize where (is_made_up(fd)) {
        send_vectors(fd, (*message).msg_iov, (*message).msg_iovlen)
    }

    fn recv(fd: Fd, buffer: *mut u8, length: usize, flags: c_int) -> isize where (is_made_up(fd)) {
        count(kernel(|kernel| kernel.receive(fd, slice::from_raw_parts_mut(buffer, length), flags & libc::MSG_PEEK != 0)))
    }

    fn ioctl(fd: Fd, request: libc::Ioctl, _argument: *mut c_void) -> c_int where (is_made_up(fd)) {
        status(if request == libc::FIONBIO { Ok(()) } else { Err(Errno::ENOTTY) })
    }

    fn fcntl(fd: Fd, command: c_int, _argument: usize) -> c_int where (is_made_up(fd)) {
        match command {
            libc::F_DUPFD_CLOEXEC => {
                kernel(|kernel| kernel.descriptor(fd).expect("it is open").copies += 1);
                fd
            }
            libc::F_GETFL => libc::O_RDWR | libc::O_NONBLOCK,
            _ => 0,
        }
    }
}
