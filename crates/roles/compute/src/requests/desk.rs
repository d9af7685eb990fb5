//! What all requests share.

use std::sync::Arc;

use tidewell_wire::baton::BatonKey;

use super::abandoned::Abandoned;
use super::cut_gateways::CutGateways;
use super::parts::Parts;
use crate::host::Host;

pub struct Desk {
    pub host: Arc<Host>,
    pub abandoned: Abandoned,
    pub cut_gateways: CutGateways,
    pub parts: Parts,
    pub(super) batons: BatonKey,
}

impl Desk {
    pub fn new(host: Arc<Host>) -> Arc<Self> {
        Arc::new(Self {
            batons: host.context.node.credentials.batons(),
            host,
            abandoned: Abandoned::default(),
            cut_gateways: CutGateways::default(),
            parts: Parts::default(),
        })
    }
}
