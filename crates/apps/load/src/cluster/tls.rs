//! One more gateway for a local cluster, which speaks TLS under a certificate of its own making.

use std::{
    fs,
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use tempfile::TempDir;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};

use super::{Cluster, Node, Process};
use crate::client::interface::Door;

pub struct TlsGateway {
    pub door: Door,
    pub node: Node,
    _process: Process,
    _folder: TempDir,
}

impl TlsGateway {
    pub async fn start(cluster: &Cluster) -> Result<Self> {
        let model = cluster.nodes()?.into_iter().find(|node| node.role == "gateway");
        let mut node =
            model.context("TLS needs a cluster on this machine: give --tidewell or --dir, or --no-tls")?;
        let (folder, made) =
            (tempfile::tempdir()?, rcgen::generate_simple_self_signed(["localhost".into()])?);
        let [certificate, key, log, data] =
            ["certificate", "key", "log", "data"].map(|name| folder.path().join(name));
        fs::write(&certificate, made.cert.pem())?;
        fs::write(&key, made.signing_key.serialize_pem())?;
        let port = tidewell_ports::Port::any()?;
        let address = port.address();
        node.set_option("--name", format!("gateway-{}", address.port()));
        node.set_option("--listen", address.to_string());
        node.set_option("--metrics-listen", "127.0.0.1:0".into());
        node.set_option("--data-dir", data.display().to_string());
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).arg("--tls-cert").arg(certificate).arg("--tls-key").arg(key);
        let child =
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(fs::File::create(&log)?).spawn()?;
        let mut process = Process(child, Signal::SIGKILL);
        node.pid = process.0.id() as i32;
        while tokio::net::TcpStream::connect(address).await.is_err() {
            if let Some(status) = process.0.try_wait()? {
                bail!("the gateway for TLS ended with {status}: {}", fs::read_to_string(log)?);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone())?;
        let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?;
        let tls = Arc::new(tls.with_root_certificates(roots).with_no_client_auth());
        let door =
            Door { address: address.to_string(), tls: Some(tls.into()), token: cluster.pool.token().into() };
        Ok(Self { door, node, _process: process, _folder: folder })
    }
}
