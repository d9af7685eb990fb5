//! Django's backend defines `MD5` and the `SHA` functions to give hexadecimal text, and the engine's give blobs.
//!
//! A schema that Django wrote on a file would therefore mix the two in one column. Only its spelling shows who wrote it.
//! A database that is here already has that mix either way, so its export is noted as such, and comes back as it left.

use tidewell_sql_text::tokens;

use crate::Error;
use crate::file::SchemaRow;

const HASHES: [&str; 6] = ["MD5", "SHA1", "SHA224", "SHA256", "SHA384", "SHA512"];
const DJANGOS_KEY: &str = "\"id\" integer NOT NULL PRIMARY KEY AUTOINCREMENT";

pub fn refuse_djangos_hashes(schema: &[SchemaRow]) -> Result<(), Error> {
    let is_djangos =
        schema.iter().any(|row| row.name == "django_migrations" || row.sql.contains(DJANGOS_KEY));
    match is_djangos.then(|| schema.iter().find_map(|row| Some((&row.name, bare_hash(&row.sql)?)))).flatten()
    {
        None => Ok(()),
        Some((name, hash)) => Err(Error::Invalid(format!(
            "the definition of {name:.100} calls {hash}(), which gives text in Django and a blob here. In a dump, change \
             each such call to ENCODE({hash}(...), 'hex'), and import that"
        ))),
    }
}

/// Tidewell's own backend wraps each call in `ENCODE`.
fn bare_hash(sql: &str) -> Option<&'static str> {
    let mut before = [""; 3];
    tokens(sql).find_map(|token| {
        let [outer, opening, name] = before;
        before = [opening, name, token.text];
        let is_bare = token.is("(") && !(outer.eq_ignore_ascii_case("ENCODE") && opening == "(");
        HASHES.into_iter().find(|&hash| is_bare && hash == name)
    })
}
