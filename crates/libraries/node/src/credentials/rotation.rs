//! Replaces the cluster's secret and the admin's token in three steps. Nodes that are one step apart work together.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewell_wire::signed::Fingerprint;

use super::Credentials;

/// What a credentials file accepts besides its `secret` and `admin_token`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Rotation {
    /// Accepted, and not yet used.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<Pair>,
    /// No longer used, and still accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    previous: Option<Pair>,
    /// These admit no node. They only check the tokens and batons that they signed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    retired_secrets: Vec<String>,
    /// Whether the tokens of an earlier secret have ever been ended.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_ended_tokens: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Pair {
    secret: String,
    admin_token: String,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum RotationStep {
    /// Accept a new secret and a new admin token
    Add,
    /// Use them, and still accept the old ones
    Use,
    /// Refuse the old ones. Tenants' tokens go on working
    Drop,
    /// End every token and signing key that rests on an earlier secret
    EndOldTokens,
}

impl Credentials {
    /// The secrets that admit a node. The first is the one that this node shows.
    pub fn node_secrets(&self) -> Vec<&str> {
        [&*self.secret].into_iter().chain(self.other_pairs().map(|pair| &*pair.secret)).collect()
    }

    /// The secrets whose tokens and batons are good. The first signs new ones.
    pub fn signing_secrets(&self) -> Vec<&str> {
        let retired = self.rotation.retired_secrets.iter().rev().map(String::as_str);
        self.node_secrets().into_iter().chain(retired).collect()
    }

    /// Those of the signing secrets, and one that stands for all that have ended.
    pub(super) fn fingerprints_ever_used(&self) -> Vec<Fingerprint> {
        let ended = self.rotation.has_ended_tokens.then_some(Fingerprint::NOBODYS);
        self.signing_secrets().into_iter().map(Fingerprint::of).chain(ended).collect()
    }

    /// Each belongs with the [signing secret](Self::signing_secrets) at the same place.
    pub fn admin_tokens(&self) -> Vec<&str> {
        [&*self.admin_token].into_iter().chain(self.other_pairs().map(|pair| &*pair.admin_token)).collect()
    }

    fn other_pairs(&self) -> impl Iterator<Item = &Pair> {
        self.rotation.next.iter().chain(&self.rotation.previous)
    }

    /// Refuses a step that is out of turn, and then changes nothing.
    pub fn rotate(&mut self, step: RotationStep) -> Result<()> {
        let Rotation { next, previous, retired_secrets, has_ended_tokens } = &mut self.rotation;
        match (step, next.clone(), previous.clone()) {
            (RotationStep::Add, None, None) => {
                let Self { secret, admin_token, .. } = Self::generate();
                *next = Some(Pair { secret, admin_token });
            }
            (RotationStep::Use, Some(new), None) => {
                let secret = std::mem::replace(&mut self.secret, new.secret);
                let admin_token = std::mem::replace(&mut self.admin_token, new.admin_token);
                (*next, *previous) = (None, Some(Pair { secret, admin_token }));
            }
            (RotationStep::Drop, None, Some(old)) => {
                retired_secrets.push(old.secret);
                *previous = None;
            }
            (RotationStep::EndOldTokens, None, None) => {
                ensure!(
                    !retired_secrets.is_empty(),
                    "the file has no earlier secret: the next step is `add`"
                );
                retired_secrets.clear();
                *has_ended_tokens = true;
            }
            (_, Some(_), _) => anyhow::bail!("the next step of this file's rotation is `use`"),
            (_, None, Some(_)) => anyhow::bail!("the next step of this file's rotation is `drop`"),
            (_, None, None) => anyhow::bail!("no rotation has begun: the first step is `add`"),
        }
        Ok(())
    }
}

#[test]
fn files_one_step_apart_accept_each_other_and_no_step_can_be_skipped_or_repeated() {
    use RotationStep::{Add, Drop, EndOldTokens, Use};

    let first = Credentials::generate();
    let mut file = first.clone();
    for (step, out_of_turn) in [(Add, [Use, Drop]), (Use, [Add, Drop]), (Drop, [Add, Use])] {
        let before = file.clone();
        for wrong in out_of_turn.into_iter().chain([EndOldTokens]) {
            assert!(file.rotate(wrong).is_err(), "{wrong:?} in place of {step:?}");
        }
        file.rotate(step).unwrap();
        file = serde_json::from_str(&serde_json::to_string(&file).unwrap()).unwrap();
        for (one, other) in [(&before, &file), (&file, &before)] {
            assert!(one.node_secrets().contains(&&*other.secret));
            assert!(one.admin_tokens().contains(&&*other.admin_token));
        }
    }
    assert!(!file.node_secrets().contains(&&*first.secret));
    assert!(!file.admin_tokens().contains(&&*first.admin_token));
    assert_eq!(file.signing_secrets(), [&file.secret, &first.secret]);
    file.rotate(EndOldTokens).unwrap();
    assert_eq!(file.signing_secrets(), [&file.secret]);
}
