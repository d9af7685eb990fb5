//! Finds a few pages among the hundreds of children of an interior page, which most small commits pass and don't change.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_sqlite_file::Layout;

const KEPT_BYTES_MAX: usize = 2 << 20;

/// By the interior page's number.
#[derive(Default)]
pub struct Children(FxHashMap<u32, Listed>);

struct Listed {
    image: Bytes,
    /// Each child and its step, in order. Absent until the image is met again.
    steps: Option<Box<[(u32, u32)]>>,
}

impl Children {
    /// The first step from `from` on whose child is one of `wanted`, or else the last step. `None` if the page isn't listed.
    pub fn first_of(
        &mut self,
        (page, image, layout): (u32, &Bytes, &Layout),
        from: usize,
        wanted: &[u32],
    ) -> Option<usize> {
        let Some(listed) = self.0.get_mut(&page).filter(|it| std::ptr::eq(&it.image[..], &image[..])) else {
            // A list is at most a little longer than its page.
            if self.0.len() * 2 * image.len() >= KEPT_BYTES_MAX {
                self.0.clear();
            }
            self.0.insert(page, Listed { image: image.clone(), steps: None });
            return None;
        };
        if listed.steps.is_none() {
            let step = |step| Some((layout.child(image, step)?, step as u32));
            let mut steps: Box<[_]> = (0..layout.count).map(step).collect::<Option<_>>()?;
            steps.sort_unstable();
            listed.steps = Some(steps);
        }
        let steps = listed.steps.as_deref()?;
        let step_of = |&child: &u32| {
            let found = steps.get(steps.partition_point(|it| *it < (child, from as u32)))?;
            (found.0 == child).then_some(found.1 as usize)
        };
        Some(wanted.iter().filter_map(step_of).min().unwrap_or(layout.count))
    }
}
