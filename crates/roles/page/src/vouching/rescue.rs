//! Puts what the caches have of a lost object back into the store, so that the commits which rest on it outlive them.

use std::time::Duration;

use tidewell_layer_format::{Error, Extent};
use tidewell_layer_reader::Object;
use tidewell_layer_writer::put_back;
use tidewell_wire::page::PageError;
use tidewell_wire::version::Version;

use super::{Questions, heads_of, suspects};
use crate::failure::page_error;

impl Questions<'_> {
    /// For an object that the store has just failed to confirm. Succeeds if it is whole again.
    pub(super) async fn rescue(&self, object: Object, error: Error) -> Result<(), PageError> {
        let (Self { server, database, .. }, loss) = (self, self.weigh(error).await);
        if database.is_guest || !matches!(loss, PageError::Damaged(_)) {
            return Err(loss);
        }
        let is_news =
            database.verdict.lost.send_if_modified(|lost| lost.insert(object, loss.clone()).is_none());
        database.verdict.want_first_look();
        if is_news {
            suspects::tell_all_who_rely_on(server, object, &suspects::about(database, object));
        }
        suspects::tell_other_servers(server, database, object);
        let key = object.key();
        server.tier.set_last_copy(&key, true);
        let _turn = server.vouching.rescue_turn.lock().await;
        let garbled = match self.confirm(object, Duration::ZERO).await {
            Err(error) if let Some(suspect) = error.suspect() => suspect.piece,
            answer => return answer.map_err(page_error),
        };
        // The tier keeps bytes unchecked, so it may have the same garbled ones.
        if garbled.is_none()
            && let Some(length) = self.length_of(object).await
            && put_back(&server.store, &key, length).await.map_err(page_error)?
        {
            tracing::error!(database = %database.id, key, "the store lost an object, which is back from the disk tier");
            server.metrics.objects_put_back.inc();
            return Ok(());
        }
        if is_news {
            tracing::error!(database = %database.id, key, %loss, "the store has lost an object, so commits are refused");
        }
        // Other pieces may be garbled too, and no read meets them while a cache serves them.
        let is_head = self.head.iter().flat_map(heads_of).any(|head| head == object);
        let save_whole_pieces = async {
            server.store.save_remnants(object, is_head).await.map_err(page_error)?;
            unless_damage(self.save_remnants_in_memory(object).await)
        };
        let save_pages = async {
            let save = async { server.store.save_pages((database.id, &self.pieces().await?), object).await };
            unless_damage(save.await)
        };
        // Side by side, since a commit waits for its refusal.
        let (whole_pieces, pages, copies) =
            tokio::join!(save_whole_pieces, save_pages, self.save_copies(object));
        whole_pieces.and(pages).and(unless_damage(copies)).and(Err(loss))
    }

    /// Those of the hot set and the wake set.
    async fn save_copies(&self, object: Object) -> Result<(), Error> {
        let may_save = self.server.node.versions().may_use(Version::RELEASE_0_5);
        let Some(head) = self.head.as_ref().filter(|_| may_save) else { return Ok(()) };
        let reader = head.shelf.reader(head.root.epoch.snapshot).await?;
        if reader.snapshot.outline.packs.iter().all(|pack| pack.id != object.id) {
            return Ok(());
        }
        let mut copies = reader.hot_copies(head.reference.hot_pages()).await;
        for (page, group) in reader.homes(Vec::from_iter(reader.snapshot.carried_pages())).await? {
            let copy = reader.snapshot.carried(page).and_then(|image| reader.copy_of(group, image));
            copies.extend(copy.map(|copy| (page, copy)));
        }
        reader.save_copies(object, copies).await
    }

    async fn pieces(&self) -> Result<Vec<Extent>, Error> {
        let large = self.timeline.large_transactions().await?;
        let mut pieces: Vec<_> = large.iter().flat_map(|it| &it.blocks).map(|&(.., block)| block).collect();
        if let Some(head) = &self.head {
            pieces.extend(head.pieces().await?);
        }
        Ok(pieces)
    }

    async fn save_remnants_in_memory(&self, object: Object) -> Result<(), Error> {
        self.server.store.save_remnants_in_memory((self.database.id, self.pieces().await?), object).await
    }

    async fn length_of(&self, object: Object) -> Option<u64> {
        match &self.head {
            Some(head) if object.id == head.root.id => Some(head.object_bytes()),
            Some(head) if heads_of(head).any(|head| head == object) => {
                head.earlier_bytes(object.id).await.unwrap_or_default()
            }
            _ => Some(self.present[&object]),
        }
    }
}

/// Damage only limits what can be saved.
fn unless_damage(outcome: Result<(), Error>) -> Result<(), PageError> {
    outcome.or_else(|error| if error.is_damage() { Ok(()) } else { Err(page_error(error)) })
}
