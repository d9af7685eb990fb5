//! The interior pages that a busy database's checkpoint leaves for its next.
//!
//! Placing pages takes the image of each changed interior page, and the store gives that only with all its leaves. Random
//! keys change nearly every interior page of their index, so each checkpoint would otherwise read the whole index.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_core::PageNo;
use tidewell_layer_format::Entry;

pub(crate) type Images = FxHashMap<PageNo, Entry>;

#[derive(Default)]
pub(crate) struct Interiors {
    /// As of the checkpoint's base.
    pub(super) before: Images,
    /// As of its end, with the bytes that may still be added.
    after: Mutex<(Images, usize)>,
}

impl Interiors {
    pub fn new(before: Images, bytes_max: usize) -> Self {
        Self { before, after: Mutex::new((Images::default(), bytes_max)) }
    }

    pub(super) fn keep(&self, page: PageNo, image: &Entry) {
        let (images, room) = &mut *self.after.lock();
        if let Some(left) = room.checked_sub(image.bytes.len()) {
            images.entry(page).or_insert_with(|| {
                *room = left;
                image.clone().detached()
            });
        }
    }

    pub fn take_kept(&self) -> Images {
        std::mem::take(&mut self.after.lock().0)
    }
}
