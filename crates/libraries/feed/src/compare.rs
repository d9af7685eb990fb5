//! The entries in which two trees of one table differ, in the trees' order.

use std::cmp::Ordering;

use tidewell_core::PastCommit;

use crate::children::Children;
use crate::history::{Error, History};
use crate::pages::Pages;
use crate::table::Table;
use crate::walk::{Entry, Front, Walk};

/// A reader stops once it has fetched this much, so that no call lasts long.
const FETCHED_BYTES_MAX: usize = 32 << 20;
/// More suspects are found sooner by going through a page's children.
const FEW_MAX: usize = 16;

/// The pages below which something may have changed.
pub struct Suspects {
    /// In order. Absent if that is all of them.
    pub pages: Option<Vec<u32>>,
    /// A bit for each, by its number modulo 1,024, which rules most others out at once.
    filter: [u64; 16],
}

impl Suspects {
    pub const ALL: Self = Self { pages: None, filter: [u64::MAX; 16] };

    pub fn of(commit: &PastCommit) -> Self {
        let Some(touched) = &commit.touched else { return Self::ALL };
        let changed = commit.changes.iter().flatten().map(|change| change.page.0);
        let mut pages = Vec::from_iter(touched.0.iter().map(|it| it.1).chain(changed));
        pages.sort_unstable();
        pages.dedup();
        let mut filter = [0; 16];
        pages.iter().for_each(|page| filter[*page as usize / 64 % 16] |= 1 << (page % 64));
        Self { filter, pages: Some(pages) }
    }

    #[inline(always)]
    pub fn has(&self, page: u32) -> bool {
        self.filter[page as usize / 64 % 16] >> (page % 64) & 1 == 1
            && self.pages.as_ref().is_none_or(|it| it.binary_search(&page).is_ok())
    }
}

pub fn is_tired<H>(pages: &Pages<'_, H>) -> bool {
    pages.fetched_bytes > FETCHED_BYTES_MAX
}

#[derive(Clone)]
pub struct Comparison {
    pub old: Walk,
    pub new: Walk,
}

pub enum Found {
    End,
    /// The reader has done enough for one call.
    Pause,
    /// The old entry and the new one, at one place in the tree's order. One of them may be absent.
    Pair([Option<Entry>; 2]),
}

impl Comparison {
    /// Goes to the next difference, and stays there until it is [passed](Self::pass).
    pub async fn seek<H: History>(
        &mut self,
        pages: &mut Pages<'_, H>,
        suspects: &Suspects,
        table: &Table,
    ) -> Result<Found, H::Error> {
        loop {
            self.skip_what_is_shared(suspects, pages.children())?;
            let (old, new) = (self.old.front()?, self.new.front()?);
            let [old_tree, new_tree] =
                [&old, &new].map(|it| if let Front::Tree(it) = it { Some(*it) } else { None });
            if old_tree.or(new_tree).is_some() {
                // Beside a suspect, a subtree that is none may yet turn out to be shared.
                let is_any_suspect = [old_tree, new_tree].into_iter().flatten().any(|it| suspects.has(it));
                for (walk, tree) in [(&mut self.old, old_tree), (&mut self.new, new_tree)] {
                    if let Some(tree) = tree.filter(|it| suspects.has(*it) == is_any_suspect) {
                        walk.enter(pages, tree, |it| suspects.has(it) == is_any_suspect).await?;
                    }
                }
            } else {
                let order = match (old, new) {
                    (Front::End, Front::End) => return Ok(Found::End),
                    (Front::Row(old), Front::Row(new)) => {
                        old.rowid.zip(new.rowid).map(|(old, new)| old.cmp(&new))
                    }
                    (Front::End, _) => Some(Ordering::Greater),
                    _ => Some(Ordering::Less),
                };
                let [old, new] = self.entries(pages, order, table).await?;
                if old.as_ref().map(|it| &it.record) != new.as_ref().map(|it| &it.record) {
                    return Ok(Found::Pair([old, new]));
                }
                self.pass([true; 2]);
            }
            if is_tired(pages) {
                return Ok(Found::Pause);
            }
        }
    }

    fn skip_what_is_shared(&mut self, suspects: &Suspects, children: &mut Children) -> Result<(), Error> {
        let few = suspects.pages.as_deref().filter(|it| it.len() <= FEW_MAX);
        loop {
            self.old.skip_shared_children(&mut self.new, |child| suspects.has(child), (few, children));
            self.old.skip_shared_rows(&mut self.new, |chain| suspects.has(chain));
            let is_shared = match (self.old.front()?, self.new.front()?) {
                (Front::Tree(old), Front::Tree(new)) => old == new && !suspects.has(old),
                (Front::Row(old), Front::Row(new)) => {
                    let chain = old.payload.as_ref().map_or(0, |it| it.first_overflow);
                    (old.rowid, &old.payload) == (new.rowid, &new.payload)
                        && (chain == 0 || !suspects.has(chain))
                }
                _ => false,
            };
            if !is_shared {
                return Ok(());
            }
            self.pass([true; 2]);
        }
    }

    /// The earlier of the rows at the two fronts, or both if they have one place. `order` is theirs, if that is known.
    async fn entries<H: History>(
        &self,
        pages: &mut Pages<'_, H>,
        order: Option<Ordering>,
        table: &Table,
    ) -> Result<[Option<Entry>; 2], H::Error> {
        Ok(match order {
            Some(Ordering::Less) => [Some(self.old.entry(pages).await?), None],
            Some(Ordering::Greater) => [None, Some(self.new.entry(pages).await?)],
            _ => {
                let (old, new) = (self.old.entry(pages).await?, self.new.entry(pages).await?);
                let order =
                    order.map_or_else(|| table.order(&old.record, &new.record, &self.new.header), Ok)?;
                [order.is_le().then_some(old), order.is_ge().then_some(new)]
            }
        })
    }

    /// Steps over the old front, the new one, or both.
    #[inline]
    pub fn pass(&mut self, [old, new]: [bool; 2]) {
        if old {
            self.old.advance();
        }
        if new {
            self.new.advance();
        }
    }
}
