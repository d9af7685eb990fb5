//! Files, and the calls that serve both them and sockets.

use std::ffi::{CStr, OsStr, c_char, c_int, c_uint};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use libc::off_t;
use nix::errno::Errno;

use super::sockets::{bytes, send_parts, send_vectors};
use super::{count, status};
use crate::disk::{self, borrow};
use crate::kernel;
use crate::poll::{Fd, Object, is_made_up};
use crate::scheduler::risk_preemption;

/// What they say of the real machine would differ from run to run.
const HIDDEN: [&str; 4] = ["/proc/", "/sys/", "/dev/urandom", "/dev/random"];
const DISK_BLOCKS: u64 = 1 << 24;
const SENDFILE_BYTES_MAX: usize = 64 << 10;

unsafe fn path_at<'a>(text: *const c_char) -> &'a Path {
    OsStr::from_bytes(unsafe { CStr::from_ptr(text) }.to_bytes()).as_ref()
}

/// Makes a real change to a file, in a way that a loss of power can take back.
fn change(fd: Fd, offset: Option<off_t>, length: usize, make: impl FnOnce() -> isize) -> isize {
    let (result, syncs) = kernel(|kernel| {
        let prepared = kernel.prepare_write(fd, offset.map(|offset| offset as u64), length as u64);
        (prepared.and_then(|()| Errno::result(make())), kernel.syncs_writes(fd))
    });
    if syncs && result.is_ok() {
        disk::sync(fd);
    }
    count(result.map(|count| count as usize))
}

calls! {
    fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> Fd {
        if HIDDEN.iter().any(|hidden| path_at(path).starts_with(hidden)) {
            return status(Err(Errno::ENOENT));
        }
        let mut real_flags = flags & !(libc::O_DIRECT | libc::O_SYNC);
        if flags & libc::O_ACCMODE == libc::O_WRONLY {
            real_flags ^= libc::O_WRONLY | libc::O_RDWR;
        }
        count(kernel(|kernel| {
            let open = || open64(path, real_flags, mode);
            let is_new = flags & libc::O_CREAT != 0 && !path_at(path).exists();
            let fd = if is_new { kernel.change_name(path_at(path), None, open) } else { Errno::result(open()) }?;
            kernel.note_opened(fd, flags & libc::O_DSYNC != 0);
            Ok(fd as usize)
        })) as Fd
    }

    fn open(path: *const c_char, flags: c_int, mode: c_uint) -> Fd {
        open64(path, flags, mode)
    }

    fn rename(from: *const c_char, to: *const c_char) -> c_int {
        status(kernel(|kernel| kernel.change_name(path_at(to), Some(path_at(from)), || rename(from, to))).map(drop))
    }

    fn unlink(path: *const c_char) -> c_int {
        status(kernel(|kernel| kernel.change_name(path_at(path), None, || unlink(path))).map(drop))
    }

    fn close(fd: Fd) -> c_int {
        status(kernel(|kernel| {
            if is_made_up(fd) {
                return kernel.close(fd);
            }
            kernel.note_closed(fd);
            Errno::result(close(fd)).map(drop)
        }))
    }

    fn write(fd: Fd, buffer: *const u8, length: usize) -> isize {
        if fd <= libc::STDERR_FILENO {
            return kernel(|kernel| {
                let log = &kernel.process(kernel.caller()).program.log;
                write(log.as_ref().map_or(fd, |log| log.as_raw_fd()), buffer, length)
            });
        }
        match kernel(|kernel| kernel.descriptor(fd).map(|it| matches!(it.object, Object::Socket))) {
            Ok(true) => send_parts(fd, [bytes(buffer, length)].into_iter()),
            Err(_) if !is_made_up(fd) => change(fd, None, length, || write(fd, buffer, length)),
 // A thread that all processes share may ring the bell of one that has died.
            _ => {
                kernel(|kernel| kernel.ring(fd));
                risk_preemption();
                length as isize
            }
        }
    }

    // A file gets only the first part, as it may.
    fn writev(fd: Fd, parts: *const libc::iovec, parts_count: c_int) -> isize {
        if is_made_up(fd) {
            return send_vectors(fd, parts, parts_count as usize);
        }
        let first = std::slice::from_raw_parts(parts, parts_count as usize).iter().find(|part| part.iov_len > 0);
        first.map_or(0, |part| write(fd, part.iov_base.cast(), part.iov_len))
    }

    fn pwrite64(fd: Fd, buffer: *const u8, length: usize, offset: off_t) -> isize {
        change(fd, Some(offset), length, || pwrite64(fd, buffer, length, offset))
    }

    fn ftruncate64(fd: Fd, length: off_t) -> c_int {
        let cut = borrow(fd).metadata().map_or(0, |metadata| metadata.len().saturating_sub(length as u64));
        change(fd, Some(if cut > 0 { length } else { 0 }), cut as usize, || ftruncate64(fd, length) as isize) as c_int
    }

    fn fallocate(fd: Fd, mode: c_int, _offset: off_t, _length: off_t) -> c_int where (mode & libc::FALLOC_FL_PUNCH_HOLE == 0 && kernel(|kernel| kernel.is_disk_full())) {
        status(Err(Errno::ENOSPC))
    }

    fn fsync(fd: Fd) -> c_int {
        disk::sync(fd);
        0
    }

    fn fdatasync(fd: Fd) -> c_int {
        fsync(fd)
    }

    fn sendfile(socket: Fd, file: Fd, offset: *mut off_t, length: usize) -> isize where (is_made_up(socket)) {
        let mut buffer = vec![0; length.min(SENDFILE_BYTES_MAX)];
        let Ok(read) = borrow(file).read_at(&mut buffer, *offset as u64) else { return -1 };
        let sent = send_parts(socket, [&buffer[..read]].into_iter());
        *offset += sent.max(0) as off_t;
        sent
    }

    fn sendfile64(socket: Fd, file: Fd, offset: *mut off_t, length: usize) -> isize where (is_made_up(socket)) {
        sendfile(socket, file, offset, length)
    }

    fn statvfs(_path: *const c_char, space: *mut libc::statvfs) -> c_int {
        let free = if kernel(|kernel| kernel.is_disk_full()) { 0 } else { DISK_BLOCKS };
        space.write_bytes(0, 1);
        let space = &mut *space;
        (space.f_bsize, space.f_frsize, space.f_blocks) = (4096, 4096, DISK_BLOCKS);
        (space.f_bfree, space.f_bavail) = (free, free);
        0
    }
}
