//! The functions that a schema may call are part of the stored format.

use std::collections::BTreeSet;

use md5::{Digest, Md5};
use tidewell_sql_text::NEW_FUNCTIONS;

/// A digest of the names that a schema may use at each version of the cluster. Never edit that of a release.
const DIGESTS: [(u16, &str); 2] =
    [(8, "28f5b19f913d7fb9f5b82258c4b1afee"), (9, "e47bda9cdcdab54c581537e36e6f1c1e")];

#[test]
fn no_function_has_come_or_gone_without_a_new_version() {
    let connection = rusqlite::Connection::open_in_memory().unwrap();
    tidewell_sql_functions::add_functions(&connection).unwrap();
    let mut names = BTreeSet::<String>::new();
    for list in ["function_list", "module_list"] {
        connection.pragma_query(None, list, |row| row.get(0).map(|name| _ = names.insert(name))).unwrap();
    }
    let digest_at = |version: u16| {
        let newer = NEW_FUNCTIONS.iter().filter(|it| it.0 > version).flat_map(|it| it.1.split_whitespace());
        let older = newer.fold(names.clone(), |mut older, name| {
            assert!(older.remove(name), "{name} is no function");
            older
        });
        (version, data_encoding::HEXLOWER.encode(&Md5::digest(Vec::from_iter(older).join(" "))))
    };
    let versions = [DIGESTS[0].0].into_iter().chain(NEW_FUNCTIONS.map(|it| it.0));
    assert_eq!(
        Vec::from_iter(versions.map(digest_at)),
        DIGESTS.map(|(version, digest)| (version, digest.to_owned())),
        "list a new function in `NEW_FUNCTIONS`, under `Version::NEWEST`, and add that version's digest here"
    );
}
