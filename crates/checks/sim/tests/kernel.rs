//! What the simulated machines promise to the programs on them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tidewell_kernel::{Machine, Process, Program};
use tidewell_sim::scene;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const ADDRESS: &str = "127.0.1.1:80";

fn new_machine() -> Machine {
    Machine::new([127, 0, 1, 1].into())
}

fn start(machine: Machine, main: impl Fn() + Send + Sync + 'static) -> Process {
    let main = Arc::new(move || {
        main();
        0
    });
    machine.start(Program { main, log: None, clock_ahead_s: 0 })
}

#[test]
fn a_paused_process_stands_still_and_a_killed_one_drops_nothing() {
    struct Bomb;
    impl Drop for Bomb {
        fn drop(&mut self) {
            panic!("it was dropped")
        }
    }
    scene(0..4, async |_| {
        static HOURS: AtomicU64 = AtomicU64::new(0);
        let process = start(new_machine(), || {
            let _bomb = Bomb;
            loop {
                std::thread::sleep(3600 * SECOND);
                HOURS.fetch_add(1, Relaxed);
            }
        });
        let hours_after = async |act: fn(Process)| {
            act(process);
            sleep(5400 * SECOND).await;
            HOURS.load(Relaxed)
        };
        assert_eq!(hours_after(drop).await, 1);
        assert_eq!(hours_after(Process::pause).await, 1);
        assert_eq!(hours_after(Process::resume).await, 3);
        assert_eq!(hours_after(|process| process.kill(9)).await, 3);
    });
}

#[test]
fn a_cut_holds_bytes_back_and_a_death_breaks_the_connection() {
    scene(0..4, async |_| {
        let server = new_machine();
        let echo = start(server, || {
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
                let (mut socket, _) = TcpListener::bind(ADDRESS).await.unwrap().accept().await.unwrap();
                let (mut reader, mut writer) = socket.split();
                tokio::io::copy(&mut reader, &mut writer).await.unwrap();
            })
        });
        sleep(SECOND).await;
        let mut socket = TcpStream::connect(ADDRESS).await.unwrap();
        server.set_cut(Machine::FIRST, true);
        socket.write_u8(7).await.unwrap();
        assert!(timeout(60 * SECOND, socket.read_u8()).await.is_err());
        server.mend_links();
        assert_eq!(socket.read_u8().await.unwrap(), 7);

        server.slow_link(Machine::FIRST, Duration::ZERO, Some(1_000_000));
        let (started, sent, mut back) =
            (Instant::now(), Vec::from_iter((0..10_000_000).map(|n| n as u8)), vec![0; 10_000_000]);
        let (mut reader, mut writer) = socket.split();
        tokio::try_join!(writer.write_all(&sent), reader.read_exact(&mut back)).unwrap();
        assert!(back == sent && started.elapsed() >= 10 * SECOND);

        echo.kill(9);
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        assert_eq!(TcpStream::connect(ADDRESS).await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
    });
}

/// Every state in which many losses of power leave the file `a`, once `work` has run on it: the first byte of each sector.
async fn after_losses(dir: &Path, work: fn(&File, &Path)) -> BTreeSet<Option<Vec<u8>>> {
    let (machine, mut outcomes) = (new_machine(), BTreeSet::new());
    machine.sync_disk();
    for round in 0..300 {
        let dir = dir.join(round.to_string());
        let path = dir.join("a");
        fs::create_dir_all(&dir).unwrap();
        start(machine, move || {
            let file = File::create(dir.join("a")).unwrap();
            file.write_all_at(&[1; 1024], 0).unwrap();
            file.sync_all().unwrap();
            work(&file, &dir)
        });
        sleep(SECOND).await;
        machine.lose_power(|| {});
        outcomes.insert(fs::read(path).ok().map(|bytes| bytes.into_iter().step_by(512).collect()));
    }
    outcomes
}

#[test]
fn a_loss_of_power_leaves_each_unsynced_sector_old_or_new() {
    scene(0..1, async |dir| {
        let work = |file: &File, dir: &Path| {
            File::open(dir).unwrap().sync_all().unwrap();
            file.write_all_at(&[2; 1024], 512).unwrap();
        };
        let possible = [&[1, 1][..], &[1, 2], &[1, 1, 0], &[1, 2, 0], &[1, 1, 2], &[1, 2, 2]];
        assert_eq!(after_losses(dir, work).await, possible.map(|bytes| Some(bytes.to_vec())).into());
    });
}

#[test]
fn a_loss_of_power_may_take_back_a_new_name_or_a_removal() {
    scene(0..1, async |dir| {
        let remove = |_: &File, dir: &Path| {
            File::open(dir).unwrap().sync_all().unwrap();
            fs::remove_file(dir.join("a")).unwrap();
        };
        let either = BTreeSet::from([None, Some(vec![1, 1])]);
        assert_eq!(after_losses(&dir.join("made"), |_, _| {}).await, either);
        assert_eq!(after_losses(&dir.join("removed"), remove).await, either);
    });
}
