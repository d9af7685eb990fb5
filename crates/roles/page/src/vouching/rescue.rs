//! Puts what the tier has of a lost object back into the store, so that the commits which rest on it outlive the tier.

use std::time::Duration;

use tidewell_layer_format::Error;
use tidewell_layer_reader::Object;
use tidewell_layer_writer::put_back;
use tidewell_wire::page::PageError;

use crate::database::Database;
use crate::reads::page_error;
use crate::server::Server;

/// For an object that the store has just denied, which was judged to be `loss`. Succeeds if it is whole again.
pub async fn rescue(
    server: &Server,
    database: &Database,
    object: Object,
    length: Option<u64>,
    loss: PageError,
) -> Result<(), PageError> {
    let PageError::Damaged(_) = loss else { return Err(loss) };
    let is_news = database.verdict.lost.send_if_modified(|lost| lost.insert(object, loss.clone()).is_none());
    database.verdict.want_first_look();
    if is_news {
        super::suspects::tell_all_who_rely_on(server, object);
    }
    let key = object.key();
    server.tier.set_last_copy(&key, true);
    let _turn = server.vouching.rescue_turn.lock().await;
    match server.store.confirm(object, Duration::ZERO).await {
        Err(Error::Missing(_)) => {}
        answer => return answer.map_err(page_error),
    }
    if let Some(length) = length
        && put_back(&server.store, &key, length).await.map_err(page_error)?
    {
        tracing::error!(database = %database.id, key, "the store lost an object, which is back from the disk tier");
        server.metrics.objects_put_back.inc();
        return Ok(());
    }
    if is_news {
        tracing::error!(database = %database.id, key, "the store has lost an object, so commits are refused");
    }
    server.store.save_remnants(&key).await.map_err(page_error)?;
    Err(loss)
}
