//! Limits the rate at which one address may send requests that show no real token.
//!
//! Behind a proxy all clients share an address, so a request with a real token is never limited here. Nor is any made to
//! wait if its address has lately brought a tenant, since it could be holding a connection that the tenant needs.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::{Instant, sleep};

use crate::failure::{Failure, Result};

const REMEMBERED_MAX: usize = 50_000;
/// A hundred a second, after a burst of a thousand.
const GAP: Duration = Duration::from_millis(10);
const BURST: u32 = 1000;
const HOLD: Duration = Duration::from_secs(1);
const SHARED_FOR: Duration = Duration::from_secs(600);

pub struct Origins(Cache<IpAddr, Arc<Origin>>);

#[derive(Default)]
pub struct Origin {
    /// When its requests so far would have been due, at the steady rate.
    due: Mutex<Option<Instant>>,
    brought_tenant_at: Mutex<Option<Instant>>,
}

impl Default for Origins {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_MAX))
    }
}

impl Origins {
    pub fn of(&self, address: IpAddr) -> Arc<Origin> {
        let address = match address.to_canonical() {
            // One host may use any address of its network.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        self.0.get_or_insert_with(&address, || Ok::<_, ()>(Arc::default())).unwrap_or_default()
    }
}

impl Origin {
    pub fn note_tenant(&self) {
        *self.brought_tenant_at.lock() = Some(Instant::now());
    }

    /// Counts a request that showed no real token.
    pub async fn count_stranger(&self) -> Result<()> {
        let now = Instant::now();
        {
            let mut due = self.due.lock();
            let next = due.map_or(now, |due| due.max(now)) + GAP;
            if next <= now + BURST * GAP {
                *due = Some(next);
                return Ok(());
            }
        }
        let is_shared = self.brought_tenant_at.lock().is_some_and(|at| now < at + SHARED_FOR);
        if !is_shared {
            sleep(HOLD).await;
        }
        Err(Failure::too_many_strangers())
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_slows_its_own_address_and_holds_no_connection_of_a_proxys() {
    let origins = Origins::default();
    let of = |address: &str| origins.of(address.parse().unwrap());
    for (address, alias, is_proxy) in
        [("2001:db8::1", "2001:db8::2", false), ("192.0.2.1", "::ffff:192.0.2.1", true)]
    {
        if is_proxy {
            of(address).note_tenant();
        }
        let began = Instant::now();
        for _ in 0..BURST {
            of(address).count_stranger().await.unwrap();
        }
        assert_eq!(of(alias).count_stranger().await.unwrap_err().status, 429);
        assert_eq!(began.elapsed(), if is_proxy { Duration::ZERO } else { HOLD });
        sleep(GAP).await;
        of(address).count_stranger().await.unwrap();
    }
}
