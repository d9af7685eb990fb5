//! The followers that wait on one board of the [bulletin](super), by what they follow.
//!
//! A change finds those that it concerns by its own group and name, so it costs the others nothing.

use std::collections::HashMap;

use tidewell_wire::changes::{Changed, Followed};
use tidewell_wire::keyring::DEFAULT_GROUP;
use tidewell_wire::names::split;
use tokio::sync::watch;

/// Gets the number of the first notice that may concern its follower.
pub type Stirred = watch::Receiver<Option<u64>>;

#[derive(Default)]
pub struct Waiters {
    /// By group, and then by prefix.
    all: HashMap<Option<String>, HashMap<String, watch::Sender<Option<u64>>>>,
    /// Those that nobody waits on any longer are dropped after so many more have been added.
    sweep_in: usize,
}

impl Waiters {
    pub fn subscribe(&mut self, Followed { group, prefix, .. }: &Followed) -> Stirred {
        self.sweep_in = self.sweep_in.checked_sub(1).unwrap_or_else(|| {
            self.all.retain(|_, prefixes| {
                prefixes.retain(|_, waited| !waited.is_closed());
                !prefixes.is_empty()
            });
            self.all.values().map(HashMap::len).sum()
        });
        self.all.entry(group.clone()).or_default().entry(prefix.clone()).or_default().subscribe()
    }

    /// Wakes those whose [`Followed::covers`] this database.
    pub fn stir(&mut self, database: &Changed, notice: u64) {
        if self.all.is_empty() {
            return;
        }
        let name = split(&database.name).0;
        for group in [None, Some(database.group.as_deref().unwrap_or(DEFAULT_GROUP).to_owned())] {
            let Some(prefixes) = self.all.get_mut(&group) else { continue };
            for prefix in (0..=name.len()).filter_map(|length| name.get(..length)) {
                if let Some(waited) = prefixes.remove(prefix) {
                    waited.send_replace(Some(notice));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::{DatabaseId, Position};

    use super::*;

    fn followed(group: Option<&str>, prefix: &str) -> Followed {
        Followed { team: None, group: group.map(Into::into), prefix: prefix.into() }
    }

    #[test]
    fn a_change_wakes_exactly_those_who_follow_it_and_tells_them_its_number() {
        for group in [None, Some("eu")] {
            let database = Changed {
                id: DatabaseId(1),
                name: "shop".into(),
                group: group.map(Into::into),
                position: Position(1),
            };
            let (mut waiters, mut all) = (Waiters::default(), Vec::new());
            for group in [None, Some(DEFAULT_GROUP), Some("eu"), Some("us")] {
                for followed in ["", "sh", "shop", "shops", "t"].map(|prefix| followed(group, prefix)) {
                    all.push((waiters.subscribe(&followed), followed));
                }
            }
            (7..9).for_each(|notice| waiters.stir(&database, notice));
            for (stirred, followed) in all {
                assert_eq!(*stirred.borrow(), followed.covers(&database).then_some(7), "{followed:?}");
            }
        }
    }

    #[test]
    fn those_who_have_left_are_forgotten() {
        let mut waiters = Waiters::default();
        (0..1000).for_each(|number| drop(waiters.subscribe(&followed(Some(&number.to_string()), ""))));
        assert!(waiters.all.len() < 3);
    }
}
