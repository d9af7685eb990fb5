//! Calls that any member of the catalog answers, for when none leads: who is missing, and an operator's word on that.

use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;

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

/// What an operator can do about silent nodes. `can_give_up` says that giving them up would end the wait.
pub fn ways_out(names: &[impl AsRef<str>], can_give_up: bool, catalog_serves: bool) -> String {
    let force = if catalog_serves { "" } else { " --force" };
    let (them, name) = if let [name] = names { ("it", name.as_ref()) } else { ("them", "NAME") };
    let go_on = format!(" or, to go on without {them}, run `tidewell nodes go-on`");
    let go_on = if can_give_up { &go_on } else { "" };
    format!(
        "Start {them} again{go_on}. If a disk is lost for good, run `tidewell nodes retire {name}{force}`"
    )
}

/// The rest of a sentence on the log nodes that take-overs wait for.
pub fn awaited_log_nodes(names: &[&str], can_give_up: bool) -> String {
    format!(
        "{}, which may have the latest commits. {}",
        names.join(" and "),
        ways_out(names, can_give_up, true)
    )
}
