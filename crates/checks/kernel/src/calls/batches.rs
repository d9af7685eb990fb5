//! Linux's batches of reads and writes. A batch is carried out when it is submitted, once the disk lets it.

use std::ffi::c_long;

use nix::errno::Errno;

use crate::disk::{self, Garbling};
use crate::{Result, kernel};

pub const CALLS: [c_long; 4] =
    [libc::SYS_io_setup, libc::SYS_io_submit, libc::SYS_io_getevents, libc::SYS_io_destroy];

const WRITE: u16 = 1;

/// Linux's `io_event`: the request's data, its address, and its result.
type Event = [i64; 4];
/// A context is the address of its events.
type Context = *mut Vec<Event>;

pub unsafe fn call(number: c_long, [first, second, third, fourth]: [usize; 4]) -> Result<usize> {
    unsafe {
        let context = first as Context;
        match number {
            libc::SYS_io_setup => (second as *mut Context).write(Box::into_raw(Box::default())),
            libc::SYS_io_destroy => drop(Box::from_raw(context)),
            libc::SYS_io_submit => {
                disk::wait_for_turn();
                for &request in std::slice::from_raw_parts(third as *const &libc::iocb, second) {
                    let result =
                        carry_out(request).map_or_else(|error| -(error as i64), |bytes| bytes as i64);
                    (*context).push([request.aio_data as i64, &raw const *request as i64, result, 0]);
                }
                return Ok(second);
            }
            _ => {
                // The last comes first, since nothing promises an order.
                let events = std::iter::from_fn(|| (*context).pop()).take(third).enumerate();
                return Ok(events.map(|(at, event)| (fourth as *mut Event).add(at).write(event)).count());
            }
        }
        Ok(0)
    }
}

unsafe fn carry_out(request: &libc::iocb) -> Result<isize> {
    let (fd, buffer, length) =
        (request.aio_fildes as _, request.aio_buf as *mut u8, request.aio_nbytes as usize);
    unsafe {
        match (kernel(|kernel| kernel.draw_garbling(length)), request.aio_lio_opcode) {
            (Some(Garbling::Failure), _) => Err(Errno::EIO),
            (Some(Garbling::Omission), _) => Ok(length as isize),
            (garbling, WRITE) => {
                let mut bytes = std::slice::from_raw_parts(buffer, length).to_vec();
                if let Some(Garbling::Flip { at }) = garbling {
                    bytes[at] ^= 1;
                }
                Errno::result(libc::pwrite64(fd, bytes.as_ptr().cast(), length, request.aio_offset))
            }
            _ => Errno::result(libc::pread64(fd, buffer.cast(), length, request.aio_offset)),
        }
    }
}
