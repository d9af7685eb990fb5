//! libSQL's vector indexes, which an import leaves out.
//!
//! libSQL keeps such an index's own tree empty, and its entries in tables of their own. SQLite takes it for an ordinary
//! index, so it would count the table's rows as none, and refuse every write to the table for want of the function.

use std::path::Path;
use std::sync::Arc;

use tidewell_engine::{Access, SessionState, quoted, tokens};
use tidewell_hrana::{StreamRequest, code};
use tidewell_layer_writer::Spool;

use super::spooled;
use crate::Error;

/// The function that marks one, around its first column.
pub const VECTOR_INDEX_MARK: &str = "libsql_vector_idx";

pub fn is_vector_index(definition: &str) -> bool {
    let mut terms = tokens(definition).skip_while(|token| !token.is("(")).skip(1);
    terms.next().is_some_and(|first| first.name().eq_ignore_ascii_case(VECTOR_INDEX_MARK))
        && terms.next().is_some_and(|next| next.is("("))
}

/// Drops them from a file whose structure is sound. Their tables go too: if those stayed, libSQL would take their stale
/// entries for the index when it is next created.
pub async fn drop_vector_indexes(
    spool: Arc<Spool>,
    indexes: &[String],
    temp_dir: &Path,
) -> Result<(), Error> {
    let drop = |index: &String| {
        format!("DROP INDEX {}; DROP TABLE IF EXISTS {};", quoted(index), quoted(&format!("{index}_shadow")))
    };
    let drops: String = indexes.iter().map(drop).collect();
    let sql = format!("BEGIN; {drops} DROP TABLE IF EXISTS libsql_vector_meta_shadow; COMMIT");
    let requests = [StreamRequest::Sequence { sql: Some(sql), sql_id: None }];
    let (database, time_max) = spooled::open(spool, temp_dir);
    let mut session = database.session(SessionState::default());
    let dropped = async {
        let results = session.pipeline(&requests, Access::ReadWrite).await?;
        results.into_iter().try_for_each(|result| result.into_result().map(|_| ()))
    };
    let refusal = |cause| {
        Error::Invalid(format!("libSQL's vector indexes can't be left out of this file: {cause:.200}"))
    };
    match tokio::time::timeout(time_max, dropped).await {
        Ok(Ok(())) => Ok(()),
        Ok(Err(error)) if error.code == code::UNAVAILABLE => {
            Err(tidewell_layer_format::Error::Unavailable(error.message).into())
        }
        Ok(Err(error)) => Err(refusal(error.message)),
        Err(_) => Err(refusal("that takes too long".into())),
    }
}
