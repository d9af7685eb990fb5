//! Checks the file whose pages a spool holds.

use bytes::Bytes;
use std::path::Path;
use std::sync::Arc;

use tidewell_core::PageNo;
use tidewell_layer_writer::Spool;

use crate::Error;
use crate::file::{self, Doubts, Verified};
use crate::threads::{run_sql, work_alone};

impl file::Pages for Spool {
    fn read(&self, page: PageNo) -> Result<Bytes, Error> {
        Spool::read(self, page)?.ok_or_else(|| Error::Invalid(format!("page {page} is missing")))
    }
}

pub(crate) async fn walk(spool: &Arc<Spool>, page_count: u32) -> Result<(Verified, Vec<Doubts>), Error> {
    let spool = spool.clone();
    work_alone(move || file::verify(&*spool, page_count)).await
}

pub(crate) async fn resolve(spool: &Arc<Spool>, doubts: Vec<Doubts>, temp_dir: &Path) -> Result<(), Error> {
    if doubts.is_empty() {
        return Ok(());
    }
    let (spool, temp_dir) = (spool.clone(), temp_dir.to_owned());
    run_sql(async move { file::evaluate(spool, &doubts, &temp_dir).await }).await
}
