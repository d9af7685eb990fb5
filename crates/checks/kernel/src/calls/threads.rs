//! Clocks, randomness, threads and processes.

use std::ffi::{c_char, c_int, c_long, c_uint, c_void};
use std::slice;

use libc::{clockid_t, pthread_t, timespec};
use nix::errno::Errno;

use super::{batches, count, nanos_of};
use crate::scheduler::{now, sleep, wait};
use crate::{Nanos, Result, kernel, process};

const SECOND: Nanos = 1_000_000_000;
/// Programs subtract from an instant, and expect to get one.
const UPTIME_AT_START: Nanos = 100_000 * SECOND;
/// 2027-01-01, half a minute before an hour ends.
const UNIX_TIME_AT_START_S: i64 = 1_798_765_170;
const YIELD_TIME: Nanos = 5000;
const CORES: usize = 2;

fn read_clock(clock: clockid_t) -> Nanos {
    kernel(|kernel| {
        let worked = kernel.step();
        match clock {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => {
                let start_s = UNIX_TIME_AT_START_S + kernel.process(kernel.caller()).program.clock_ahead_s;
                start_s as Nanos * SECOND + kernel.now
            }
            libc::CLOCK_THREAD_CPUTIME_ID | libc::CLOCK_PROCESS_CPUTIME_ID => worked,
            _ => UPTIME_AT_START + kernel.now,
        }
    })
}

unsafe fn futex(word: *const u32, operation: c_int, value: u32, time: *const timespec) -> Result<usize> {
    let time = || unsafe { time.as_ref() }.map(nanos_of);
    let deadline = match operation & !libc::FUTEX_PRIVATE_FLAG {
        libc::FUTEX_WAIT => time().map(|time| now() + time),
        libc::FUTEX_WAIT_BITSET => time().map(|time| time.saturating_sub(UPTIME_AT_START)),
        libc::FUTEX_WAKE => return Ok(kernel(|kernel| kernel.wake_futex(word.addr(), value as usize))),
        other => unimplemented!("futex operation {other}"),
    };
    if unsafe { word.read_volatile() } != value {
        return Err(Errno::EAGAIN);
    }
    wait(deadline, |kernel, waiter| kernel.wait_on_futex(word.addr(), waiter));
    let is_unchanged = unsafe { word.read_volatile() } == value;
    if is_unchanged && deadline.is_some_and(|at| at <= now()) { Err(Errno::ETIMEDOUT) } else { Ok(0) }
}

calls! {
    fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
        let now = read_clock(clock);
        time.write(timespec { tv_sec: (now / SECOND) as _, tv_nsec: (now % SECOND) as _ });
        0
    }

    fn gettimeofday(time: *mut libc::timeval, _zone: *mut c_void) -> c_int {
        let now = read_clock(libc::CLOCK_REALTIME);
        time.write(libc::timeval { tv_sec: (now / SECOND) as _, tv_usec: (now % SECOND / 1000) as _ });
        0
    }

    fn time(copy: *mut libc::time_t) -> libc::time_t {
        let now = (read_clock(libc::CLOCK_REALTIME) / SECOND) as libc::time_t;
        copy.as_mut().into_iter().for_each(|copy| *copy = now);
        now
    }

    fn nanosleep(length: *const timespec, _rest: *mut timespec) -> c_int {
        sleep(nanos_of(&*length));
        0
    }

    fn clock_nanosleep(_clock: clockid_t, flags: c_int, time: *const timespec, _rest: *mut timespec) -> c_int {
        let start = if flags == libc::TIMER_ABSTIME { UPTIME_AT_START + now() } else { 0 };
        sleep(nanos_of(&*time).saturating_sub(start));
        0
    }

    fn getrandom(buffer: *mut u8, length: usize, _flags: c_uint) -> isize {
        if length > 0 {
            kernel(|kernel| kernel.rng.fill(slice::from_raw_parts_mut(buffer, length)));
        }
        length as isize
    }

    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long
    where ([libc::SYS_futex, libc::SYS_getrandom].contains(&number) || batches::CALLS.contains(&number)) {
        match number {
            libc::SYS_futex => count(futex(a as _, b as _, c as _, d as _)) as c_long,
            libc::SYS_getrandom => getrandom(a as _, b, 0) as c_long,
            _ => count(batches::call(number, [a, b, c, d])) as c_long,
        }
    }

    fn sched_yield() -> c_int {
        sleep(YIELD_TIME);
        0
    }

    fn sched_getaffinity(_process: c_int, bytes: usize, cores: *mut u8) -> c_int {
        cores.write_bytes(0, bytes);
        cores.write((1 << CORES) - 1);
        0
    }

    fn pthread_create(
        handle: *mut pthread_t,
        _attributes: *const libc::pthread_attr_t,
        start: extern "C" fn(*mut c_void) -> *mut c_void,
        argument: *mut c_void
    ) -> c_int {
        handle.write(kernel(|kernel| kernel.spawn_thread(kernel.caller(), Box::new(move || _ = start(argument)))));
        0
    }

    fn pthread_join(thread: pthread_t, _result: *mut *mut c_void) -> c_int {
        wait(None, |kernel, waiter| kernel.join(thread, waiter));
        0
    }

    fn pthread_setname_np(_thread: pthread_t, _name: *const c_char) -> c_int {
        0
    }

    fn getpid() -> libc::pid_t {
        kernel(|kernel| kernel.caller().index() as libc::pid_t + 2)
    }

    fn exit(code: c_int) -> () {
        process::exit(code, false)
    }

    // `std::process::exit` lets one thread through, and has any later one wait here for the end.
    fn pause() -> c_int {
        process::exit(1, false)
    }

    fn execvp(_file: *const c_char, _arguments: *const *const c_char) -> c_int {
        process::exit(0, true)
    }
}
