//! The names by which a token's holder reaches databases.

use tidewell_wire::names::{join, name_in_label, name_or_label, with_host_mark};
use tidewell_wire::row::Row;

use crate::failure::{Failure, Result};
use crate::grant::Grant;
use crate::names::{check_name, parse_name};

impl Grant {
    /// What to ask the catalog for, when this token's holder names a database.
    pub fn full_name(&self, text: &str) -> Result<String> {
        match (parse_name(text)?, self.owner()) {
            ((_, Some(team)), Some(own)) if team != own => Err(Failure::no_database(text)),
            ((name, team), own) => Ok(join(name, own.or(team))),
        }
    }

    /// The same for the first label of a host, which is `NAME-TEAM` or the name alone. A token with no scope may be in an
    /// older program's hands, to which a name that ends in `-TEAM` is the whole label.
    pub fn full_name_of_host(&self, label: &str) -> Result<String> {
        match self.owner().and_then(|team| Some((name_in_label(label, team)?, team))) {
            Some((name, _)) if self.scope().is_some() => Ok(with_host_mark(&self.full_name(name)?)),
            Some((name, team)) if check_name(name).is_ok() => Ok(name_or_label(label, team)),
            None if *self == Self::Admin && label.contains('-') => {
                Ok(with_host_mark(&self.full_name(label)?))
            }
            _ => self.full_name(label),
        }
    }

    /// The name by which this token's holder reaches a database.
    pub fn name_of(&self, row: &Row) -> String {
        if self.owner().is_some() { row.own_name() } else { &row.name }.to_owned()
    }
}
