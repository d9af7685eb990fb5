//! Reads the rows of a few tables from a stored database's pages. Whatever is malformed is passed over.

use bytes::Bytes;
use roaring::RoaringBitmap;
use tidewell_core::PageNo;
use tidewell_hrana::push::{MARKS_TABLE, Mark};
use tidewell_sqlite_file::{KeyPart, key_parts};

use super::{Header, SchemaRow, TreePage, next_overflow};
use crate::Error;

const PAGES_AT_ONCE: usize = 64;
/// A longer record is cut short.
const RECORD_BYTES_MAX: usize = 1 << 20;

/// A database's pages at one position.
pub trait ReadPages: Sync {
    type Error: From<Error> + Send;

    fn read(&self, pages: Vec<PageNo>) -> impl Future<Output = Result<Vec<Bytes>, Self::Error>> + Send;
}

/// All of a database's pages, in order.
impl ReadPages for &[Bytes] {
    type Error = Error;

    async fn read(&self, pages: Vec<PageNo>) -> Result<Vec<Bytes>, Error> {
        Ok(pages.into_iter().map(|page| self[page.0 as usize - 1].clone()).collect())
    }
}

pub struct Tables<R> {
    pages: R,
    pub(crate) header: Header,
    pub(crate) page_count: u32,
}

/// The pages that some tables take.
#[derive(Default)]
pub struct Extent {
    pub tree: RoaringBitmap,
    pub overflow: RoaringBitmap,
}

/// Where a part of a record lies.
#[derive(Clone, Copy)]
pub struct Piece {
    pub page: u32,
    pub offset: usize,
    pub bytes: usize,
}

impl<R: ReadPages> Tables<R> {
    /// The database must have some pages.
    pub async fn open(pages: R, page_count: u32) -> Result<Self, R::Error> {
        let header = Header::parse(&pages.read(vec![PageNo(1)]).await?[0]).map_err(Error::from)?;
        Ok(Self { pages, header, page_count })
    }

    pub(crate) async fn page(&self, number: u32) -> Result<Bytes, R::Error> {
        Ok(self.pages.read(vec![PageNo(number)]).await?.remove(0))
    }

    pub async fn schema(&self, mut each: impl FnMut(SchemaRow)) -> Result<(), R::Error> {
        let parse =
            |record: &[u8]| SchemaRow::parse(record, self.header.encoding).into_iter().for_each(&mut each);
        self.records(vec![1], parse).await.map(drop)
    }

    /// Visits each local copy that has pushed, with its mark.
    pub async fn marks(&self, mut each: impl FnMut(&str, Mark)) -> Result<(), R::Error> {
        let mut roots = Vec::new();
        self.schema(|row| roots.extend((row.name == MARKS_TABLE).then_some(row.root))).await?;
        let parse = |record: &[u8]| {
            if let [KeyPart::Text(client), KeyPart::Integer(generation), KeyPart::Integer(change)] =
                Vec::from_iter(key_parts(record).take(3).flatten())[..]
            {
                each(&String::from_utf8_lossy(client), Mark { generation, change });
            }
        };
        self.records(roots, parse).await.map(drop)
    }

    /// The leaves of the tree with this root. All lie at one depth, so only the first is read.
    pub(crate) async fn leaves(&self, root: u32) -> Result<RoaringBitmap, R::Error> {
        let (mut level, mut seen, usable) = (vec![root], RoaringBitmap::new(), self.header.usable_bytes);
        let children = |number, image: &[u8]| {
            let Ok(page) = TreePage::parse(number, &image[..usable]) else { return Vec::new() };
            page.cells.iter().filter_map(|cell| cell.child).chain(page.last_child).collect()
        };
        loop {
            level.retain(|page| (1..=self.page_count).contains(page) && seen.insert(*page));
            let Some((&first, rest)) = level.split_first() else { return Ok(RoaringBitmap::new()) };
            let mut next = children(first, &self.page(first).await?);
            if next.is_empty() {
                return Ok(level.into_iter().collect());
            }
            for numbers in rest.chunks(PAGES_AT_ONCE) {
                let images = self.pages.read(numbers.iter().copied().map(PageNo).collect()).await?;
                next.extend(numbers.iter().zip(&images).flat_map(|(number, image)| children(*number, image)));
            }
            level = next;
        }
    }

    /// Visits each record of the tables with these roots, in the order of their rowids.
    pub async fn records(&self, roots: Vec<u32>, mut each: impl FnMut(&[u8])) -> Result<Extent, R::Error> {
        self.records_with_pieces(roots, |record, _| each(record)).await
    }

    pub(crate) async fn records_with_pieces(
        &self,
        mut roots: Vec<u32>,
        mut each: impl FnMut(&[u8], &[Piece]),
    ) -> Result<Extent, R::Error> {
        let (mut extent, usable) = (Extent::default(), self.header.usable_bytes);
        let exists = |page: &u32| (1..=self.page_count).contains(page);
        while !roots.is_empty() {
            let mut level = std::mem::take(&mut roots);
            level.retain(|page| exists(page) && extent.tree.insert(*page));
            for numbers in level.chunks(PAGES_AT_ONCE) {
                let images = self.pages.read(numbers.iter().copied().map(PageNo).collect()).await?;
                for (number, image) in numbers.iter().zip(&images) {
                    let Ok(page) = TreePage::parse(*number, &image[..usable]) else { continue };
                    roots.extend(page.cells.iter().filter_map(|cell| cell.child).chain(page.last_child));
                    for cell in &page.cells {
                        let Some(payload) = &cell.payload else { continue };
                        let (mut record, mut next) = (payload.local.to_vec(), payload.first_overflow);
                        let offset = payload.local.as_ptr().addr() - image.as_ptr().addr();
                        let mut pieces = vec![Piece { page: *number, offset, bytes: record.len() }];
                        while exists(&next) && extent.overflow.insert(next) {
                            let (image, before) = (self.page(next).await?, record.len());
                            record.extend_from_slice(&image[4..usable]);
                            record.truncate(RECORD_BYTES_MAX.min(payload.total_bytes as usize));
                            pieces.push(Piece { page: next, offset: 4, bytes: record.len() - before });
                            next = next_overflow(&image);
                        }
                        each(&record, &pieces);
                    }
                }
            }
        }
        Ok(extent)
    }
}
