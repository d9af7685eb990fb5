//! What can happen to a node's folder.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use fastrand::Rng;

use super::{Lab, NodeId};
use crate::record::What;
use crate::sleep_ms;

/// Long enough for a busy node to have written, and to wait for its sync.
const HOLD_SYNCS: Duration = Duration::from_millis(60);
const LATEST_STAMP: &str = "stamp.latest";

impl Lab {
    /// Kills the node and empties its disk.
    pub fn wipe(&self, id: NodeId) {
        self.change_disk(id, remove);
    }

    /// Kills the node and damages its files.
    pub fn damage_disk(&self, id: NodeId, rng: &mut Rng) {
        self.change_disk(id, |dir| damage(dir, rng));
    }

    /// Kills a page server, and deletes only its tier.
    pub fn lose_tier(&self, id: NodeId) {
        self.change_disk(id, |dir| remove(&dir.join("tier")));
    }

    /// Kills a page server, and damages its tier or puts some of it back from the disk that was saved last. Says which.
    pub fn spoil_tier(&self, id: NodeId, rng: &mut Rng) -> String {
        let (saved, part) = (self.saved_disk(id), rng.choice(["tier", "tier/index", "tier/ranges"]).unwrap());
        let is_put_back = rng.u8(..3) > 0 && saved.join(part).exists();
        self.change_disk(id, |dir| match part {
            _ if !is_put_back => (0..8).for_each(|_| damage(&dir.join("tier"), rng)),
            "tier" => copy(&saved.join(part), &dir.join(part)),
            _ => drop(fs::copy(saved.join(part), dir.join(part))),
        });
        if is_put_back { format!("put back an old {part}") } else { "damage the tier".into() }
    }

    /// The page servers whose tiers have any byte but zero.
    pub(super) fn unwiped_tiers(&self) -> Vec<NodeId> {
        let ranges = |id: NodeId| fs::read(self.nodes[id].dir.join("tier/ranges")).unwrap_or_default();
        self.role("page").into_iter().filter(|&id| ranges(id).iter().any(|&byte| byte != 0)).collect()
    }

    /// Kills the node and gives it the disk that was saved last, or an empty one.
    pub fn put_back_disk(&self, id: NodeId) {
        self.change_disk(id, |dir| put_back(&self.saved_disk(id), dir));
    }

    /// Kills the node, and has its disk and the one that was saved last change places.
    pub fn swap_disk(&self, id: NodeId) {
        let saved = self.saved_disk(id);
        let aside = saved.with_extension("aside");
        self.change_disk(id, |dir| {
            copy(dir, &aside);
            put_back(&saved, dir);
        });
        remove(&saved);
        fs::rename(aside, saved).expect("a folder can be moved");
    }

    fn change_disk(&self, id: NodeId, change: impl FnOnce(&Path)) {
        self.kill(id);
        self.mend_disk(id);
        change(&self.nodes[id].dir);
        self.nodes[id].volume.iter().for_each(|volume| volume.sync().expect("a volume can be synced"));
    }

    pub fn has_volumes(&self) -> bool {
        self.nodes.iter().any(|node| node.volume.is_some())
    }

    /// Leaves the node no free space, if it has a volume.
    pub fn fill_disk(&self, id: NodeId) {
        let node = &self.nodes[id];
        node.full_since.lock().get_or_insert(self.session.record.now());
        node.volume.iter().for_each(|volume| volume.fill());
    }

    /// Makes the node's writes wait, if it has a volume. It still answers whatever needs no write.
    pub fn stall_disk(&self, id: NodeId) {
        self.nodes[id].volume.iter().for_each(|volume| volume.stall().expect("a volume can be frozen"));
    }

    /// Makes each of the node's syncs take about this long, if it has a volume.
    pub fn slow_disk(&self, id: NodeId, by: Duration) {
        self.nodes[id].volume.iter().for_each(|volume| volume.slow(by).expect("a volume can be slowed"));
    }

    /// Spoils a fifth of the pages in a real compute's disk cache. In the simulator, some reads and writes go wrong instead.
    pub fn garble_disk(&self, id: NodeId) {
        let paths = self.nodes[id].running.lock().as_ref().map(|running| running.process.cache_files());
        for file in paths.into_iter().flatten().flat_map(|path| File::options().write(true).open(path)) {
            let offsets = (100..file.metadata().map_or(0, |it| it.len())).step_by(5 * 4096);
            // The compute may be cutting the file meanwhile.
            offsets.for_each(|offset| _ = file.write_all_at(b"garbled", offset));
            _ = file.sync_all();
        }
        self.nodes[id].volume.iter().for_each(|volume| volume.garble().expect("a volume can be garbled"));
    }

    pub(super) fn end_stall(&self, id: NodeId) {
        self.nodes[id].volume.iter().for_each(|volume| volume.end_stall().expect("a volume can be thawed"));
    }

    /// Ends a stall, and gives a full disk its space back.
    pub fn mend_disk(&self, id: NodeId) {
        let node = &self.nodes[id];
        self.end_stall(id);
        let Some(since) = node.full_since.lock().take() else { return };
        node.volume.iter().for_each(|volume| volume.make_room().expect("a volume can be emptied"));
        self.session.record.add(since, 0, What::FullDisk { role: node.role.into() });
    }

    /// Keeps a copy of the node's disk as it is at one instant.
    pub async fn save_disk(&self, id: NodeId) {
        let (dir, saved) = (self.nodes[id].dir.clone(), self.saved_disk(id));
        self.pause(id);
        while self.nodes[id].running.lock().as_ref().is_some_and(|running| running.process.is_busy()) {
            sleep_ms(1).await;
        }
        tokio::task::spawn_blocking(move || copy(&dir, &saved)).await.unwrap();
        self.resume(id);
    }

    /// The same for a log node, but the copy's stamp keeps up with the node's. So it passes as a copy does whose later
    /// stamps the catalog never got, however long a test takes.
    pub async fn save_recent_disk(&self, id: NodeId) {
        self.save_disk(id).await;
        fs::hard_link(self.nodes[id].dir.join("stamp"), self.saved_disk(id).join(LATEST_STAMP))
            .expect("a log node has a stamp");
    }

    pub fn has_saved_disk(&self, id: NodeId) -> bool {
        self.saved_disk(id).exists()
    }

    pub fn forget_saved_disk(&self, id: NodeId) {
        remove(&self.saved_disk(id));
    }

    fn saved_disk(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("{}.old", self.nodes[id].name))
    }

    /// Kills the nodes at one instant, and drops what those with a volume hadn't synced.
    pub fn cut_power(&self, nodes: &[NodeId]) {
        if self.options.torn_writes {
            for volume in nodes.iter().flat_map(|id| &self.nodes[*id].volume) {
                volume.hold_syncs().expect("a volume can be frozen");
            }
            std::thread::sleep(HOLD_SYNCS);
        }
        nodes.iter().for_each(|id| self.pause(*id));
        std::thread::scope(|scope| {
            for &id in nodes.iter().collect::<BTreeSet<_>>() {
                scope.spawn(move || match &self.nodes[id].volume {
                    Some(volume) => {
                        let node = &self.nodes[id];
                        let torn = volume.lose_power(&|| self.kill(id), &node.dir);
                        for _ in 0..torn.expect("a volume can be mounted again") {
                            self.session.record.add(
                                self.session.record.now(),
                                0,
                                What::Torn { role: node.role.into() },
                            );
                        }
                    }
                    None => self.kill(id),
                });
            }
        });
    }

    /// Stops every node for good, so that the lab's folder can be removed.
    pub fn close(&self) {
        self.stop();
        self.nodes.iter().flat_map(|node| &node.volume).for_each(|volume| volume.close());
    }
}

/// Every file and folder under `dir`. Any may vanish meanwhile.
pub(super) fn entries(dir: &Path) -> Vec<(PathBuf, Metadata)> {
    let mut found = Vec::new();
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let Ok(metadata) = path.symlink_metadata() else { continue };
        if metadata.is_dir() {
            found.extend(entries(&path));
        }
        found.push((path, metadata));
    }
    found
}

pub(super) fn allocated_bytes(dir: &Path) -> u64 {
    entries(dir).iter().map(|(_, metadata)| metadata.blocks() * 512).sum()
}

fn remove(dir: &Path) {
    if dir.exists() {
        fs::remove_dir_all(dir).expect("a node's folder can be removed");
    }
}

fn copy(from: &Path, to: &Path) {
    remove(to);
    for (path, metadata) in entries(from) {
        let copy = to.join(path.strip_prefix(from).expect("it is inside"));
        let folder = if metadata.is_dir() { &copy } else { copy.parent().expect("it is inside") };
        fs::create_dir_all(folder).expect("a folder can be made");
        if metadata.is_file() {
            fs::copy(&path, &copy).expect("a node's file can be copied");
        }
    }
}

/// A recent copy gets the latest stamp's first envelope, which has its time and not the last write.
fn put_back(saved: &Path, dir: &Path) {
    copy(saved, dir);
    let Ok(latest) = fs::read(dir.join(LATEST_STAMP)) else { return };
    fs::write(dir.join("stamp"), &latest[..14 + usize::from(latest[6])]).expect("a stamp can be written");
    fs::remove_file(dir.join(LATEST_STAMP)).expect("a node's file can be removed");
}

/// Overwrites a few stretches of each file of some size with noise, and cuts some files short.
fn damage(dir: &Path, rng: &mut Rng) {
    for (path, metadata) in entries(dir) {
        if !metadata.is_file() || metadata.len() < 4096 {
            continue;
        }
        let file = File::options().write(true).open(&path).expect("a node's file can be opened");
        for _ in 0..rng.u8(1..6) {
            let noise: Vec<u8> = (0..rng.usize(1..2048)).map(|_| rng.u8(..)).collect();
            // Files may be allocated ahead of their contents, so favour their starts.
            let offset = (rng.f64().powi(3) * (metadata.len() - 2048) as f64) as u64;
            file.write_all_at(&noise, offset).expect("a node's file can be written");
        }
        if rng.u8(..4) == 0 {
            file.set_len(rng.u64(..metadata.len())).expect("a node's file can be cut");
        }
    }
}
