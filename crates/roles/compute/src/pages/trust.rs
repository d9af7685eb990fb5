//! Whether the store is known to have the pages that one database has cached. No I/O.

use std::time::Instant;

use tidewell_wire::page::{Doubt, Vouch};

/// What a commit must do first.
#[derive(Debug, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// Ask the page server, but go on unless it names a loss. An outage doesn't stop a wake that has been free to commit.
    Question,
    Answer,
}

/// A question to the page server, which covers the doubts that were heard before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asked(u64);

pub struct Trust {
    /// No cached page was fetched before this.
    since: Instant,
    heard: Asked,
    heard_of_loss: Asked,
    answered: Asked,
    has_been_free: bool,
    /// A question has gone unanswered since the last answer, so commits don't wait for more.
    is_excused: bool,
}

impl Trust {
    /// For a wake with no pages.
    pub fn new(since: Instant) -> Self {
        let (heard, heard_of_loss, answered) = Default::default();
        Self { since, heard, heard_of_loss, answered, has_been_free: false, is_excused: false }
    }

    /// For the next wake, if that may keep these pages. Its page server won't know which objects they came from.
    pub fn passed_on(&self, now: Instant) -> Option<Self> {
        (!self.is_in_doubt() && now < self.since + Vouch::WORD_TIME).then(|| Self::new(self.since))
    }

    pub fn hear(&mut self, doubt: Doubt) {
        match doubt {
            Doubt::None => self.has_been_free = true,
            Doubt::Unchecked => self.heard.0 += 1,
            Doubt::Loss => {
                self.heard.0 += 1;
                self.heard_of_loss = self.heard;
            }
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.answered < self.heard
    }

    pub fn ask(&self) -> Asked {
        self.heard
    }

    pub fn answered(&mut self, asked: Asked) {
        (self.answered, self.has_been_free, self.is_excused) = (self.answered.max(asked), true, false);
    }

    pub fn unanswered(&mut self) {
        self.is_excused = true;
    }

    pub fn before_commit(&mut self) -> Need {
        self.has_been_free |= !self.is_in_doubt();
        if self.answered < self.heard_of_loss || !self.has_been_free {
            Need::Answer
        } else if self.is_in_doubt() && !self.is_excused {
            Need::Question
        } else {
            Need::Nothing
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_covers_only_the_doubts_before_its_question() {
        let mut trust = Trust::new(Instant::now());
        trust.hear(Doubt::Unchecked);
        assert_eq!(trust.before_commit(), Need::Answer);
        let asked = trust.ask();
        trust.hear(Doubt::Unchecked);
        trust.answered(asked);
        assert_eq!(trust.before_commit(), Need::Question);
        trust.unanswered();
        assert_eq!(trust.before_commit(), Need::Nothing);
        trust.hear(Doubt::Loss);
        assert_eq!(trust.before_commit(), Need::Answer);
        trust.answered(trust.ask());
        assert_eq!(trust.before_commit(), Need::Nothing);
    }

    #[test]
    fn pages_pass_from_wake_to_wake_only_while_the_word_on_them_counts() {
        let (start, half) = (Instant::now(), Vouch::WORD_TIME / 2);
        let mut second = Trust::new(start).passed_on(start + half).unwrap();
        assert!(second.passed_on(start + 2 * half).is_none());
        second.hear(Doubt::Unchecked);
        assert!(second.passed_on(start + half).is_none());
    }
}
