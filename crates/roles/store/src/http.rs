//! The little of HTTP/1.1 that S3 clients use.
//!
//! A general server would copy every byte of a GET twice. Owning the socket lets `sendfile` hand pages from the
//! kernel's cache to it, and tells exactly how many bytes left before a client hung up.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::SystemTime;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;

const HEAD_BYTES_MAX: usize = 32 << 10;
const WHOLE_BODY_BYTES_MAX: u64 = 2 << 20;

pub struct Request {
    pub method: String,
    /// As sent, so still percent-encoded.
    pub path: String,
    pub query: Vec<(String, String)>,
    headers: Vec<(String, String)>,
}

impl Request {
    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.iter().find(|(given, _)| given.eq_ignore_ascii_case(name)).map(|(_, value)| value.trim())
    }

    pub fn parameter(&self, name: &str) -> Option<&str> {
        self.query.iter().find(|(given, _)| given == name).map(|(_, value)| value.as_str())
    }
}

pub struct Connection {
    stream: TcpStream,
    buffer: BytesMut,
    /// The bytes of the present request's body that are still to be read.
    pub unread_bytes: u64,
    chunked: bool,
    pub has_served: bool,
}

fn invalid(what: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.to_string())
}

impl Connection {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, buffer: BytesMut::new(), unread_bytes: 0, chunked: false, has_served: false })
    }

    /// Reads the next request's head, after skipping what is left of the last one's body.
    pub async fn next_request(&mut self) -> io::Result<Request> {
        while self.unread_bytes > 0 {
            self.read_some(64 << 10).await?;
        }
        if self.chunked {
            self.read_whole_body().await?;
        }
        // An idle connection shouldn't keep an upload's buffer.
        self.buffer = BytesMut::from(&self.buffer[..]);
        let request = loop {
            match self.parse_head()? {
                Some(request) => break request,
                None if self.buffer.len() > HEAD_BYTES_MAX => return Err(invalid("the head is too long")),
                None => self.fill(2048).await?,
            }
        };
        self.unread_bytes = request.header("content-length").map_or(Ok(0), str::parse).map_err(invalid)?;
        self.chunked = request.header("transfer-encoding").is_some();
        if request.header("expect").is_some() {
            self.stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await?;
        }
        Ok(request)
    }

    fn parse_head(&mut self) -> io::Result<Option<Request>> {
        let mut headers = [httparse::EMPTY_HEADER; 48];
        let mut head = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(length) = head.parse(&self.buffer).map_err(invalid)? else {
            return Ok(None);
        };
        let target = head.path.unwrap_or_default();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let owned =
            |header: &httparse::Header| (header.name.into(), String::from_utf8_lossy(header.value).into());
        let request = Request {
            method: head.method.unwrap_or_default().into(),
            path: path.into(),
            query: form_urlencoded::parse(query.as_bytes()).into_owned().collect(),
            headers: head.headers.iter().map(owned).collect(),
        };
        self.buffer.advance(length);
        Ok(Some(request))
    }

    async fn fill(&mut self, room_bytes: usize) -> io::Result<()> {
        self.buffer.reserve(room_bytes);
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    async fn take(&mut self, bytes: usize) -> io::Result<Bytes> {
        while self.buffer.len() < bytes {
            self.fill(bytes - self.buffer.len()).await?;
        }
        Ok(self.buffer.split_to(bytes).freeze())
    }

    /// The next `bytes_max` of the body, or all that is left.
    pub async fn read_some(&mut self, bytes_max: usize) -> io::Result<Bytes> {
        let bytes = self.take(self.unread_bytes.min(bytes_max as u64) as usize).await?;
        self.unread_bytes -= bytes.len() as u64;
        Ok(bytes)
    }

    /// A short body. Unlike an object's, it may come in chunks.
    pub async fn read_whole_body(&mut self) -> io::Result<Bytes> {
        let too_long = || Err(invalid("the body is too long"));
        if self.unread_bytes > WHOLE_BODY_BYTES_MAX {
            return too_long();
        }
        let mut body = BytesMut::from(self.read_some(usize::MAX).await?);
        while self.chunked {
            match httparse::parse_chunk_size(&self.buffer).map_err(invalid)? {
                httparse::Status::Complete((at, size))
                    if size <= WHOLE_BODY_BYTES_MAX - body.len() as u64 =>
                {
                    let size = size as usize;
                    body.extend_from_slice(&self.take(at + size + 2).await?[at..at + size]);
                    self.chunked = size > 0;
                }
                httparse::Status::Partial if self.buffer.len() < HEAD_BYTES_MAX => self.fill(2048).await?,
                _ => return too_long(),
            }
        }
        Ok(body.freeze())
    }

    /// Completes if the client hangs up while it waits for an answer.
    pub async fn hung_up(&self) {
        if self.stream.peek(&mut [0]).await.is_ok_and(|bytes| bytes > 0) {
            std::future::pending().await
        }
    }

    /// Sends a head that announces `length` bytes, and the first of them. Each line of `headers` ends in CRLF.
    pub async fn respond(&mut self, status: u16, headers: &str, length: u64, first: &[u8]) -> io::Result<()> {
        let date = httpdate::HttpDate::from(SystemTime::now());
        let head = format!("HTTP/1.1 {status} \r\ndate: {date}\r\ncontent-length: {length}\r\n{headers}\r\n");
        self.stream.write_all_buf(&mut Buf::chain(head.as_bytes(), first)).await
    }

    /// Sends a range of a file, and reports each piece that the socket takes.
    pub async fn send_file(&self, file: &File, range: Range<u64>, sent: impl Fn(u64)) -> io::Result<()> {
        let (mut at, end) = (range.start as i64, range.end as i64);
        while at < end {
            let send = || {
                let count = (end - at) as usize;
                Ok(nix::sys::sendfile::sendfile(&self.stream, file, Some(&mut at), count)?)
            };
            match self.stream.async_io(Interest::WRITABLE, send).await? {
                0 => return Err(invalid("a blob's file is cut short")),
                bytes => sent(bytes as u64),
            }
        }
        Ok(())
    }
}
