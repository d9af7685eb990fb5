//! Start-time fair queueing: flows take turns by the bytes that they have been served. No I/O.
//!
//! A flow's own line may be another fair queue, which gives shares within shares.

use std::collections::{BTreeMap, VecDeque};

/// A place in a line. It may stand in several, and is served at the first that reaches it.
pub(super) type Number = u64;

pub(super) trait Line: Default {
    /// The flow at each level.
    type Path;

    fn push(&mut self, path: Self::Path, number: Number);

    /// Offers numbers in order to `serve`, until it takes one and gives its bytes.
    fn pop(&mut self, serve: &mut impl FnMut(Number) -> Option<u64>) -> Option<u64>;
}

pub(super) trait Flow: Ord + Copy {
    /// What a byte costs it. Busy flows get shares in inverse proportion.
    fn price(self) -> u64 {
        1
    }
}

impl Line for VecDeque<Number> {
    type Path = ();

    fn push(&mut self, (): (), number: Number) {
        self.push_back(number);
    }

    fn pop(&mut self, serve: &mut impl FnMut(Number) -> Option<u64>) -> Option<u64> {
        std::iter::from_fn(|| self.pop_front()).find_map(serve)
    }
}

pub(super) struct FairQueue<F, L> {
    lines: BTreeMap<F, L>,
    /// Each flow, by its virtual time and then by seniority. An empty one stays until its turn, so it keeps its debt.
    turns: BTreeMap<(u64, u64), F>,
    now: u64,
    turns_given: u64,
}

impl<F, L> Default for FairQueue<F, L> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), turns: BTreeMap::new(), now: 0, turns_given: 0 }
    }
}

impl<F: Flow, L> FairQueue<F, L> {
    fn give_turn(&mut self, flow: F, at: u64) {
        self.turns_given += 1;
        self.turns.insert((at, self.turns_given), flow);
    }
}

impl<F: Flow, L: Line> Line for FairQueue<F, L> {
    type Path = (F, L::Path);

    fn push(&mut self, (flow, rest): Self::Path, number: Number) {
        if !self.lines.contains_key(&flow) {
            self.give_turn(flow, self.now);
        }
        self.lines.entry(flow).or_default().push(rest, number);
    }

    fn pop(&mut self, serve: &mut impl FnMut(Number) -> Option<u64>) -> Option<u64> {
        loop {
            let ((at, _), flow) = self.turns.pop_first()?;
            let Some(bytes) = self.lines.get_mut(&flow).and_then(|line| line.pop(serve)) else {
                self.lines.remove(&flow);
                continue;
            };
            self.now = at;
            self.give_turn(flow, at + bytes * flow.price());
            return Some(bytes);
        }
    }
}
