//! What can happen to a database.

use super::*;

impl World {
    pub(super) async fn add(
        &mut self,
        id: DatabaseId,
        head: Option<HeadRef>,
        state: (Timestamp, Arc<Vec<Bytes>>),
    ) {
        let timeline = Timeline::open(&self.store, id, size(), head.as_ref()).await.unwrap();
        let states = BTreeMap::from([(timeline.applied().position, state)]);
        let (log, pins, uploads, lesson) = Default::default();
        self.databases.push(Database {
            id,
            timeline,
            generation: Generation(1),
            head,
            states,
            log,
            pins,
            uploads,
            lesson,
        });
    }

    pub(super) async fn start(&mut self) {
        let id = DatabaseId(self.rng.random());
        let Some(&count) = [0, 0, 300, 3000, 17_000].choose(&mut self.rng).filter(|&&count| count > 0) else {
            return self.add(id, None, Default::default()).await;
        };
        let mut pages: Vec<_> = (1..=count).map(|page| self.page(page, count)).collect();
        for _ in 0..4 {
            self.chain(count).into_iter().for_each(|(page, image)| pages[page - 1] = image);
        }
        let spool = Spool::new(std::env::temp_dir(), size(), Some(SHAPE));
        spool.write(PageNo(1), &pages.concat()).unwrap();
        let roots = (1..=count as u32).step_by(2).map(PageNo).collect();
        let head =
            Import::begin(&self.store, id, spool.into(), roots).await.unwrap().finish(None).await.unwrap();
        // An import takes its time from the real clock.
        self.now = Timestamp::now();
        self.add(id, Some(head), (self.now, pages.into())).await;
    }

    pub(super) async fn append(&mut self, at: usize, body: Body, pages: Arc<Vec<Bytes>>) {
        let database = &mut self.databases[at];
        let (position, page_count) = (database.newest().0.next(), pages.len() as u32);
        let record = Record {
            database: database.id,
            term: Term(1),
            position,
            timestamp: self.now,
            page_count,
            body,
            origin: None,
            touched: None,
        };
        database.timeline.apply(&record.encode()).await.unwrap();
        if position.0 % 3 == 0 {
            _ = database.timeline.pack(SHAPE).await;
        }
        database.log.insert(position, record.encode());
        database.states.insert(position, (self.now, pages));
    }

    pub(super) async fn commit(&mut self, at: usize, large: bool) {
        let (position, old) = self.databases[at].newest();
        let count = match self.rng.random_range(0..30) {
            0 => old.len() - self.rng.random_range(0..=old.len() / 3),
            1 => old.len() + self.rng.random_range(0..1500),
            2..10 => old.len() + self.rng.random_range(0..8),
            _ => old.len(),
        }
        .max(1);
        let mut new = BTreeMap::new();
        let (touches, reach) = *[(2, 4), (5, count), (5, count), (400, count), (count.min(4000), count)]
            .choose(&mut self.rng)
            .unwrap();
        for _ in 0..touches {
            let page = self.rng.random_range(1..=reach.min(count));
            let image = match old.get(page - 1).filter(|_| self.rng.random_ratio(4, 5)) {
                Some(old) => {
                    let (mut image, from) = (old.to_vec(), self.rng.random_range(0..PAGE_BYTES - 8));
                    self.rng.fill(&mut image[from..from + 8]);
                    image.into()
                }
                None => self.page(page, count),
            };
            new.insert(page, image);
        }
        new.extend((old.len() + 1..=count).map(|page| (page, self.page(page, count))));
        while self.rng.random_ratio(1, 2) {
            new.extend(self.rebalance(&old, count, reach.max(12)));
        }
        while self.rng.random_ratio(1, 6) {
            new.extend(self.chain(count));
        }
        let pages: Vec<_> =
            (1..=count).map(|page| new.get(&page).unwrap_or_else(|| &old[page - 1]).clone()).collect();
        let body = if large {
            let pin = PinId(self.rng.random());
            self.databases[at].uploads.push((pin, position.next()));
            let mut writer = LargeWriter::new(&self.store, self.databases[at].id, pin, size());
            for (page, image) in new {
                writer.push(PageNo(page as u32), image).await.unwrap();
            }
            Body::Stored { manifest: writer.finish().await.unwrap(), pin }
        } else {
            let with_old = |(&page, image): (&usize, _)| {
                (PageNo(page as u32), old.get(page - 1).map(|old| &old[..]), image)
            };
            Body::Pages(PageChange::between(new.iter().map(with_old)))
        };
        self.append(at, body, pages.into()).await;
    }

    pub(super) fn retention(&self, at: usize) -> Retention {
        let pins = Some(self.databases[at].pins.iter().map(|pin| pin.0).collect());
        Retention { now: self.now, history_ms: HISTORY_MS, grace_ms: GRACE_MS, hold: None, pins }
    }

    pub(super) async fn upload(&mut self, at: usize, depth: Depth, recorded: bool) {
        self.try_upload(at, depth, recorded).await.unwrap();
    }

    pub(super) async fn try_upload(&mut self, at: usize, depth: Depth, recorded: bool) -> Result<(), Error> {
        let retention = &self.retention(at);
        let database = &mut self.databases[at];
        let (generation, scratch) = (database.generation, &std::env::temp_dir());
        let log_bytes_max = *[1, 20_000, usize::MAX].choose(&mut self.rng).unwrap();
        let lesson = database.lesson.take().map(Arc::new);
        let upload = |depth| Upload {
            depth,
            log_bytes_max,
            generation,
            retention,
            shape: Some(SHAPE),
            lesson: lesson.clone(),
            scratch,
            is_past_0_3: true,
            is_past_0_4: true,
        };
        if depth == Depth::Checkpoint && self.rng.random() {
            // Records may run past a closed span, before its checkpoint is made and after.
            database.timeline.close_span();
            if self.rng.random() {
                database.timeline.checkpoint(upload(depth)).await?;
            }
            return Ok(());
        }
        let head = database.timeline.upload(upload(depth)).await?;
        if recorded {
            let uploaded = head.reference().position;
            database.log.retain(|&position, _| position > uploaded);
            let spent =
                database.pins.extract_if(.., |pin| pin.1.is_some_and(|until| until <= uploaded)).count();
            database.uploads.retain(|upload| upload.1 > uploaded);
            database.head = Some(head.reference().clone());
            database.timeline.recorded(head);
            assert_eq!(database.timeline.spent_pins().len(), spent);
        }
        Ok(())
    }

    pub(super) async fn crash(&mut self, at: usize) {
        let database = &mut self.databases[at];
        self.store.evict(database.id);
        if let Some(head) = database.head.as_ref().filter(|_| self.rng.random_ratio(3, 4)) {
            self.store.warm_up(database.id, head);
        }
        database.generation = database.generation.next();
        database.timeline =
            Timeline::open(&self.store, database.id, size(), database.head.as_ref()).await.unwrap();
        for record in database.log.values() {
            database.timeline.apply(record).await.unwrap();
        }
    }

    pub(super) async fn collect(&mut self, at: usize) {
        let database = &self.databases[at];
        database.timeline.delete_garbage(self.now, Generation(0)).await.unwrap();
        let pins: Vec<_> = database.uploads.iter().map(|upload| upload.0).collect();
        let listing = Listing::take(&self.store, database.id).await.unwrap();
        listing
            .sweep(database.timeline.head().as_ref(), Generation(0)..database.generation, &pins, Timestamp(0))
            .await
            .unwrap();
    }

    /// A position that the catalog would let anyone pin.
    pub(super) fn pinnable(&mut self, at: usize) -> Option<Position> {
        let database = &self.databases[at];
        let head = database.head.as_ref()?;
        let any = Position(self.rng.random_range(head.floor.0..=head.position.0));
        let pinned = database.pins.choose(&mut self.rng).map_or(any, |pin| pin.0);
        [any, any, head.floor, head.position, pinned].choose(&mut self.rng).copied()
    }

    pub(super) async fn head(&self, at: usize) -> Head {
        let database = &self.databases[at];
        Head::open(&self.store.with_own_cache(), database.id, database.head.as_ref().unwrap()).await.unwrap()
    }

    pub(super) async fn fork(&mut self, at: usize, position: Position) {
        let (id, head) = (DatabaseId(self.rng.random()), self.head(at).await);
        let child = if self.rng.random() {
            self.databases[at].pins.push((position, None));
            branch(&head, position, id).await.map(|(head, _)| head)
        } else {
            copy_to(&head, position, id).await
        };
        self.add(id, Some(child.unwrap()), self.databases[at].states[&position].clone()).await;
    }
}
