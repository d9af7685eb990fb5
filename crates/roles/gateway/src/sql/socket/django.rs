//! Refuses the two statements after which Django's writes would succeed, and never commit.
//!
//! On a socket, django-libsql-backend uses `libsql-client`. That driver adds a `BEGIN` of which Django knows nothing, and
//! takes `ROLLBACK TO` for a transaction's end. The backend in docs/clients.md mends both, and spells them otherwise.

use tidewell_hrana::{Error, StreamRequest, code};

use super::stream::Work;

/// What the backend starts each connection with.
const GREETING: [&str; 2] = ["PRAGMA foreign_keys = ON", "PRAGMA legacy_alter_table = OFF"];

pub struct DjangoGuard {
    /// What is still to come of the greeting. `None` for any other client.
    awaited: Option<&'static [&'static str]>,
}

impl DjangoGuard {
    pub const NEW: Self = Self { awaited: Some(&GREETING) };

    /// Takes each of a stream's requests in turn.
    pub fn vet(&mut self, work: Work) -> Work {
        let (Some(awaited), Work::Run(StreamRequest::Execute { stmt })) = (self.awaited, &work) else {
            return work;
        };
        let sql = stmt.sql.as_deref().unwrap_or_default();
        if let [next, rest @ ..] = awaited {
            self.awaited = (sql == *next).then_some(rest);
            return work;
        }
        let lost = if sql == "BEGIN " && stmt.want_rows == Some(false) {
            "a write outside atomic()"
        } else if sql.starts_with("ROLLBACK TO SAVEPOINT \"") {
            "a block whose inner block has failed"
        } else {
            return work;
        };
        let message = format!(
            "over a WebSocket, django-libsql-backend never commits {lost}. Use the backend under \"Django\" in \
            Tidewell's docs/clients.md"
        );
        work.refused(Error::new(code::SQL_INPUT_ERROR, message))
    }
}
