//! The files in which releases up to 0.2.0 kept what are now notes. They are read until `notes` has been written.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format};
use tidewell_node::read_label;
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::{Fact, Mark, Note};
use tidewell_wire::rebuild::Uploaded;
use tidewell_wire::row::Row;

use super::read_if_there;

const TRIM_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
struct Heard(Progress);

impl Format for Heard {
    const NAME: &'static str = "catalog progress heard";
    const MAGIC: [u8; 4] = *b"TWhe";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
struct Revoked(Progress);

impl Format for Revoked {
    const NAME: &'static str = "note of a revocation";
    const MAGIC: [u8; 4] = *b"TWrv";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
struct Creations(Vec<Row>);

impl Format for Creations {
    const NAME: &'static str = "list of creations";
    const MAGIC: [u8; 4] = *b"TWcn";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
struct Trim {
    database: DatabaseId,
    uploaded: Uploaded,
    is_backed_up: bool,
    /// How far the backup was known to reach. That covers each upload that had this place before.
    backup: Progress,
}

impl Format for Trim {
    const NAME: &'static str = "note of a trim";
    const MAGIC: [u8; 4] = *b"TWtr";
    const VERSION: u16 = 1;
}

pub fn read(folder: &Path) -> io::Result<Vec<Note>> {
    let mut notes = Vec::new();
    for name in ["heard", "heard.era"] {
        notes.extend(read_label(&folder.join(name))?.map(|Heard(progress)| Mark::Heard.at(progress)));
    }
    notes.extend(read_label(&folder.join("revoked"))?.map(|Revoked(progress)| Mark::Revoked.at(progress)));
    for row in read_label(&folder.join("creations"))?.map_or_else(Vec::new, |Creations(rows)| rows) {
        notes.push(Note { progress: Note::UNSAVED, fact: Fact::Created(row.into()) });
    }
    for bytes in read_if_there(&folder.join("trims"))?.chunks(TRIM_BYTES) {
        if let Ok((Trim { database, uploaded, is_backed_up, backup }, _)) = Trim::decode_first(bytes) {
            let progress = if is_backed_up { backup } else { Note::UNSAVED };
            notes.extend([
                Note { progress, fact: Fact::Uploaded(database, uploaded) },
                Mark::Overwritten.at(backup),
            ]);
        }
    }
    Ok(notes)
}

pub fn remove(folder: &Path) -> io::Result<()> {
    let paths = ["heard", "heard.era", "revoked", "creations", "trims"].map(|name| folder.join(name));
    paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)
}
