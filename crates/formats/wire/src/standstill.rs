//! Calls that any member of the catalog answers, for when none leads: who is missing, and an operator's word on that.

use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;

pub use crate::awaited::{awaited_log_nodes, ways_out};
use crate::callers::{Callers, callers};
use crate::fleet::NodeReport;

/// Asks a member why the catalog doesn't serve.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unstall {
    pub word: Option<Word>,
    pub is_relayed: bool,
}

/// What an operator says of silent nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Word {
    /// Its disk is lost for good.
    Lost(NodeName),
    /// None of these is to be waited for, until it answers again.
    GiveUp(Vec<NodeName>),
}

/// Of several members' answers, the greatest counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outlook {
    #[default]
    Unknown,
    Waits(Standstill),
    Serves,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standstill {
    /// It is unlikely to end within the time that a request is held.
    pub is_lasting: bool,
    /// Who is missing, and what an operator can do.
    pub advice: String,
}

/// Lists the nodes as a member finds them without a leader, which alone can call one healthy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallRoll;

impl Unstall {
    /// An operator's word comes through a gateway, and members relay it.
    fn senders(&self) -> Callers {
        if self.word.is_some() { callers!([Gateway, Catalog]) } else { Callers::ANY }
    }
}

crate::calls! {
    0x01ce: Unstall => Outlook, from any by Unstall::senders;
    0x01cd: CallRoll => Vec<NodeReport>, from [Gateway];
}
