//! Holds what is read against the plain copies, with and without damage.

use super::*;

impl World {
    pub(super) async fn check_some(&mut self, at: usize, position: Position) {
        let database = &mut self.databases[at];
        if let Some(head) = database.head.as_ref().filter(|_| self.rng.random_ratio(3, 4)) {
            self.store.end_warm_up(database.id);
            self.store.recall_pages(database.id, head);
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        let (view, pages) =
            (database.timeline.view(position..=position).await.unwrap(), &database.states[&position].1);
        assert_eq!(view.page_count() as usize, pages.len());
        // Some pages are read every time, so that the hot set has them while they change.
        let usual = (1..).zip(pages.iter()).skip(260).step_by(7).take(40);
        for (number, page) in (1..).zip(pages.iter()).sample(&mut self.rng, 40).into_iter().chain(usual) {
            assert_eq!(view.read(PageNo(number)).await.unwrap(), page, "page {number} at {position}");
            let reads = Reads { pages: vec![PageNo(number)], writes: false, is_later: false };
            database.lesson.get_or_insert_default().note(&view.reader, &reads, self.rng.random());
        }
    }

    /// Reads everything from the store alone.
    pub(super) async fn check_all(&self, at: usize, position: Position) {
        let (head, states) = (self.head(at).await, &self.databases[at].states);
        let (time, pages) = &states[&position];
        let loans = tidewell_layer_writer::loans(&head).await.unwrap();
        for pack in &head.view(position).await.unwrap().reader.snapshot.outline.packs {
            let is_listed = |owner| loans[&owner].contains_key(&(pack.id.generation, pack.id.nonce));
            assert!(pack.owner.is_none_or(is_listed), "a borrowed pack at {position}");
        }
        let spool = to_spool(&head.view(position).await.unwrap(), std::env::temp_dir()).await.unwrap();
        let scanned = (1..=spool.page_count()).map(|page| spool.read(PageNo(page)).unwrap());
        assert!(scanned.eq(pages.iter().cloned().map(Some)), "the scan at {position}");
        if position >= head.reference().floor {
            let by_then = states.range(..=head.reference().position).rfind(|(_, state)| state.0 <= *time);
            assert_eq!(head.position_at(*time).await.unwrap(), *by_then.unwrap().0);
        }
    }

    /// Goes on for a while with its head's ledger damaged, and perhaps later ones too, and then puts the objects back.
    pub(super) async fn do_without_the_ledger(&mut self, at: usize) {
        // A restore that waits may need the history that is about to be hidden.
        while !self.databases[at].log.is_empty() {
            self.upload(at, Depth::Settle, true).await;
        }
        let mut sound = BTreeMap::new();
        for round in 0..self.rng.random_range(1..6) {
            if round == 0 || self.rng.random_ratio(1, 4) {
                let key = self.databases[at].head.as_ref().unwrap().object.key.clone();
                let bytes = sound.entry(key.clone()).or_insert(self.store.get(&key).await.unwrap());
                self.store.put(&key, bytes.slice(..bytes.len() - 1)).await.unwrap();
                self.crash(at).await;
            }
            self.commit(at, false).await;
            let depth = *[Depth::Log, Depth::Checkpoint, Depth::Settle].choose(&mut self.rng).unwrap();
            self.upload(at, depth, true).await;
            self.now.0 += GRACE_MS;
            self.collect(at).await;
            self.check_some(at, self.databases[at].newest().0).await;
        }
        for (key, bytes) in sound {
            self.store.put(&key, bytes).await.unwrap();
        }
    }

    /// Goes on for a while with one object spoiled in any way, and then puts it back.
    pub(super) async fn do_without_an_object(&mut self, at: usize) {
        while !self.databases[at].log.is_empty() {
            self.upload(at, Depth::Settle, true).await;
        }
        let (id, mut objects) = (self.databases[at].id, Vec::new());
        for key in self.store.list(&format!("db/{id}/")).await.unwrap() {
            objects.push((self.store.get(&key).await.unwrap(), key));
        }
        let (sound, key) = objects.choose_weighted(&mut self.rng, |it| it.0.len()).unwrap();
        let (mut spoiled, length) = (sound.to_vec(), sound.len());
        match self.rng.random_range(0..8) {
            0 => spoiled.truncate(self.rng.random_range(0..length)),
            1 => spoiled = objects.choose(&mut self.rng).unwrap().0.to_vec(),
            2 => spoiled[self.rng.random_range(0..length)..].fill(0),
            _ => (0..4).for_each(|_| spoiled[self.rng.random_range(0..length)] ^= 1),
        }
        self.store.put(key, spoiled.into()).await.unwrap();
        self.store.evict(id);
        let only_damage = |error: &Error| assert!(error.is_damage(), "{error}");
        let opened = Timeline::open(&self.store, id, size(), self.databases[at].head.as_ref()).await;
        if let Ok(timeline) = opened.inspect_err(only_damage) {
            self.databases[at].timeline = timeline;
            for large in [false, true, false] {
                self.commit(at, large).await;
            }
            for _ in 0..10 {
                let depth = *[Depth::Log, Depth::Checkpoint, Depth::Settle].choose(&mut self.rng).unwrap();
                if self.try_upload(at, depth, true).await.inspect_err(only_damage).is_err() {
                    self.databases[at].log_pointers().await;
                }
            }
            let (position, pages) = self.databases[at].newest();
            let view = self.databases[at].timeline.view(position..=position).await.unwrap();
            for (number, page) in (1..).zip(pages.iter()).sample(&mut self.rng, 100) {
                let read = view.read(PageNo(number)).await.inspect_err(only_damage);
                assert!(read.ok().is_none_or(|read| read == page), "page {number} at {position}");
            }
        }
        self.store.put(key, sound.clone()).await.unwrap();
        self.crash(at).await;
    }
}
