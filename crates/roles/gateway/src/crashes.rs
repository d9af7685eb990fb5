//! Keeps a database whose work crashes this gateway from doing so again and again.
//!
//! The run that follows such a crash leaves an empty file that is named after the database, and ends. Later runs count those files.
//! The database's SQL goes on, since a gateway only passes that along.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use tidewell_core::DatabaseId;
use tidewell_sqlite::crash;

use crate::failure::{Failure, Result};

const FOLDER: &str = "crashes";
const REMEMBERED: Duration = Duration::from_secs(60 * 60);
/// One crash can be bad luck.
const REFUSED_AT: usize = 2;

pub struct Crashes(HashMap<DatabaseId, Vec<SystemTime>>);

fn is_recent(time: &SystemTime) -> bool {
    time.elapsed().unwrap_or_default() < REMEMBERED
}

impl Crashes {
    /// Fails in the run that is there only to record a crash.
    pub fn watch(data_dir: &Path) -> anyhow::Result<Self> {
        let folder = data_dir.join(FOLDER);
        if let Some((database, signal)) = crash::culprit() {
            let crashed = format!("the gateway crashed with {signal} in work for the database {database}");
            let record = folder.join(format!("{database}.{}", rand::random::<u64>()));
            fs::create_dir_all(&folder).and_then(|()| fs::write(record, "")).context(crashed.clone())?;
            anyhow::bail!(crashed);
        }
        crash::watch(tidewell_node::bequest())?;
        let mut crashes = HashMap::<_, Vec<_>>::new();
        for record in fs::read_dir(folder).into_iter().flatten().flatten() {
            let time = record.metadata().and_then(|it| it.modified()).ok().filter(is_recent);
            let database = record.file_name().to_str().and_then(|name| name.split_once('.')?.0.parse().ok());
            match database.zip(time) {
                Some((database, time)) => crashes.entry(database).or_default().push(time),
                None => _ = fs::remove_file(record.path()),
            }
        }
        Ok(Self(crashes))
    }

    pub fn require_harmless(&self, database: DatabaseId) -> Result<()> {
        if self.0.get(&database).into_iter().flatten().filter(|it| is_recent(it)).count() < REFUSED_AT {
            return Ok(());
        }
        Err(Failure::unavailable(
            "reading this database has crashed the gateway twice, so it gives no feed, sync or export of it for up to an hour",
        ))
    }
}
