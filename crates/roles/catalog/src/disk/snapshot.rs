//! Snapshots, in bounded memory. One is sent straight from a read transaction, a part at a time. It arrives in a
//! table of its own, which takes the state's place in one commit.

use std::io;

use bytes::Bytes;
use redb::{ReadableTable, TableHandle, WriteTransaction};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::state::{KeyValues, STATE, write};
use super::table::FileTable;
use super::{OrIo, State};

const PART_BYTES: usize = 1 << 20;
const INCOMING: &str = "incoming-";

pub type Pairs = Vec<(Bytes, Bytes)>;

/// One sending of a snapshot, and how many parts of it came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    id: u64,
    parts: u64,
}

impl Transfer {
    pub fn start() -> Self {
        Self { id: rand::random(), parts: 0 }
    }

    pub fn next(self) -> Self {
        Self { parts: self.parts + 1, ..self }
    }

    fn table_name(self) -> String {
        format!("{INCOMING}{:x}", self.id)
    }
}

/// A whole copy of the state.
pub enum Image {
    Flushed(FileTable),
    Received(Transfer),
}

impl Image {
    /// Reads the state's blocks in order, as they are stored. There is always at least one part.
    pub fn parts(self) -> mpsc::Receiver<io::Result<Pairs>> {
        let Self::Flushed(table) = self else { unreachable!("a received snapshot is installed, never sent") };
        let (sender, parts) = mpsc::channel(1);
        let send_all = move |sender: &mpsc::Sender<_>| {
            let (mut pairs, mut bytes) = (Pairs::new(), 0);
            for pair in table.iter().or_io()? {
                let (key, value) = pair.or_io()?;
                bytes += key.value().len() + value.value().len();
                pairs.push((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())));
                if bytes >= PART_BYTES {
                    sender.blocking_send(Ok(std::mem::take(&mut pairs))).or_io()?;
                    bytes = 0;
                }
            }
            Ok(pairs)
        };
        tokio::task::spawn_blocking(move || sender.blocking_send(send_all(&sender)).ok());
        parts
    }

    pub(super) fn replace_state(self, transaction: &WriteTransaction) -> Result<(), redb::Error> {
        transaction.delete_table(STATE)?;
        match self {
            Self::Received(transfer) => {
                transaction.rename_table(KeyValues::new(&transfer.table_name()), STATE)?
            }
            Self::Flushed(source) => {
                let mut table = transaction.open_table(STATE)?;
                for pair in source.iter()? {
                    let (key, value) = pair?;
                    table.insert(key.value(), value.value())?;
                }
            }
        }
        Ok(())
    }
}

pub(super) fn drop_unfinished(transaction: &WriteTransaction) -> Result<(), redb::Error> {
    for table in transaction.list_tables()?.filter(|table| table.name().starts_with(INCOMING)) {
        transaction.delete_table(table)?;
    }
    Ok(())
}

impl State {
    /// Stores the next part of a snapshot. A first part ends any other transfer that is under way.
    pub fn receive(&self, transfer: Transfer, pairs: &Pairs) -> io::Result<()> {
        let mut receiving = self.0.receiving.lock();
        if transfer.parts > 0 && *receiving != Some(transfer) {
            return Err(io::Error::other("another transfer has taken this one's place"));
        }
        write(&self.0.database, |transaction| {
            if let Some(abandoned) = receiving.filter(|_| transfer.parts == 0) {
                transaction.delete_table(KeyValues::new(&abandoned.table_name()))?;
            }
            let mut table = transaction.open_table(KeyValues::new(&transfer.table_name()))?;
            pairs.iter().try_for_each(|(key, value)| table.insert(&key[..], &value[..]).map(drop))?;
            Ok(())
        })?;
        *receiving = Some(transfer.next());
        Ok(())
    }

    /// The snapshot, if every part of it has arrived. From here on no other transfer can disturb it.
    pub fn received(&self, transfer: Transfer) -> Option<Image> {
        self.0.receiving.lock().take_if(|receiving| *receiving == transfer).map(Image::Received)
    }
}
