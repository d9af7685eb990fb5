//! The model: a SQLite in this process, over the pages that were imported, which gives each statement's right answer.
//!
//! It reads them through a VFS of its own, so a streamed database of any size needs no file, every copy of a template
//! keeps only the pages that it has changed, and the pages that a statement touches are known.

#![allow(unsafe_code)]

use std::{
    cell::RefCell,
    collections::{HashMap, HashSet},
    ffi::{c_char, c_int, c_void},
    fs::File,
    marker::PhantomData,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, Once},
};

use anyhow::Result;
use rusqlite::{Connection, OpenFlags, ffi};

use crate::data::{fill, stream::Streamed, tree::PAGE_BYTES};

/// A template's pages.
pub enum Image {
    Streamed(Arc<Streamed>),
    File { path: PathBuf, file: File, bytes: u64 },
}

impl Image {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Streamed(streamed) => streamed.bytes,
            Self::File { bytes, .. } => *bytes,
        }
    }

    pub fn compression_ratio(&self) -> Result<f64> {
        match self {
            Self::Streamed(streamed) => streamed.compression_ratio(),
            Self::File { path, .. } => fill::compression_ratio(path),
        }
    }

    /// Pages count from 0 here.
    fn page(&self, index: u64) -> std::io::Result<Vec<u8>> {
        match self {
            Self::Streamed(streamed) => Ok(streamed.page(index as u32 + 1)),
            Self::File { file, .. } => {
                let mut page = vec![0; PAGE_BYTES];
                file.read_exact_at(&mut page, index * PAGE_BYTES as u64).map(|()| page)
            }
        }
    }
}

struct Disk {
    image: Arc<Image>,
    bytes: u64,
    written: HashMap<u64, Vec<u8>>,
    touched: HashSet<u64>,
}

thread_local! {
    /// The one file that this thread's connections see.
    static DISK: RefCell<Option<Disk>> = const { RefCell::new(None) };
}

fn with_disk<T>(work: impl FnOnce(&mut Disk) -> T) -> T {
    DISK.with_borrow_mut(|disk| work(disk.as_mut().expect("a model is open on this thread")))
}

/// One copy of a template. A thread has one at a time.
pub struct Model(PhantomData<*const ()>);

impl Model {
    pub fn new(image: Arc<Image>) -> Self {
        static REGISTERED: Once = Once::new();
        REGISTERED.call_once(register);
        let disk = Disk { bytes: image.bytes(), image, written: HashMap::new(), touched: HashSet::new() };
        assert!(DISK.replace(Some(disk)).is_none(), "this thread has a model already");
        Self(PhantomData)
    }

    /// A connection with an empty cache.
    pub fn connect(&self) -> Result<Connection> {
        let connection = Connection::open_with_flags_and_vfs("model", OpenFlags::default(), c"model")?;
        connection.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA temp_store = MEMORY")?;
        Ok(connection)
    }

    /// The pages read or written since the last call.
    pub fn take_touched(&self) -> HashSet<u64> {
        with_disk(|disk| std::mem::take(&mut disk.touched))
    }
}

impl Drop for Model {
    fn drop(&mut self) {
        DISK.set(None);
    }
}

fn register() {
    // SAFETY: the default VFS lives as long as the process, and so does this leaked copy of it.
    unsafe {
        let vfs = ffi::sqlite3_vfs {
            zName: c"model".as_ptr(),
            xOpen: Some(open),
            xAccess: Some(exists),
            ..*ffi::sqlite3_vfs_find(std::ptr::null())
        };
        assert_eq!(ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0), ffi::SQLITE_OK);
    }
}

type Handle = *mut ffi::sqlite3_file;

static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(zero),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(ignore),
    xFileSize: Some(size),
    xLock: Some(ignore),
    xUnlock: Some(ignore),
    xCheckReservedLock: None, // Only asked when there is a journal file.
    xFileControl: Some(control),
    xSectorSize: Some(zero),
    xDeviceCharacteristics: Some(zero),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open(
    _: *mut ffi::sqlite3_vfs,
    _: *const c_char,
    file: Handle,
    flags: c_int,
    _: *mut c_int,
) -> c_int {
    let is_database = flags & ffi::SQLITE_OPEN_MAIN_DB != 0;
    // SAFETY: SQLite gives room for a file.
    unsafe { (*file).pMethods = if is_database { &METHODS } else { std::ptr::null() } };
    if is_database { ffi::SQLITE_OK } else { ffi::SQLITE_CANTOPEN }
}

unsafe extern "C" fn exists(_: *mut ffi::sqlite3_vfs, _: *const c_char, _: c_int, out: *mut c_int) -> c_int {
    // SAFETY: SQLite gives room for the answer.
    unsafe { *out = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(_: Handle, out: *mut c_void, length: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite gives a buffer of this length.
    let out = unsafe { std::slice::from_raw_parts_mut(out.cast::<u8>(), length as usize) };
    let (index, start) = (offset as u64 / PAGE_BYTES as u64, offset as usize % PAGE_BYTES);
    let page = with_disk(|disk| {
        disk.touched.insert(index);
        disk.written.get(&index).cloned().map_or_else(|| disk.image.page(index), Ok)
    });
    page.map(|page| out.copy_from_slice(&page[start..][..out.len()]))
        .map_or(ffi::SQLITE_IOERR_READ, |()| ffi::SQLITE_OK)
}

unsafe extern "C" fn write(_: Handle, page: *const c_void, length: c_int, offset: i64) -> c_int {
    // SAFETY: SQLite gives a buffer of this length.
    let page = unsafe { std::slice::from_raw_parts(page.cast::<u8>(), length as usize) };
    with_disk(|disk| {
        let index = offset as u64 / PAGE_BYTES as u64;
        disk.touched.insert(index);
        disk.written.insert(index, page.to_vec());
        disk.bytes = disk.bytes.max(offset as u64 + length as u64);
    });
    ffi::SQLITE_OK
}

unsafe extern "C" fn size(_: Handle, out: *mut i64) -> c_int {
    // SAFETY: SQLite gives room for the answer.
    unsafe { *out = with_disk(|disk| disk.bytes as i64) };
    ffi::SQLITE_OK
}

extern "C" fn truncate(_: Handle, bytes: i64) -> c_int {
    with_disk(|disk| disk.bytes = bytes as u64);
    ffi::SQLITE_OK
}

extern "C" fn control(_: Handle, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn ignore(_: Handle, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

extern "C" fn zero(_: Handle) -> c_int {
    0
}
