//! Vector indexes on their way in and out.
//!
//! libSQL keeps such an index's own tree empty, and a graph in tables of their own. Tidewell keeps codes in the tree.
//! Neither can use the other's, so an import builds each index afresh. An export leaves only their statements, in a
//! table, from which an import builds them too.

use std::path::Path;
use std::sync::Arc;

use tidewell_engine::{Access, VectorIndex};
use tidewell_hrana::{Stmt, StreamRequest, StreamResponse, Value};
use tidewell_layer_writer::Spool;
use tidewell_sql_text::{SessionState, quoted, tokens};
use tidewell_streams::Session;

use super::remnants::SHORTAGES;
use super::{SchemaRow, spooled};
use crate::Error;

/// The function that marks one, around its column.
pub const VECTOR_INDEX_MARK: &str = "libsql_vector_idx";
const STATEMENTS_TABLE: &str = "tidewell_vector_indexes";
const STATEMENTS_COLUMNS: &str = "(name TEXT PRIMARY KEY, sql TEXT)";
/// An import drops it.
pub const LIBSQLS_VECTOR_TABLE: &str = "libsql_vector_meta_shadow";

/// Whether it defines an index whose tree says nothing of its table.
pub fn is_libsqls_index(definition: &str) -> bool {
    VectorIndex::parse(definition).is_some_and(|index| !index.is_ok_and(|index| index.is_own()))
}

/// What a schema has of them.
#[derive(Clone, Debug, Default)]
pub struct VectorIndexes {
    /// Each one's name, and its statement as libSQL takes it.
    defined: Vec<(String, String)>,
    /// libSQL's tables. If those stayed, it would take their stale graph for an index that it is next asked to create.
    graphs: Vec<String>,
    has_statements_table: bool,
    /// A table of the user's has that one's name.
    is_name_taken: bool,
}

impl VectorIndexes {
    pub fn of(schema: &[SchemaRow]) -> Self {
        let table = |name: &str| schema.iter().find(|row| row.kind == "table" && row.name == name);
        let has_statements_table =
            table(STATEMENTS_TABLE).is_some_and(|row| row.sql.ends_with(STATEMENTS_COLUMNS));
        let is_name_taken = !has_statements_table && table(STATEMENTS_TABLE).is_some();
        let mut found = Self { has_statements_table, is_name_taken, ..Self::default() };
        for row in schema.iter().filter(|row| row.kind == "index") {
            let Some(index) = VectorIndex::parse(&row.sql) else { continue };
            found
                .defined
                .push((row.name.clone(), index.map_or_else(|_| row.sql.clone(), |it| it.portable())));
            let graph = table(&format!("{}_shadow", row.name)).filter(|graph| {
                is_libsqls_index(&row.sql) && tokens(&graph.sql).any(|token| token.name() == "index_key")
            });
            found.graphs.extend(graph.map(|graph| graph.name.clone()));
        }
        found.graphs.extend(table(LIBSQLS_VECTOR_TABLE).map(|row| row.name.clone()));
        found
    }

    /// Whether an import drops this table, so that its contents don't matter.
    pub fn discard(&self, table: &str) -> bool {
        self.graphs.iter().any(|graph| graph == table)
    }

    pub fn need_building(&self) -> bool {
        !self.defined.is_empty() || !self.graphs.is_empty() || self.has_statements_table
    }

    pub fn need_setting_aside(&self) -> bool {
        !self.defined.is_empty()
    }

    /// In a file whose structure is sound. Gives notes for the user.
    pub async fn build(self, spool: Arc<Spool>, temp_dir: &Path) -> Result<Vec<String>, Error> {
        edit(spool, temp_dir, async |session| {
            let mut wanted = self.defined.clone();
            self.drop_indexes(session).await?;
            for table in &self.graphs {
                run(session, Stmt::new(format!("DROP TABLE IF EXISTS {}", quoted(table)))).await?;
            }
            if self.has_statements_table {
                let mut stated = take_statements(session).await?;
                stated.retain(|(name, _)| !self.defined.iter().any(|(known, _)| known.eq_ignore_ascii_case(name)));
                wanted.extend(stated);
            }
            let mut notes = Vec::new();
            for (name, sql) in wanted {
                match run(session, Stmt::new(&*sql)).await {
                    Ok(_) => {}
                    Err(error) if SHORTAGES.contains(&&*error.code) => return Err(error),
                    Err(error) => notes.push(format!(
                        "the vector index {name:.100} was left out ({:.200}); its table keeps every row. It reads: {sql:.300}",
                        error.message
                    )),
                }
            }
            if !self.graphs.is_empty() && !self.defined.is_empty() {
                notes.push("libSQL's vector indexes were built afresh; VACUUM gives back the space that they took".into());
            }
            Ok(notes)
        })
        .await
    }

    /// Replaces each with its row in the table of statements. If that fails, the file is as it was.
    pub async fn set_aside(self, spool: Arc<Spool>, temp_dir: &Path) -> Result<(), Error> {
        if self.is_name_taken {
            return Err(Error::Invalid(format!("another table is named {STATEMENTS_TABLE}")));
        }
        edit(spool, temp_dir, async |session| {
            let create = format!("CREATE TABLE IF NOT EXISTS {STATEMENTS_TABLE} {STATEMENTS_COLUMNS}");
            run(session, Stmt::new("BEGIN")).await?;
            run(session, Stmt::new(create)).await?;
            for (name, sql) in &self.defined {
                let insert = Stmt::new(format!("REPLACE INTO {STATEMENTS_TABLE} (name, sql) VALUES (?, ?)"));
                run(session, insert.with_args([name.as_str().into(), sql.as_str().into()])).await?;
            }
            self.drop_indexes(session).await?;
            run(session, Stmt::new("COMMIT")).await.map(drop)
        })
        .await
    }

    async fn drop_indexes(&self, session: &mut Session) -> Result<(), tidewell_hrana::Error> {
        for (index, _) in &self.defined {
            run(session, Stmt::new(format!("DROP INDEX {}", quoted(index)))).await?;
        }
        Ok(())
    }
}

/// Takes each index's name and statement out of their table, and drops that unless a user has put other rows there.
async fn take_statements(session: &mut Session) -> Result<Vec<(String, String)>, tidewell_hrana::Error> {
    let rows = run(session, Stmt::new(format!("SELECT name, sql, rowid FROM {STATEMENTS_TABLE}"))).await?;
    let mut taken = Vec::new();
    for row in &rows {
        let [name, sql] = [0, 1].map(|at| row[at].as_text().unwrap_or_default().to_owned());
        if VectorIndex::parse(&sql).is_some() {
            let delete = Stmt::new(format!("DELETE FROM {STATEMENTS_TABLE} WHERE rowid = ?"));
            run(session, delete.with_args([row[2].clone()])).await?;
            taken.push((name, sql));
        }
    }
    if taken.len() == rows.len() {
        run(session, Stmt::new(format!("DROP TABLE {STATEMENTS_TABLE}"))).await?;
    }
    Ok(taken)
}

async fn run(session: &mut Session, stmt: Stmt) -> Result<Vec<Vec<Value>>, tidewell_hrana::Error> {
    let mut results = session.pipeline(&[StreamRequest::Execute { stmt }], Access::ReadWrite).await?;
    match results.remove(0).into_result()? {
        StreamResponse::Execute { result } => Ok(result.rows),
        _ => unreachable!("a statement is answered with its result"),
    }
}

async fn edit<T>(
    spool: Arc<Spool>,
    temp_dir: &Path,
    work: impl AsyncFnOnce(&mut Session) -> Result<T, tidewell_hrana::Error>,
) -> Result<T, Error> {
    let (database, time_max) = spooled::open(spool, temp_dir);
    let mut session = database.session(SessionState::default());
    let refusal =
        |cause| Error::Invalid(format!("this file's vector indexes can't be converted: {cause:.200}"));
    match tokio::time::timeout(time_max, work(&mut session)).await {
        Ok(Ok(outcome)) => Ok(outcome),
        Ok(Err(error)) if SHORTAGES.contains(&&*error.code) => {
            let message =
                format!("the gateway can't convert this file's vector indexes now: {:.200}", error.message);
            Err(tidewell_layer_format::Error::Unavailable(message).into())
        }
        Ok(Err(error)) => Err(refusal(error.message)),
        Err(_) => Err(refusal("that takes too long".into())),
    }
}
