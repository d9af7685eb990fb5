//! What a query's bytecode tells the scout that a run can't, since a made-up row leads nowhere.
//!
//! - How many rows it wants. Made-up rows join to nothing, so SQLite itself would never reach the `LIMIT`.
//! - Which trees it will come to. If many rows are each about to look something up in a tree of few parts, they will
//!   need most of those parts, and the whole tree may as well be fetched while the rows are.

use std::f64::consts::LN_2;

use tidewell_core::PageNo;
use tidewell_engine::{Connection, Instruction, Snapshot, argument, existing, explain};
use tidewell_hrana::{Stmt, Value};
use tidewell_sqlite_file::Interior;

/// How many pages a statement may miss in one pass.
pub const WINDOW_MIN: usize = 64;
/// With these, a row of the answer is not one row of the loops.
const GATHERING: [&str; 4] = ["AggStep", "Sort", "SorterSort", "OpenAutoindex"];
/// With these, some of the rows that are tried may be dropped.
const TESTS: [&str; 11] = ["Eq", "Ne", "Lt", "Le", "Gt", "Ge", "If", "IfNot", "NotNull", "Found", "NotFound"];
/// Fewer rows than this are too few to say that a tree will be needed.
const ROWS_FOR_WHOLE_TREES_MIN: usize = 8;
const DEPTH_MAX: usize = 8;

#[derive(Default)]
pub struct QueryHints {
    /// How many rows are worth trying at first.
    pub rows: Option<usize>,
    /// The roots of the trees that it opens.
    roots: Vec<u32>,
    /// The most parts that a tree fetched whole may have. Set once many rows wait, and `roots` then has only the trees
    /// still to come.
    width: Option<usize>,
}

impl QueryHints {
    pub fn of(connection: &Connection, sql: &str, stmt: &Stmt) -> Option<Self> {
        let (explain, program) = explain(connection, sql)?;
        let argument = |number| match argument(&explain, stmt, number)? {
            Value::Float(float) => Some(*float as i64),
            value => value.as_integer(),
        };
        let in_main = named(&program, "OpenRead").filter(|[.., schema]| *schema == 0);
        let mut roots: Vec<_> = in_main.filter_map(|[_, root, _]| root.try_into().ok()).collect();
        roots.sort_unstable();
        roots.dedup();
        Some(Self { rows: rows_to_try(&program, argument), roots, width: None })
    }

    pub fn roots(&self) -> impl Iterator<Item = PageNo> {
        self.roots.iter().copied().map(PageNo)
    }

    /// The pages to ask for in the trees that a run has yet to reach, given how many it missed.
    pub fn pages_ahead(
        &mut self,
        real: &dyn Snapshot,
        missed: usize,
        was_reached: impl Fn(u32) -> bool,
    ) -> Vec<PageNo> {
        if self.width.is_none() && missed >= ROWS_FOR_WHOLE_TREES_MIN {
            // So many lookups are likely to need half of a tree of this many parts.
            self.width =
                Some((self.rows.unwrap_or(0).clamp(missed, WINDOW_MIN.max(missed)) as f64 / LN_2) as usize);
            self.roots.retain(|root| !was_reached(*root));
        }
        let Some(width) = self.width else { return Vec::new() };
        self.roots.iter().flat_map(|root| whole_tree(real, *root, width)).collect()
    }
}

fn named<'a>(program: &'a [Instruction], name: &'a str) -> impl Iterator<Item = [i64; 3]> {
    program.iter().filter(move |it| it.name == name).map(|it| it.operands)
}

/// `None` unless the program stops as soon as it has given a known number of rows.
fn rows_to_try(program: &[Instruction], argument: impl Fn(i64) -> Option<i64>) -> Option<usize> {
    let value_of = |register: i64| {
        let loading = |name| named(program, name).find(|[_, target, _]| *target == register);
        let value = loading("Integer").map(|[value, ..]| value);
        usize::try_from(value.or_else(|| argument(loading("Variable")?[0]))?).ok()
    };
    let is_counted = |pair: &&[Instruction]| pair[0].name == "ResultRow" && pair[1].name == "DecrJumpZero";
    let counter = program.windows(2).find(is_counted)?[1].operands[0];
    let offset = named(program, "OffsetLimit").find(|[limit, ..]| *limit == counter);
    let rows = value_of(counter)?.saturating_add(offset.map_or(Some(0), |[.., offset]| value_of(offset))?);
    let has =
        |names: &[&str]| program.iter().any(|it| names.contains(&&*it.name) && it.operands[0] != counter);
    // Finding out that there weren't enough would cost a whole chain of trips.
    (!has(&GATHERING)).then(|| if has(&TESTS) { rows.saturating_mul(2).saturating_add(4) } else { rows })
}

/// The missing pages of a tree's levels of up to `width` pages. A page server fetches a lowest interior page's leaves
/// together, so one of them is asked for too: from the middle, since the ends may have come with the wake.
fn whole_tree(real: &dyn Snapshot, root: u32, width: usize) -> Vec<PageNo> {
    let mut wanted = Vec::new();
    let mut image = |page: u32| {
        let page = existing(real, page)?;
        real.cached(page).or_else(|| {
            wanted.push(page);
            None
        })
    };
    let mut level = vec![root];
    for _ in 0..DEPTH_MAX {
        let parents: Vec<_> = level.iter().filter_map(|&page| Interior::new(page, &image(page)?)).collect();
        let Some(last) = parents.last() else { break };
        let children = parents.iter().map(Interior::child_count).sum::<usize>();
        if children * level.len() > width * parents.len() {
            // The right edge comes with a wake, so it costs nothing to look at.
            let edge = last.child(last.child_count() - 1);
            if edge.is_some_and(|page| image(page).is_some_and(|edge| !Interior::is_one(page, &edge))) {
                parents
                    .iter()
                    .filter_map(|parent| parent.child(parent.child_count() / 2))
                    .for_each(|page| _ = image(page));
            }
            break;
        }
        level = parents.iter().flat_map(Interior::children).collect();
    }
    wanted
}
