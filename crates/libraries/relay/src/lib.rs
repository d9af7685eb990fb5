//! Passes a TCP connection on, holding its bytes back as its caller says: a slow or cut network that needs no privileges.

mod network;
mod owner;

use std::io;
use std::net::SocketAddr;
use std::pin::pin;

use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

pub use network::{Line, Network, NodeId};

const PIECE_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    ToTarget,
    Back,
}

/// Carries `near` to `target` and back, until both ends have closed.
///
/// `hold` is given the length of each piece as it is read, and 0 at the end of the stream. The piece goes on, in order,
/// once that has resolved. Reading goes on meanwhile, until `held_max` pieces wait.
pub async fn carry<F: Future<Output = ()>>(
    near: TcpStream,
    target: SocketAddr,
    held_max: usize,
    hold: impl Fn(Way, usize) -> F,
) -> io::Result<()> {
    let far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
    tokio::join!(
        pump(near_in, far_out, held_max, |bytes| hold(Way::ToTarget, bytes)),
        pump(far_in, near_out, held_max, |bytes| hold(Way::Back, bytes))
    );
    Ok(())
}

async fn pump<F: Future<Output = ()>>(
    input: OwnedReadHalf,
    mut output: OwnedWriteHalf,
    held_max: usize,
    hold: impl Fn(usize) -> F,
) {
    // The last piece is empty.
    let pieces = stream::unfold(Some((input, vec![0; PIECE_BYTES_MAX])), |reading| async {
        let (mut input, mut buffer) = reading?;
        let length = input.read(&mut buffer).await.unwrap_or(0);
        Some((buffer[..length].to_vec(), (length > 0).then_some((input, buffer))))
    });
    let held = pieces.map(|piece| futures::future::join(hold(piece.len()), async { piece }));
    let mut released = pin!(held.buffered(held_max));
    while let Some(((), piece)) = released.next().await
        && output.write_all(&piece).await.is_ok()
    {}
    output.shutdown().await.ok();
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::net::TcpListener;
    use tokio::sync::{Semaphore, mpsc};

    use super::*;

    #[tokio::test]
    async fn pieces_wait_together_and_arrive_in_order() {
        let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (relay, server) = (listen().await, listen().await);
        let mut client = TcpStream::connect(relay.local_addr().unwrap()).await.unwrap();
        let (gate, (was_read, mut reads)) = (Arc::new(Semaphore::new(0)), mpsc::unbounded_channel());
        let closed = gate.clone();
        let hold = move |_, _| {
            let gate = closed.clone();
            was_read.send(()).ok();
            async move { drop(gate.acquire().await) }
        };
        tokio::spawn(carry(relay.accept().await.unwrap().0, server.local_addr().unwrap(), 8, hold));
        let mut far = server.accept().await.unwrap().0;
        for byte in 1..=3 {
            client.write_u8(byte).await.unwrap();
            reads.recv().await.unwrap();
        }
        assert!(far.try_read(&mut [0]).is_err());
        drop(client);
        gate.add_permits(1);
        let mut arrived = Vec::new();
        far.read_to_end(&mut arrived).await.unwrap();
        assert_eq!(arrived, [1, 2, 3]);
    }
}
