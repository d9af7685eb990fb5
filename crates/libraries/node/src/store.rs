//! The node's client of the object store.

use tidewell_store_client::{Bucket, Client};

use crate::{Credentials, StoreArgs};

impl StoreArgs {
    pub fn connect(&self, credentials: &Credentials) -> anyhow::Result<Client> {
        Client::connect(&self.bucket(credentials))
    }

    pub(crate) fn bucket<'a>(&'a self, credentials: &'a Credentials) -> Bucket<'a> {
        Bucket {
            urls: &self.store_url,
            name: &self.store_bucket,
            region: &self.store_region,
            keys: credentials.store_keys(),
            allows_plain_http: self.store_plain_http,
        }
    }
}
