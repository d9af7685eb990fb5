//! A socket's stored SQL. A text replaces its id when a request arrives, since it may be closed before that runs.

use std::collections::HashMap;

use tidewell_hrana::{Batch, Error, StreamRequest, code};

use crate::body::{Charge, SQL_BYTES_MAX};
use crate::failure::Failure;

const TEXTS_MAX: usize = 1024;
const BYTES_MAX: usize = 4 << 20;
/// What keeping a text takes, apart from its bytes.
const ENTRY_BYTES: usize = 256;

#[derive(Default)]
pub struct StoredSql {
    texts: HashMap<i32, (String, Charge)>,
    bytes: usize,
}

impl StoredSql {
    pub fn store(
        &mut self,
        id: i32,
        sql: String,
        pay: impl FnOnce(usize) -> Result<Charge, Failure>,
    ) -> Result<(), Error> {
        self.close(id);
        if self.texts.len() >= TEXTS_MAX {
            return Err(Error::new(
                code::SQL_STORE_TOO_MANY,
                format!("a socket stores at most {TEXTS_MAX} texts"),
            ));
        }
        if self.bytes + sql.len() > BYTES_MAX {
            return Err(Error::new(
                code::SQL_STORE_TOO_LARGE,
                format!("a socket stores at most {BYTES_MAX} bytes of SQL"),
            ));
        }
        let charge = pay(ENTRY_BYTES + sql.len())?;
        self.bytes += sql.len();
        self.texts.insert(id, (sql, charge));
        Ok(())
    }

    pub fn close(&mut self, id: i32) {
        self.bytes -= self.texts.remove(&id).map_or(0, |(sql, _)| sql.len());
    }

    /// Gives the number of bytes that the request has grown by.
    pub fn inline(&self, request: &mut StreamRequest) -> Result<usize, Error> {
        match request {
            StreamRequest::Execute { stmt } => self.inline_text(&mut stmt.sql, &mut stmt.sql_id),
            StreamRequest::Batch { batch } => self.inline_batch(batch),
            StreamRequest::Sequence { sql, sql_id } | StreamRequest::Describe { sql, sql_id } => {
                self.inline_text(sql, sql_id)
            }
            _ => Ok(0),
        }
    }

    pub fn inline_batch(&self, batch: &mut Batch) -> Result<usize, Error> {
        batch.steps.iter_mut().try_fold(0, |grown, step| {
            match grown + self.inline_text(&mut step.stmt.sql, &mut step.stmt.sql_id)? {
                grown @ ..=SQL_BYTES_MAX => Ok(grown),
                _ => Err(Error::new("TOO_LARGE", format!("the batch's SQL is over {SQL_BYTES_MAX} bytes"))),
            }
        })
    }

    /// Leaves a statement with both a text and an id for the compute to refuse.
    fn inline_text(&self, sql: &mut Option<String>, id: &mut Option<i32>) -> Result<usize, Error> {
        let Some(id) = id.take_if(|_| sql.is_none()) else { return Ok(0) };
        let unknown = || Error::new(code::SQL_NOT_STORED, format!("no SQL text is stored under id {id}"));
        Ok(sql.insert(self.texts.get(&id).ok_or_else(unknown)?.0.clone()).len())
    }
}
