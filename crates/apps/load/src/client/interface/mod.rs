//! One statement at a time over any of the protocol's interfaces, on a connection of its own. Nothing is tried again.

mod json;
mod protobuf;

use anyhow::{Context, Result, ensure};
use futures::{SinkExt, TryStreamExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{ClientRequestBuilder, Message},
};
use tokio_util::either::Either;

use super::{Outcome, Statement, http::Connection};

type Socket = Either<TcpStream, TlsStream<TcpStream>>;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Channel {
    Pipeline,
    Cursor,
    /// A WebSocket, with a new stream for each statement
    Socket,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Encoding {
    Json,
    Protobuf,
}

/// Each `read_` method adds what it finds to an outcome, and fails on any error of the server's.
trait Codec: Sync {
    /// What follows the version, in paths and in the WebSocket's protocol.
    fn suffix(&self) -> &'static str;
    fn pipeline(&self, statement: &Statement) -> Vec<u8>;
    fn cursor(&self, statement: &Statement) -> Vec<u8>;
    fn hello(&self, token: &str) -> Message;
    /// Opens a stream, runs the statement, and closes the stream.
    fn on_stream(&self, stream: u32, statement: &Statement) -> [Message; 3];
    fn read_pipeline(&self, body: &[u8], outcome: &mut Outcome) -> Result<()>;
    fn read_cursor(&self, body: &[u8], outcome: &mut Outcome) -> Result<()>;
    fn read_message(&self, message: &[u8], outcome: &mut Outcome) -> Result<()>;
}

/// A gateway, and how to get in.
pub struct Door {
    pub address: String,
    pub tls: Option<TlsConnector>,
    pub token: String,
}

pub struct Client {
    codec: &'static dyn Codec,
    line: Line,
}

enum Line {
    Http { connection: Box<Connection<Socket>>, head: String, is_cursor: bool },
    Socket { socket: Box<WebSocketStream<Socket>>, streams: u32 },
}

impl Client {
    pub async fn connect(door: &Door, database: &str, channel: Channel, encoding: Encoding) -> Result<Self> {
        let codec: &dyn Codec = match encoding {
            Encoding::Json => &json::Json,
            Encoding::Protobuf => &protobuf::Protobuf,
        };
        let (Door { address, tls, token }, suffix) = (door, codec.suffix());
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let socket = match tls {
            Some(tls) => Either::Right(tls.connect("localhost".try_into()?, socket).await?),
            None => Either::Left(socket),
        };
        let (endpoint, is_cursor) = match channel {
            Channel::Pipeline => ("pipeline", false),
            Channel::Cursor => ("cursor", true),
            Channel::Socket => {
                let request = ClientRequestBuilder::new(format!("ws://{address}/db/{database}/").parse()?);
                let request = request.with_sub_protocol(format!("hrana3{suffix}"));
                let (mut socket, _) = tokio_tungstenite::client_async(request, socket).await?;
                converse(&mut socket, codec, [codec.hello(token)]).await?;
                return Ok(Self { codec, line: Line::Socket { socket: socket.into(), streams: 0 } });
            }
        };
        let head = format!(
            "POST /db/{database}/v3{suffix}/{endpoint} HTTP/1.1\r\nhost: {address}\r\nauthorization: Bearer {token}\r\n"
        );
        Ok(Self { codec, line: Line::Http { connection: Connection::over(socket).into(), head, is_cursor } })
    }

    pub async fn run(&mut self, statement: &Statement) -> Result<Outcome> {
        let codec = self.codec;
        let (connection, head, is_cursor) = match &mut self.line {
            Line::Http { connection, head, is_cursor } => (connection, head, *is_cursor),
            Line::Socket { socket, streams } => {
                *streams += 1;
                return converse(socket, codec, codec.on_stream(*streams, statement)).await;
            }
        };
        let body = if is_cursor { codec.cursor(statement) } else { codec.pipeline(statement) };
        let head = format!("{head}content-length: {}\r\n\r\n", body.len());
        let (response, _) = connection.exchange(&[head.as_bytes(), &body].concat()).await?;
        ensure!(
            response.status == 200,
            "status {}: {:.300}",
            response.status,
            String::from_utf8_lossy(&response.body)
        );
        let (read, mut outcome) =
            (if is_cursor { Codec::read_cursor } else { Codec::read_pipeline }, Outcome::default());
        read(codec, &response.body, &mut outcome).map(|()| outcome)
    }
}

/// Sends messages together, and reads an answer for each.
async fn converse<const N: usize>(
    socket: &mut WebSocketStream<Socket>,
    codec: &dyn Codec,
    messages: [Message; N],
) -> Result<Outcome> {
    socket.send_all(&mut futures::stream::iter(messages.map(Ok))).await?;
    let (mut outcome, mut answers) = (Outcome::default(), 0);
    while answers < N {
        let message = socket.try_next().await?.context("the gateway closed the socket")?;
        if message.is_text() || message.is_binary() {
            codec.read_message(&message.into_data(), &mut outcome)?;
            answers += 1;
        }
    }
    Ok(outcome)
}
