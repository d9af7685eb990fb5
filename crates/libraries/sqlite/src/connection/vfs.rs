//! The VFS. A connection's main file is lent by its hooks. Every other file is a private [`ScratchFile`], so no
//! name that SQLite is given ever reaches the file system.
//!
//! SQLite calls each method with a file that `open` filled in, and with buffers of the lengths that it states.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::{self, MaybeUninit};
use std::sync::Once;
use std::{ptr, slice};

use tidewell_budget::fiber;
use tidewell_core::Timestamp;
use tokio::io::ReadBuf;

use super::file::{File, Outcome};
use super::handle::Handle;
use super::scratch::ScratchFile;
use crate::raw::{bytes_of, slice_of, sys};

const VFS_NAME: &CStr = c"tidewell";
const MAIN_NAME: &CStr = c"main";

thread_local! {
    static OPENING: Cell<*const Handle> = const { Cell::new(ptr::null()) };
}

#[repr(C)]
struct OpenFile {
    base: sys::sqlite3_file,
    kind: Kind,
}

enum Kind {
    Main(*const Handle),
    Scratch(ScratchFile),
}

/// Calls `open` with the file's and the VFS's names. The main file that it opens, without waiting, is that of the handle's hooks.
#[inline(never)]
pub(super) fn opening<T>(handle: *const Handle, open: impl FnOnce(*const c_char, *const c_char) -> T) -> T {
    static REGISTER: Once = Once::new();
    REGISTER.call_once(register);
    OPENING.set(handle);
    let opened = open(MAIN_NAME.as_ptr(), VFS_NAME.as_ptr());
    OPENING.set(ptr::null());
    opened
}

fn register() {
    // SAFETY: SQLite always has a default VFS. Its methods that are kept ignore the VFS that they are
    // called through. Ours is leaked, so it lives as long as SQLite needs it.
    unsafe {
        let vfs = sys::sqlite3_vfs {
            iVersion: 2,
            szOsFile: size_of::<OpenFile>() as c_int,
            mxPathname: 64,
            pNext: ptr::null_mut(),
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xFullPathname: Some(full_name),
            xCurrentTimeInt64: Some(current_time),
            ..*sys::sqlite3_vfs_find(ptr::null())
        };
        assert_eq!(sys::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0), sys::SQLITE_OK);
    }
}

/// Version 1 has no shared memory, without which SQLite won't enter WAL mode.
static METHODS: sys::sqlite3_io_methods = sys::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(is_reserved),
    xFileControl: Some(control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(characteristics),
    // SAFETY: all zeros is `None` for each remaining method.
    ..unsafe { mem::zeroed() }
};

unsafe extern "C" fn open(
    _: *mut sys::sqlite3_vfs,
    name: *const c_char,
    file: *mut sys::sqlite3_file,
    flags: c_int,
    flags_out: *mut c_int,
) -> c_int {
    // SAFETY: `file` has room for `szOsFile` bytes, and `OPENING` is null or points at a handle that outlives the file.
    unsafe {
        let kind = if flags & sys::SQLITE_OPEN_MAIN_DB != 0 && !name.is_null() {
            Some(OPENING.take()).filter(|handle| !handle.is_null()).map(Kind::Main)
        } else {
            fiber::budget().map(|budget| Kind::Scratch(ScratchFile::new(budget)))
        };
        let Some(kind) = kind else {
            (*file).pMethods = ptr::null();
            return sys::SQLITE_CANTOPEN;
        };
        file.cast::<OpenFile>().write(OpenFile { base: sys::sqlite3_file { pMethods: &METHODS }, kind });
        if let Some(flags_out) = flags_out.as_mut() {
            *flags_out = flags;
        }
    }
    sys::SQLITE_OK
}

extern "C" fn delete(_: *mut sys::sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    sys::SQLITE_OK
}

/// No file exists by name, so SQLite never finds a hot journal or a WAL.
unsafe extern "C" fn access(
    _: *mut sys::sqlite3_vfs,
    _: *const c_char,
    _: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: the output is writable.
    unsafe { exists.write(0) };
    sys::SQLITE_OK
}

unsafe extern "C" fn full_name(
    _: *mut sys::sqlite3_vfs,
    name: *const c_char,
    _: c_int,
    out: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string, and `out` has room for `mxPathname` bytes.
    unsafe {
        if bytes_of(name) != Some(MAIN_NAME.to_bytes()) {
            return sys::SQLITE_CANTOPEN;
        }
        out.copy_from(MAIN_NAME.as_ptr(), MAIN_NAME.count_bytes() + 1);
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn current_time(_: *mut sys::sqlite3_vfs, julian_ms: *mut i64) -> c_int {
    // SAFETY: the output is writable.
    unsafe { julian_ms.write(UNIX_EPOCH_JULIAN_MS + statement_unix_ms()) };
    sys::SQLITE_OK
}

const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;

/// The cluster's time, or in a replay the one that the statement had at first.
pub fn statement_unix_ms() -> i64 {
    fiber::read_time(UNIX_EPOCH_JULIAN_MS + Timestamp::now().0 as i64) - UNIX_EPOCH_JULIAN_MS
}

/// # Safety
/// `file` was filled in by `open`, and is not closed.
unsafe fn with(file: *mut sys::sqlite3_file, mut call: impl FnMut(&mut dyn File) -> Outcome) -> c_int {
    // SAFETY: the caller's promise. SQLite makes one call at a time on a file.
    let outcome = match unsafe { &mut (*file.cast::<OpenFile>()).kind } {
        // SAFETY: the handle outlives its connection.
        Kind::Main(main) => unsafe { &**main }.hooks.with_file(&mut call),
        Kind::Scratch(scratch) => call(scratch),
    };
    outcome.err().unwrap_or(sys::SQLITE_OK)
}

unsafe extern "C" fn close(file: *mut sys::sqlite3_file) -> c_int {
    // SAFETY: SQLite closes a file once, and then forgets it.
    unsafe { file.cast::<OpenFile>().drop_in_place() };
    sys::SQLITE_OK
}

unsafe extern "C" fn read(
    file: *mut sys::sqlite3_file,
    into: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module's promise.
    unsafe {
        // Opening reads at the file's start, before the handle has its connection.
        if let (Kind::Main(handle), 1..) = (&(*file.cast::<OpenFile>()).kind, offset) {
            (**handle).make_room_for_a_crowd();
        }
        let into: &mut [MaybeUninit<u8>] = slice::from_raw_parts_mut(into.cast(), length as usize);
        // SQLite reuses its oldest buffer, which can come from memory while the page is looked up.
        tidewell_allocator::prefetch_to_write(into);
        let mut into = ReadBuf::uninit(into);
        let code = with(file, |file| file.read(offset as u64, &mut into));
        // SQLite requires zeros after a short read.
        into.initialize_unfilled();
        code
    }
}

unsafe extern "C" fn write(
    file: *mut sys::sqlite3_file,
    from: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module's promise.
    unsafe { with(file, |file| file.write(offset as u64, slice_of(from, length))) }
}

unsafe extern "C" fn truncate(file: *mut sys::sqlite3_file, length: i64) -> c_int {
    // SAFETY: see the module's promise.
    unsafe { with(file, |file| file.truncate(length as u64)) }
}

/// Syncs also come with rollbacks, and before truncation, so they mark nothing.
extern "C" fn sync(_: *mut sys::sqlite3_file, _: c_int) -> c_int {
    sys::SQLITE_OK
}

unsafe extern "C" fn size(file: *mut sys::sqlite3_file, length: *mut i64) -> c_int {
    // SAFETY: see the module's promise.
    unsafe {
        with(file, |file| {
            length.write(file.length() as i64);
            Ok(())
        })
    }
}

unsafe extern "C" fn lock(file: *mut sys::sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the module's promise.
    unsafe {
        let (Kind::Main(handle), sys::SQLITE_LOCK_RESERVED) = (&(*file.cast::<OpenFile>()).kind, level)
        else {
            return with(file, |file| file.lock(level));
        };
        let handle = &**handle;
        with(file, |file| file.lock(level).map(|()| handle.note_paths(file.wants_paths())))
    }
}

unsafe extern "C" fn unlock(file: *mut sys::sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the module's promise.
    unsafe { with(file, |file| file.unlock(level)) }
}

unsafe extern "C" fn is_reserved(_: *mut sys::sqlite3_file, reserved: *mut c_int) -> c_int {
    // SAFETY: the output is writable.
    unsafe { reserved.write(0) };
    sys::SQLITE_OK
}

unsafe extern "C" fn control(file: *mut sys::sqlite3_file, operation: c_int, _: *mut c_void) -> c_int {
    match operation {
        // SAFETY: see the module's promise.
        sys::SQLITE_FCNTL_COMMIT_PHASETWO => unsafe { with(file, |file| file.commit()) },
        // SAFETY: see the module's promise.
        sys::SQLITE_FCNTL_OVERWRITE => unsafe { with(file, |file| file.expect_overwrite()) },
        _ => sys::SQLITE_NOTFOUND,
    }
}

extern "C" fn sector_size(_: *mut sys::sqlite3_file) -> c_int {
    512
}

/// No file outlives a crash, so SQLite need not journal a page's neighbours or order its writes.
extern "C" fn characteristics(_: *mut sys::sqlite3_file) -> c_int {
    sys::SQLITE_IOCAP_POWERSAFE_OVERWRITE | sys::SQLITE_IOCAP_SAFE_APPEND | sys::SQLITE_IOCAP_SEQUENTIAL
}
