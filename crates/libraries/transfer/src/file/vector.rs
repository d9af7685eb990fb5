//! Vector indexes on their way in and out.
//!
//! libSQL keeps such an index's own tree empty, and a graph in tables of their own. Tidewell keeps codes in the tree.
//! Neither can use the other's, so an import builds each index afresh. An export leaves only their statements, in a
//! table, from which an import builds them too.

use std::path::Path;
use std::sync::Arc;

use tidewell_engine::{Access, Session, SessionState, VectorIndex, quoted};
use tidewell_hrana::{Stmt, StreamRequest, StreamResponse, Value, code};
use tidewell_layer_writer::Spool;

use super::{SchemaRow, spooled};
use crate::Error;

/// The function that marks one, around its column.
pub const VECTOR_INDEX_MARK: &str = "libsql_vector_idx";
const STATEMENTS_TABLE: &str = "tidewell_vector_indexes";
const LIBSQLS_TABLE: &str = "libsql_vector_meta_shadow";

/// Whether it defines an index whose tree says nothing of its table.
pub fn is_libsqls_index(definition: &str) -> bool {
    VectorIndex::parse(definition).is_some_and(|index| index.is_ok_and(|index| !index.is_own()))
}

/// What a schema has of them.
#[derive(Clone, Debug, Default)]
pub struct VectorIndexes {
    /// Each one's name, and its statement as libSQL takes it.
    defined: Vec<(String, String)>,
    /// libSQL's tables. If those stayed, it would take their stale graph for an index that it is next asked to create.
    graphs: Vec<String>,
    has_statements_table: bool,
}

impl VectorIndexes {
    pub fn of(schema: &[SchemaRow]) -> Self {
        let has_table = |name: &str| schema.iter().any(|row| row.kind == "table" && row.name == name);
        let mut found = Self { has_statements_table: has_table(STATEMENTS_TABLE), ..Self::default() };
        let was_libsqls = has_table(LIBSQLS_TABLE);
        for row in schema.iter().filter(|row| row.kind == "index") {
            let Some(Ok(index)) = VectorIndex::parse(&row.sql) else { continue };
            found.defined.push((row.name.clone(), index.portable()));
            found.graphs.extend((was_libsqls || !index.is_own()).then(|| format!("{}_shadow", row.name)));
        }
        found.graphs.extend(was_libsqls.then(|| LIBSQLS_TABLE.into()));
        found
    }

    pub fn need_building(&self) -> bool {
        !self.defined.is_empty() || self.has_statements_table
    }

    pub fn need_setting_aside(&self) -> bool {
        !self.defined.is_empty()
    }

    /// In a file whose structure is sound. Gives notes for the user.
    pub async fn build(self, spool: Arc<Spool>, temp_dir: &Path) -> Result<Vec<String>, Error> {
        edit(spool, temp_dir, async |session| {
            let mut wanted = self.defined.clone();
            self.drop_all(session).await?;
            if self.has_statements_table {
                for row in run(session, Stmt::new(format!("SELECT name, sql FROM {STATEMENTS_TABLE}"))).await? {
                    let [name, sql] = [0, 1].map(|at| row[at].as_text().unwrap_or_default().to_owned());
                    if !self.defined.iter().any(|(known, _)| known.eq_ignore_ascii_case(&name)) {
                        wanted.push((name, sql));
                    }
                }
                run(session, Stmt::new(format!("DROP TABLE {STATEMENTS_TABLE}"))).await?;
            }
            let mut notes = Vec::new();
            for (name, sql) in wanted {
                let built = match VectorIndex::parse(&sql) {
                    Some(_) => run(session, Stmt::new(&*sql)).await,
                    None => Err(tidewell_hrana::Error::new("SQLITE_ERROR", "it creates no vector index")),
                };
                match built {
                    Ok(_) => {}
                    Err(error) if error.code == code::UNAVAILABLE => return Err(error),
                    Err(error) => notes.push(format!(
                        "the vector index {name:.100} was left out ({:.200}); its table keeps every row. It reads: {sql:.300}",
                        error.message
                    )),
                }
            }
            if !self.graphs.is_empty() {
                notes.push("libSQL's vector indexes were built afresh; VACUUM gives back the space that they took".into());
            }
            Ok(notes)
        })
        .await
    }

    /// Replaces each with its row in the table of statements. If that fails, the file is as it was.
    pub async fn set_aside(self, spool: Arc<Spool>, temp_dir: &Path) -> Result<(), Error> {
        edit(spool, temp_dir, async |session| {
            let create =
                format!("CREATE TABLE IF NOT EXISTS {STATEMENTS_TABLE} (name TEXT PRIMARY KEY, sql TEXT)");
            run(session, Stmt::new("BEGIN")).await?;
            run(session, Stmt::new(create)).await?;
            for (name, sql) in &self.defined {
                let insert = Stmt::new(format!("REPLACE INTO {STATEMENTS_TABLE} (name, sql) VALUES (?, ?)"));
                run(session, insert.with_args([name.as_str().into(), sql.as_str().into()])).await?;
            }
            self.drop_all(session).await?;
            run(session, Stmt::new("COMMIT")).await.map(drop)
        })
        .await
    }

    async fn drop_all(&self, session: &mut Session) -> Result<(), tidewell_hrana::Error> {
        for (index, _) in &self.defined {
            run(session, Stmt::new(format!("DROP INDEX {}", quoted(index)))).await?;
        }
        for table in &self.graphs {
            run(session, Stmt::new(format!("DROP TABLE IF EXISTS {}", quoted(table)))).await?;
        }
        Ok(())
    }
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
        Ok(Err(error)) if error.code == code::UNAVAILABLE => {
            Err(tidewell_layer_format::Error::Unavailable(error.message).into())
        }
        Ok(Err(error)) => Err(refusal(error.message)),
        Err(_) => Err(refusal("that takes too long".into())),
    }
}
