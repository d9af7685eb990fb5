//! Surveys a database for its page server, which doesn't know SQLite. The database needn't be awake here.

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::Signposts;
use tidewell_wire::compute::{ComputeError, Survey};
use tidewell_wire::crashes::ReadCrashes;
use tidewell_wire::row::Row;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::context::Context;
use crate::failure;

/// Shorter than the pause between a deleted database's listings, so that no upload lands after the last.
const RECHECK: Duration = Duration::from_secs(1);
const SURVEYS_AT_ONCE: usize = 4;

pub struct Surveyor {
    context: Arc<Context>,
    turns: Semaphore,
}

impl Surveyor {
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        Arc::new(Self { context, turns: Semaphore::new(SURVEYS_AT_ONCE) })
    }
}

pub async fn run(surveyor: Arc<Surveyor>, request: Survey) -> Result<Option<Signposts>, ComputeError> {
    let Surveyor { context, turns } = &*surveyor;
    let Survey { database, generation, head } = request;
    // Signposts only save time, and making them has SQLite read the schema.
    if context
        .node
        .catalog
        .call(&ReadCrashes(database))
        .await
        .map_err(failure::unavailable)?
        .set_aside
        .is_some()
    {
        return Ok(None);
    }
    let _uploading = context.node.catalog.uploading(database);
    let survey = async {
        let _turn = turns.acquire().await;
        let trees = tidewell_layer_writer::trees(&context.store.with_own_cache(), database, &head).await?;
        tidewell_transfer::survey(trees, generation, &context.node.args.data_dir).await
    };
    let unwanted = async {
        let wants = |row: &Row| row.generation == generation && !row.deleted;
        while context.node.catalog.row(database).await.map_or(true, |row| row.as_ref().is_some_and(wants)) {
            sleep(RECHECK).await;
        }
    };
    tokio::select! {
        signposts = survey => signposts.map_err(failure::unavailable),
        () = unwanted => Err(ComputeError::NotHere),
    }
}
