//! A way through one tree at one position, in its order. It enters a subtree only when it is told to.

use bytes::Bytes;
use tidewell_core::Position;
use tidewell_sqlite_file::{Cell, Header, Layout, next_overflow};

use crate::children::Children;
use crate::history::{Error, History};
use crate::pages::Pages;

/// SQLite's own limit is 20.
const DEPTH_MAX: usize = 32;
const AHEAD_PAGES_MAX: usize = 128;
/// A longer row needs room of its own.
const USUAL_ROW_BYTES_MAX: usize = 256 << 10;

#[derive(Clone)]
pub struct Walk {
    at: Position,
    pub header: Header,
    /// From the root down. Each but the last stands at the child that the next is.
    frames: Vec<Frame>,
    /// How many more pages come with the next that is missed. It grows with each.
    ahead: usize,
}

#[derive(Clone)]
struct Frame {
    number: u32,
    image: Bytes,
    layout: Layout,
    /// Counts its children and its rows, which alternate in an interior page of a table without rowids.
    step: usize,
    steps: usize,
}

#[derive(PartialEq, Eq)]
pub enum Front<'a> {
    End,
    Tree(u32),
    Row(Cell<'a>),
}

pub struct Entry {
    /// Absent in a table without rowids.
    pub rowid: Option<i64>,
    pub record: Bytes,
}

impl Frame {
    #[inline(always)]
    fn front_at(&self, step: usize) -> Option<Front<'_>> {
        let Self { image, layout, .. } = self;
        match (layout.is_leaf, layout.by_rowid) {
            (true, _) => layout.cell(image, step).map(Front::Row),
            (false, true) => layout.child(image, step).map(Front::Tree),
            (false, false) if step.is_multiple_of(2) => layout.child(image, step / 2).map(Front::Tree),
            (false, false) => layout.cell(image, step / 2).map(Front::Row),
        }
    }
}

impl Walk {
    /// A walk that has ended.
    pub fn empty(at: Position, header: Header) -> Self {
        Self { at, header, frames: Vec::new(), ahead: 0 }
    }

    /// Starts where an earlier walk of this tree had this [path](Self::path), or else at the beginning.
    pub async fn start<H: History>(
        &mut self,
        pages: &mut Pages<'_, H>,
        root: u32,
        path: Option<&[u32]>,
    ) -> Result<(), H::Error> {
        let Some(path) = path else { return self.push(pages, root).await.map(|()| self.settle()) };
        let mut next = Some(root);
        for &step in path {
            self.push(pages, next.ok_or(Error::NoSuchPlace)?).await?;
            let frame =
                self.frames.last_mut().filter(|it| (step as usize) < it.steps).ok_or(Error::NoSuchPlace)?;
            frame.step = step as usize;
            next = if let Front::Tree(child) = self.front()? { Some(child) } else { None };
        }
        Ok(())
    }

    pub fn path(&self) -> Vec<u32> {
        self.frames.iter().map(|frame| frame.step as u32).collect()
    }

    #[inline(always)]
    pub fn front(&self) -> Result<Front<'_>, Error> {
        let Some(frame) = self.frames.last() else { return Ok(Front::End) };
        frame.front_at(frame.step).ok_or_else(|| Error::in_page(frame.number))
    }

    /// Steps both walks over the children that their pages share, unless `is_suspect`. Most of a commit's steps are these.
    /// `few` has all the suspects, if they are few.
    pub fn skip_shared_children(
        &mut self,
        other: &mut Self,
        is_suspect: impl Fn(u32) -> bool,
        (few, children): (Option<&[u32]>, &mut Children),
    ) {
        let has_only_children = |frame: &&mut Frame| frame.layout.by_rowid && !frame.layout.is_leaf;
        let [Some(a), Some(b)] = [self, other].map(|walk| walk.frames.last_mut().filter(has_only_children))
        else {
            return;
        };
        let (a_image, b_image) = (&a.image[..], &b.image[..]);
        // The last is left for `advance`, which then leaves the page.
        if std::ptr::eq(a_image, b_image) && a.step == b.step {
            let is_plain = |step: &usize| a.layout.child(a_image, *step).is_some_and(|it| !is_suspect(it));
            let listed = few.and_then(|few| children.first_of((a.number, &a.image, &a.layout), a.step, few));
            a.step = listed.unwrap_or_else(|| a.step + (a.step..a.steps - 1).take_while(is_plain).count());
            b.step = a.step;
            return;
        }
        let is_shared = |&(in_a, in_b): &(usize, usize)| {
            let child = a.layout.child(a_image, in_a);
            child == b.layout.child(b_image, in_b) && child.is_some_and(|child| !is_suspect(child))
        };
        let count = (a.step..a.steps - 1).zip(b.step..b.steps - 1).take_while(is_shared).count();
        (a.step, b.step) = (a.step + count, b.step + count);
    }

    /// Steps both walks over the rows that their leaves share, unless one's overflow chain `is_suspect`.
    pub fn skip_shared_rows(&mut self, other: &mut Self, is_suspect: impl Fn(u32) -> bool) {
        let [Some(a), Some(b)] =
            [self, other].map(|walk| walk.frames.last_mut().filter(|it| it.layout.is_leaf))
        else {
            return;
        };
        let (a_image, b_image) = (&a.image[..], &b.image[..]);
        let is_shared = |&(in_a, in_b): &(usize, usize)| {
            let Some((bytes, chain)) = a.layout.row_bytes(a_image, in_a) else { return false };
            (chain == 0 || !is_suspect(chain))
                && b.layout.bytes_from(b_image, in_b).is_some_and(|it| it.starts_with(bytes))
        };
        // Equal bytes are an equal row only on pages of one kind and size.
        if (a.layout.by_rowid, a_image.len()) != (b.layout.by_rowid, b_image.len()) {
            return;
        }
        let count = (a.step..a.steps - 1).zip(b.step..b.steps - 1).take_while(is_shared).count();
        (a.step, b.step) = (a.step + count, b.step + count);
    }

    /// Steps over the front.
    #[inline]
    pub fn advance(&mut self) {
        self.frames.last_mut().expect("the walk hasn't ended").step += 1;
        self.settle();
    }

    #[inline]
    fn settle(&mut self) {
        while self.frames.pop_if(|frame| frame.step == frame.steps).is_some() {
            self.frames.last_mut().into_iter().for_each(|parent| parent.step += 1);
        }
    }

    /// Enters the subtree at the front. If that must be fetched, so are the next that `is_likely`.
    pub async fn enter<H: History>(
        &mut self,
        pages: &mut Pages<'_, H>,
        child: u32,
        is_likely: impl Fn(u32) -> bool,
    ) -> Result<(), H::Error> {
        if pages.lacks(child, self.at) {
            let frame = self.frames.last().expect("the walk hasn't ended");
            let children = (frame.step..frame.steps).filter_map(|step| match frame.front_at(step) {
                Some(Front::Tree(child)) if is_likely(child) => Some((child, self.at)),
                _ => None,
            });
            let wanted = children.take(1 + self.ahead).collect();
            pages.prefetch(wanted).await?;
            self.ahead = (4 * self.ahead + 7).min(AHEAD_PAGES_MAX);
        }
        self.push(pages, child).await.map(|()| self.settle())
    }

    async fn push<H: History>(&mut self, pages: &mut Pages<'_, H>, number: u32) -> Result<(), H::Error> {
        let mut image = pages.get(number, self.at).await?;
        image.truncate(self.header.usable_bytes);
        let layout = Layout::of(number, &image).filter(|_| self.frames.len() < DEPTH_MAX);
        let layout = layout.ok_or_else(|| Error::in_page(number))?;
        let steps = match (layout.is_leaf, layout.by_rowid) {
            (true, _) => layout.count,
            (false, true) => layout.count + 1,
            (false, false) => 2 * layout.count + 1,
        };
        self.frames.push(Frame { number, image, layout, step: 0, steps });
        Ok(())
    }

    /// The row at the front, whole.
    pub async fn entry<H: History>(&self, pages: &mut Pages<'_, H>) -> Result<Entry, H::Error> {
        let (Some(frame), Front::Row(Cell { rowid, payload: Some(payload), .. })) =
            (self.frames.last(), self.front()?)
        else {
            unreachable!("a row is at the front")
        };
        let (total_bytes, room) = (payload.total_bytes as usize, self.header.usable_bytes - 4);
        if payload.local.len() == total_bytes {
            return Ok(Entry { rowid, record: frame.image.slice_ref(payload.local) });
        }
        if total_bytes > USUAL_ROW_BYTES_MAX {
            // Texts in UTF-16 are held again in UTF-8, and once more on their way there.
            pages.make_room_for_record(if self.header.encoding > 1 {
                3 * total_bytes
            } else {
                total_bytes
            })?;
        }
        let (mut record, mut next) = (Vec::with_capacity(total_bytes), payload.first_overflow);
        record.extend_from_slice(payload.local);
        // Most chains run through neighbouring pages. The guess grows for as long as this one does.
        let mut run = 1;
        while record.len() < total_bytes {
            let left = total_bytes - record.len();
            if pages.lacks(next, self.at) {
                let guessed = (next..=u32::MAX).take(left.div_ceil(room).min(8 * run).min(AHEAD_PAGES_MAX));
                pages.prefetch(guessed.map(|page| (page, self.at)).collect()).await?;
            }
            let image = pages.get(next, self.at).await?;
            record.extend_from_slice(&image[4..4 + left.min(room)]);
            run = if next_overflow(&image) == next + 1 { run + 1 } else { 1 };
            next = next_overflow(&image);
        }
        Ok(Entry { rowid, record: record.into() })
    }
}
