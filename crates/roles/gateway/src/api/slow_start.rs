//! Keeps a proxy from ending a download that takes long to prepare. nginx and Amazon's load balancer wait 60 s for a byte.
//!
//! Such an answer begins without its length, and sends the bytes that every such file begins with, one at a time. A failure
//! after that breaks the connection, so that no client takes a part for the whole.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::time::timeout;

use crate::failure::Result;

/// The call may have waited for its turn before.
const FIRST_BYTE_AFTER: Duration = Duration::from_secs(30);
const BYTE_EVERY: Duration = Duration::from_secs(50);

type Chunks = BoxStream<'static, io::Result<Bytes>>;

/// `prepare` gives the length and the chunks, of which the first starts with `opening`. The result has the length if
/// that was known in time.
pub async fn begin(
    opening: &'static [u8],
    prepare: impl Future<Output = Result<(u64, Chunks)>> + Send + 'static,
) -> Result<(Option<u64>, Chunks)> {
    let mut prepare = Box::pin(prepare);
    if let Ok(prepared) = timeout(FIRST_BYTE_AFTER, &mut prepare).await {
        return prepared.map(|(length, chunks)| (Some(length), chunks));
    }
    let byte = move |at: usize| stream::iter([Ok(Bytes::from_static(&opening[at..=at]))]).boxed();
    let pieces = stream::try_unfold(Some((prepare, 1)), move |waiting| async move {
        let Some((mut prepare, sent)) = waiting else { return Ok(None) };
        let patience = if sent < opening.len() { BYTE_EVERY } else { Duration::MAX };
        let Ok(prepared) = timeout(patience, &mut prepare).await else {
            return Ok(Some((byte(sent), Some((prepare, sent + 1)))));
        };
        let (_, mut chunks) = prepared.map_err(|failure| {
            tracing::warn!(code = &*failure.code, failure.message, "a download failed after it had begun");
            io::Error::other(failure.message)
        })?;
        let first = chunks.try_next().await?.filter(|first| first.starts_with(&opening[..sent]));
        let first = first.ok_or_else(|| io::Error::other("the file doesn't begin as its kind does"))?;
        io::Result::Ok(Some((stream::iter([Ok(first.slice(sent..))]).chain(chunks).boxed(), None)))
    });
    Ok((None, byte(0).chain(pieces.try_flatten()).boxed()))
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::failure::Failure;

    /// Gives the stated length, the body, and the longest silence in seconds.
    async fn download(takes_s: u64, fails: bool) -> Result<(Option<u64>, io::Result<Vec<u8>>, u64)> {
        let prepare = async move {
            sleep(Duration::from_secs(takes_s)).await;
            let chunks = stream::iter(["abcdef", "gh"].map(|chunk| Ok(chunk.into()))).boxed();
            if fails { Err(Failure::unavailable("the store is down")) } else { Ok((8, chunks)) }
        };
        let (mut last, mut silence) = (Instant::now(), 0);
        let (length, chunks) = begin(b"abcd", prepare).await?;
        let note = |chunk: Bytes| {
            silence = silence.max(std::mem::replace(&mut last, Instant::now()).elapsed().as_secs());
            chunk.to_vec()
        };
        let body = chunks.map_ok(note).try_concat().await;
        Ok((length, body, silence))
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_download_is_whole_and_never_long_silent_and_a_late_failure_breaks_it() {
        for (takes_s, length, silence) in [(5, Some(8), 5), (40, None, 30), (220, None, 50), (500, None, 320)]
        {
            let got = download(takes_s, false).await.unwrap();
            assert_eq!((got.0, got.1.unwrap(), got.2), (length, b"abcdefgh".to_vec(), silence));
        }
        assert!(download(5, true).await.is_err());
        assert!(download(100, true).await.unwrap().1.is_err());
    }
}
