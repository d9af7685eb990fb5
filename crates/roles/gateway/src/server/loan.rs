//! A socket that hyper has for a while, with the bytes that were read from it before.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub struct Loan<S> {
    socket: S,
    unread: Bytes,
    /// Nothing has been offered for writing since the last flush. hyper flushes once its own buffer is empty.
    pub is_flushed: Arc<AtomicBool>,
}

impl<S: Unpin> Loan<S> {
    pub fn new(socket: S, unread: Vec<u8>) -> Self {
        Self { socket, unread: unread.into(), is_flushed: Arc::new(true.into()) }
    }

    /// Gives the socket, and those of the bytes that hyper hasn't taken.
    pub fn end(self) -> (S, Bytes) {
        (self.socket, self.unread)
    }

    fn writer(&mut self) -> Pin<&mut S> {
        self.is_flushed.store(false, Relaxed);
        Pin::new(&mut self.socket)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Loan<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.socket).poll_read(task, buffer);
        }
        let length = buffer.remaining().min(self.unread.len());
        buffer.put_slice(&self.unread.copy_to_bytes(length));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Loan<S> {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.writer().poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.socket).poll_flush(task);
        flushed.map_ok(|()| self.is_flushed.store(true, Relaxed))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
    }
}
