//! What no commit on this machine can beat: one sync of a preallocated file, and the network hops.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    os::unix::fs::FileExt,
    time::Instant,
};

use anyhow::Result;

use crate::{Report, cluster::delay::Relays, report::Waits};

const SAMPLES: u64 = 1000;

pub fn measure(report: &Report, mut relays: Relays) -> Result<()> {
    let sync = sync()?.quantile_ms(0.5);
    let to_client = round_trip(Ok)?.quantile_ms(0.5);
    let between_nodes = round_trip(|address| relays.before(address))?.quantile_ms(0.5);
    report.figure("floor, p50 ms", "fdatasync", sync);
    report.figure("floor, p50 ms", "loopback round trip", to_client);
    report.figure("floor, p50 ms", "between nodes", between_nodes);
    // Client to gateway, gateway to compute, compute to log node.
    report.figure("floor, p50 ms", "one sync and three trips", sync + to_client + 2.0 * between_nodes);
    Ok(())
}

fn time(mut step: impl FnMut(u64) -> std::io::Result<()>) -> Result<Waits> {
    let waits = Waits::default();
    for sample in 0..SAMPLES {
        let start = Instant::now();
        step(sample)?;
        waits.record(start.elapsed());
    }
    Ok(waits)
}

fn sync() -> Result<Waits> {
    let (mut file, block) = (tempfile::tempfile()?, [1; 4096]);
    (0..SAMPLES).try_for_each(|_| file.write_all(&block))?;
    file.sync_all()?;
    time(|sample| file.write_all_at(&block, sample * block.len() as u64).and_then(|()| file.sync_data()))
}

pub fn round_trip(route: impl FnOnce(SocketAddr) -> Result<SocketAddr>) -> Result<Waits> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut near = TcpStream::connect(route(listener.local_addr()?)?)?;
    let (mut far, _) = listener.accept()?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let mut message = [0; 256];
    std::thread::spawn(
        move || while far.read_exact(&mut message).and_then(|()| far.write_all(&message)).is_ok() {},
    );
    time(|_| near.write_all(&message).and_then(|()| near.read_exact(&mut message)))
}
