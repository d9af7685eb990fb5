//! One member's claims, indexed so that a comparison with another's takes no longer for there being many.

use rustc_hash::FxHashMap;

use crate::claim::Claim;

#[derive(Default)]
pub struct Held {
    all: Vec<Claim>,
    /// For each, the one before it that has the same [`Claim::row`].
    earlier: Vec<Option<usize>>,
    last_by_row: FxHashMap<u64, usize>,
    /// Claims in different trees meet only by their columns. So one stands for all of its kind in a tree, with all their columns.
    by_tree: Vec<Claim>,
}

impl Held {
    pub fn all(&self) -> &[Claim] {
        &self.all
    }

    pub fn push(&mut self, claim: Claim) {
        self.earlier.push(self.last_by_row.insert(claim.row(), self.all.len()));
        self.all.push(claim);
        let kind = |it: &Claim| (it.table, it.key.root, it.is_wide, it.shows_values());
        match self.by_tree.iter_mut().find(|it| kind(it) == kind(&claim)) {
            Some(it) => {
                (it.told, it.read, it.written) =
                    (it.told | claim.told, it.read | claim.read, it.written | claim.written)
            }
            None => self.by_tree.push(claim),
        }
    }

    /// All that have `claim`'s key, among others.
    pub fn in_row_of(&self, claim: &Claim) -> impl Iterator<Item = &Claim> {
        let last = self.last_by_row.get(&claim.row()).copied();
        std::iter::successors(last, |&at| self.earlier[at]).map(|at| &self.all[at])
    }

    /// Stands for all that could meet `claim`.
    pub fn near<'a>(&'a self, claim: &'a Claim) -> impl Iterator<Item = &'a Claim> {
        let elsewhere =
            self.by_tree.iter().filter(|it| it.table == claim.table && !claim.key.is_in(it.key.root));
        self.in_row_of(claim).chain(elsewhere)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::claim::{Columns, Key, Table};

    fn random_claim(random: &mut SmallRng) -> Claim {
        let kinds =
            [Columns::NONE, Columns::EXISTENCE, Columns::numbered(0), Columns::numbered(1), Columns::ALL];
        let [told, read, written] = [(); 3].map(|()| kinds[random.random_range(0..kinds.len())]);
        let parts = Vec::from_iter((0..random.random_range(0..3)).map(|_| random.random_range(0..3)));
        let (table, key) = (Table(random.random_range(0..2)), Key::new(random.random_range(1..3), parts));
        Claim { table, key, told, read, written, is_wide: random.random_bool(0.2) }
    }

    #[test]
    fn the_index_finds_what_a_search_of_all_would() {
        let relations: [fn(&Claim, &Claim) -> bool; 4] = [
            Claim::is_spoiled_by,
            |claim, own| own.is_spoiled_by(claim),
            Claim::may_lead_to,
            |claim, own| own.shows_values() && own.read.meets(claim.read) && claim.shares_rows_with(own),
        ];
        let mut random = SmallRng::seed_from_u64(1);
        for round in 0..20_000 {
            let mut held = Held::default();
            (0..round % 9).for_each(|_| held.push(random_claim(&mut random)));
            let claim = random_claim(&mut random);
            for holds in relations {
                let found = held.near(&claim).any(|own| holds(&claim, own));
                assert_eq!(
                    found,
                    held.all().iter().any(|own| holds(&claim, own)),
                    "{claim:?} {:?}",
                    held.all()
                );
            }
        }
    }

    #[test]
    fn a_claim_is_compared_with_few_of_many() {
        let row = |id| Claim { key: Key::new(2, [id]), ..Claim::on(Table(1)) };
        let mut held = Held::default();
        (0..256).for_each(|id| held.push(row(id)));
        assert_eq!([7, 300].map(|id| held.near(&row(id)).count()), [1, 0]);
    }
}
