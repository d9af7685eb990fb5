//! The bytes behind `random()`, `randomblob()` and `uuid4()`.
//!
//! Each statement of a stream has a generator of its own, seeded by the stream's secret key and the statement's number.
//! So the scout can draw the same keys as the real run will, and find their places in an index. A real run's number
//! only ever rises, so it never draws the same bytes twice.

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

#[derive(Default)]
pub struct Random(Mutex<State>);

#[derive(Default)]
struct State {
    /// Drawn when it is first needed, as is the generator.
    key: Option<[u8; 24]>,
    statement: u64,
    generator: Option<Box<StdRng>>,
}

#[derive(Clone, Copy)]
pub struct Seed {
    key: [u8; 24],
    statement: u64,
}

impl Seed {
    pub fn later_by(self, statements: usize) -> Self {
        Self { statement: self.statement + statements as u64, ..self }
    }
}

impl Random {
    /// A generator that draws what the statement with this seed does.
    pub fn replaying(Seed { key, statement }: Seed) -> Self {
        Self(State { key: Some(key), statement, generator: None }.into())
    }

    pub fn seed(&self) -> Seed {
        self.0.lock().seed()
    }

    pub fn next_statement(&self) {
        let mut state = self.0.lock();
        (state.statement, state.generator) = (state.statement + 1, None);
    }

    pub fn fill(&self, bytes: &mut [u8]) {
        let mut state = self.0.lock();
        let Seed { key, statement } = state.seed();
        let new = || {
            let mut seed = [0; 32];
            seed[..24].copy_from_slice(&key);
            seed[24..].copy_from_slice(&statement.to_le_bytes());
            Box::new(StdRng::from_seed(seed))
        };
        state.generator.get_or_insert_with(new).fill_bytes(bytes);
    }
}

impl State {
    fn seed(&mut self) -> Seed {
        Seed { key: *self.key.get_or_insert_with(new_key), statement: self.statement }
    }
}

/// Kept apart because the generator is a thread-local, and a fiber may have moved to another thread.
#[inline(never)]
fn new_key() -> [u8; 24] {
    rand::random()
}
