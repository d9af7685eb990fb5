//! Reads every piece that a later read, write, restore or copy of a database could need, and checks each one's seal.
//!
//! Hot sets are left out, since nothing fails without one.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::PageNo;
use tidewell_layer_format::signposts::{self, BUCKET_BYTES};
use tidewell_layer_format::{Directory, Error, Extent, Manifest, Result};
use tidewell_layer_reader::{Head, Shelf, View, fetch_many, large};

use crate::Spool;
use crate::scan::scan;

const BATCH_PIECES: usize = 64;
const BATCHES_IN_FLIGHT: usize = 8;

/// Pieces never change, so what it has read under one head of a database isn't read again under the next.
#[derive(Default)]
pub struct Audit {
    sound: BTreeSet<Extent>,
}

impl Audit {
    /// Copies every page to a spool, and checks that the directory and the wake set agree with the groups.
    pub async fn pages(&mut self, view: &View, folder: &Path) -> Result<Arc<Spool>> {
        let (reader, snapshot) = (&view.reader, &view.reader.snapshot);
        let sheet = async |(number, extent)| Ok::<_, Error>((number, reader.sheet(extent).await?));
        let sheets =
            stream::iter(snapshot.sheet_extents()).map(sheet).buffered(BATCH_PIECES).try_collect().await?;
        let spool = scan(view, folder, Some(Arc::new(Directory { size: view.page_size(), sheets }))).await?;
        for page in (1..=view.page_count()).map(PageNo).filter(|&page| snapshot.carried(page).is_some()) {
            if Some(view.read(page).await?) != spool.read(page)? {
                return Err(Error::damaged(format_args!("page {page}"), "its copy in the head differs"));
            }
        }
        self.sound.extend(pieces(snapshot));
        Ok(spool)
    }

    /// Reads the ledger, the history that it lists, and the signposts.
    pub async fn the_rest(&mut self, head: &Head) -> Result<()> {
        let ledger = head.whole_ledger().await?;
        // The oldest come first, since they are the next to expire.
        for epoch in ledger.epochs().chain([&head.root.epoch]) {
            self.read(&head.shelf, epoch.log.iter().map(|&(_, chunk)| chunk)).await?;
            for manifest in head.shelf.uploads_of(epoch).await? {
                let manifest = large::load(&head.shelf.store, head.shelf.database, &manifest).await?;
                for &(.., block) in &manifest.blocks {
                    fetch_many(&head.shelf.store, vec![block], |it| manifest.key(it), |_| Ok(())).await?;
                }
            }
            if let Some(manifest) = epoch.snapshot.filter(|manifest| !self.sound.contains(manifest)) {
                self.read(&head.shelf, pieces(&head.shelf.reader(Some(manifest)).await?.snapshot)).await?;
                self.sound.insert(manifest);
            }
        }
        let buckets = head.root.signposts.into_iter().flat_map(|it| {
            let (owner, object) = (it.owner, signposts::object(&it));
            (0..it.buckets).map(move |at| Extent {
                owner,
                object,
                offset: at * BUCKET_BYTES,
                length: BUCKET_BYTES,
            })
        });
        match self.read(&head.shelf, buckets).await {
            // No pin holds an ancestor's, which go once it has newer ones.
            Err(Error::Missing(_)) if head.root.signposts.is_some_and(|it| it.owner.is_some()) => Ok(()),
            outcome => outcome,
        }
    }

    pub(crate) async fn read(
        &mut self,
        shelf: &Shelf,
        pieces: impl IntoIterator<Item = Extent>,
    ) -> Result<()> {
        let mut unread: Vec<_> = pieces.into_iter().filter(|piece| !self.sound.contains(piece)).collect();
        unread.sort_unstable();
        let fetch = |batch| fetch_many(&shelf.store, batch, |piece| piece.key(shelf.database), |_| Ok(()));
        let batches: Vec<_> = unread.chunks(BATCH_PIECES).map(<[_]>::to_vec).collect();
        let mut batches = stream::iter(batches).map(fetch).buffer_unordered(BATCHES_IN_FLIGHT);
        while let Some(batch) = batches.try_next().await? {
            self.sound.extend(batch.into_iter().map(|(piece, ())| piece));
        }
        Ok(())
    }
}

/// Its blocks and sheets. All its parts must be loaded.
pub(crate) fn pieces(snapshot: &Manifest) -> Vec<Extent> {
    let blocks = snapshot.table.rows().map(|row| snapshot.layer(row).extent);
    blocks.chain(snapshot.sheet_extents().into_values()).collect()
}
