//! What lies between a client and its gateway: a TCP proxy that loses, delays and changes what it is told to.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_testkit::Api;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Notify};

#[derive(Default)]
pub struct Network {
    /// It drops the next connection that brings a request.
    pub loses_one: AtomicBool,
    pub loses_all: AtomicBool,
    /// Requests wait while this is locked, and notify `delayed`.
    pub gate: Mutex<()>,
    pub delayed: Notify,
    /// Has it replace its connections to the gateway and keep its clients', as an HTTP proxy does with idle ones.
    pub purge: Notify,
    /// Whole lines, which it adds to each request.
    headers: &'static str,
}

impl Network {
    /// It has the gateway's port, on a loopback address of its own, so that it looks like no proxy.
    pub async fn before(api: &Api, number: u8) -> (Arc<Self>, Api) {
        let address = format!("127.0.0.{number}:{}", api.url.rsplit_once(':').unwrap().1);
        Self::serve(TcpListener::bind(&address).await.unwrap(), api, "")
    }

    /// Also gives the gateway as it is reached through `listener`.
    pub fn serve(listener: TcpListener, api: &Api, headers: &'static str) -> (Arc<Self>, Api) {
        let network = Arc::new(Self { headers, ..Self::default() });
        let near = Api::new(&format!("http://{}", listener.local_addr().unwrap()), &api.token);
        let (shared, gateway) = (network.clone(), api.url["http://".len()..].to_owned());
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let (network, gateway) = (shared.clone(), gateway.clone());
                tokio::spawn(async move {
                    loop {
                        tokio::select! {
                            () = network.carry(&mut client, &gateway) => break,
                            () = network.purge.notified() => {}
                        }
                    }
                });
            }
        });
        (network, near)
    }

    async fn carry(&self, client: &mut TcpStream, gateway: &str) {
        let Ok(mut gateway) = TcpStream::connect(gateway).await else { return };
        [&*client, &gateway].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        let ((mut from_client, mut to_client), (mut from_gateway, mut to_gateway)) =
            (client.split(), gateway.split());
        let requests = async {
            let mut bytes = vec![0; 64 << 10];
            while let Ok(count @ 1..) = from_client.read(&mut bytes).await
                && !self.loses_one.swap(false, Relaxed)
                && !self.loses_all.load(Relaxed)
                && to_gateway.write_all(&self.pass(&bytes[..count]).await).await.is_ok()
            {}
        };
        tokio::select! {
            () = requests => {}
            _ = tokio::io::copy(&mut from_gateway, &mut to_client) => {}
        }
    }

    async fn pass(&self, bytes: &[u8]) -> Vec<u8> {
        const FIRST_LINES_END: &[u8] = b" HTTP/1.1\r\n";
        if self.gate.try_lock().is_err() {
            self.delayed.notify_one();
            drop(self.gate.lock().await);
        }
        let Some(at) = bytes.windows(FIRST_LINES_END.len()).position(|window| window == FIRST_LINES_END)
        else {
            return bytes.into();
        };
        let (first_line, rest) = bytes.split_at(at + FIRST_LINES_END.len());
        [first_line, self.headers.as_bytes(), rest].concat()
    }
}
