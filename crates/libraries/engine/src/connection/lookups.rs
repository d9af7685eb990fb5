//! The keys that a statement looks up, from its bytecode. With its arguments they make [`Routes`].

use std::collections::BTreeMap;

use tidewell_hrana::{Stmt, Value};
use tidewell_sql_text as sql;
use tidewell_sqlite_file::KeyPart;

use super::bytecode::{Instruction, argument_at, explain};
use crate::connection::Connection;
use crate::prefetch::{Descent, Key, Order, Routes, RowOfEntry, Ties};

/// A longer statement isn't worth preparing twice.
const SQL_BYTES_MAX: usize = 4096;
const LOOKUPS_MAX: usize = 16;
/// A longer value is taken for content and not a key.
const KEY_BYTES_MAX: usize = 512;
/// The rest of a key is taken for unknown. A column can be in an index 2,000 times.
const KEY_PARTS_MAX: usize = 8;

/// These descend a tree on the statement's own account. Others go from an index's entry to its row.
const SEEKS: [&str; 9] =
    ["SeekRowid", "SeekGE", "SeekGT", "SeekLE", "SeekLT", "NotExists", "Found", "Rewind", "Last"];
const INSERT_SEARCHES: [&str; 5] = ["NoConflict", "IdxInsert", "Found", "NotFound", "NotExists"];
/// With these, a program may read any number of rows.
const LOOPS: [&str; 7] = ["Next", "Prev", "VNext", "Count", "Yield", "Gosub", "RowSetRead"];
/// The common instructions that set the register in their second operand, and in their third.
const SET_SECOND: [&str; 13] = [
    "Integer", "Int64", "String8", "Variable", "Null", "Real", "Blob", "Rowid", "IdxRowid", "NewRowid",
    "Copy", "SCopy", "IntCopy",
];
const SET_THIRD: [&str; 10] = [
    "Column",
    "VColumn",
    "Function",
    "PureFunc",
    "Add",
    "Subtract",
    "Multiply",
    "Divide",
    "Remainder",
    "Concat",
];

#[derive(Default)]
pub struct Lookups {
    all: Vec<Lookup>,
    /// Of the parameters that are part of a key, by their indexes.
    names: BTreeMap<usize, String>,
    /// It reads one row by a unique key. Each of its pages is named by the one before, so a scout could only follow.
    pub is_one_row: bool,
    /// It inserts one row, and its routes go into every tree that it searches.
    pub is_plain_insert: bool,
    /// It changes one row that it finds by a key, and no index.
    pub is_plain_update: bool,
    /// The roots of the trees that it will read from end to end, once it has begun, and whether backwards.
    pub whole_trees: Vec<(u32, bool)>,
    /// The root of the table at whose end it puts a row that is given no rowid.
    pub appends_to: Option<u32>,
}

struct Lookup {
    root: u32,
    key: Vec<(Source, Order)>,
    ties: Ties,
    row: Option<RowOfEntry>,
    purpose: Purpose,
    /// So many parts of its key are the same in every row that it finds. Another would be the end of a range.
    equal_parts: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Purpose {
    Read,
    /// To put an entry into an index.
    Place,
}

/// Where a register's value comes from.
enum Source {
    Constant(Key),
    Parameter(i64),
    Field { cursor: i64, field: usize },
    Unknown,
}

impl Lookups {
    pub fn of(connection: &Connection, text: &str) -> Self {
        let sql = (text.len() <= SQL_BYTES_MAX).then(|| sql::statements(text).next()).flatten();
        let explained = sql.and_then(|sql| explain(connection, sql));
        let Some((statement, all)) = explained else { return Self::default() };
        // Triggers' programs follow, with registers of their own.
        let own = Program(all.chunk_by(|_, next| next.name != "Init").next().unwrap_or_default());
        let count = |names: &[&str]| all.iter().filter(|it| names.contains(&&*it.name)).count();
        let seeks = (0..own.0.len()).filter_map(|at| Some((at, own.ties(at)?))).take(4 * LOOKUPS_MAX);
        let searches = (0..own.0.len()).filter(|&at| INSERT_SEARCHES.contains(&&*own.0[at].name));
        let searches: Vec<_> = searches.take(LOOKUPS_MAX).collect();
        let lookups = Vec::from_iter(seeks.filter_map(|(at, ties)| own.lookup(at, ties)).take(LOOKUPS_MAX));
        let indexes = lookups.iter().flat_map(|it| &it.key).filter_map(|(source, _)| match source {
            Source::Parameter(number) => usize::try_from(*number - 1).ok(),
            _ => None,
        });
        Self {
            names: indexes.filter_map(|index| Some((index, statement.parameter_name(index)?))).collect(),
            is_plain_update: count(&LOOPS) + count(&["Program", "IdxInsert", "IdxDelete", "VUpdate"]) == 0
                && count(&["Insert"]) == 1
                && count(&SEEKS) == 1
                && !lookups.is_empty(),
            is_plain_insert: count(&LOOPS) + count(&["Program", "Delete", "IdxDelete", "VUpdate"]) == 0
                && (1..LOOKUPS_MAX / 2).contains(&searches.len())
                && !statement.is_readonly()
                && searches.iter().all(|&at| own.lookup(at, Ties::Unknown).is_some()),
            all: lookups,
            is_one_row: statement.is_readonly() && count(&SEEKS) == 1 && count(&LOOPS) == 0,
            whole_trees: (0..own.0.len()).filter_map(|at| own.whole_tree(at)).take(LOOKUPS_MAX).collect(),
            appends_to: (0..own.0.len()).find_map(|at| own.appended_table(at)),
        }
    }

    pub fn routes(&self, stmt: &Stmt) -> Routes {
        self.routes_by(|index| argument_at(stmt, index, || self.names.get(&index)))
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let of_part = |part: &(Source, Order)| match &part.0 {
            Source::Constant(key) => size_of_val(part) + key.bytes(),
            _ => size_of_val(part),
        };
        let of_lookup = |it: &Lookup| size_of_val(it) + it.key.iter().map(of_part).sum::<usize>();
        let names = self.names.values().map(|name| size_of::<(usize, String)>() + name.len());
        size_of::<Self>() + self.all.iter().map(of_lookup).chain(names).sum::<usize>()
    }

    /// The root of each tree that it looks into by a key, and why.
    pub(super) fn trees(&self) -> impl Iterator<Item = (u32, Purpose)> {
        self.all.iter().map(|lookup| (lookup.root, lookup.purpose))
    }

    /// The values with which every row begins that one of [`Self::trees`] finds, as far as they are known.
    pub(super) fn equal_key(&self, lookup: usize, stmt: &Stmt) -> impl Iterator<Item = Key> {
        let Lookup { key, equal_parts, .. } = &self.all[lookup];
        let argument = |index| argument_at(stmt, index, || self.names.get(&index));
        key.iter().take(*equal_parts).map_while(move |(source, _)| source.key(argument))
    }

    /// `argument` gives each parameter's value, counting from zero.
    pub fn routes_by<'a>(&self, argument: impl Fn(usize) -> Option<&'a Value>) -> Routes {
        let part = |(source, order): &(Source, Order)| Some((source.key(&argument)?, *order));
        let descent = |lookup: &Lookup| {
            let key: Vec<_> = lookup.key.iter().map_while(part).collect();
            let ties = if key.len() == lookup.key.len() { lookup.ties } else { Ties::Unknown };
            (!key.is_empty()).then(|| (lookup.root, Descent { key, ties, row: lookup.row.clone() }))
        };
        Routes(self.all.iter().filter_map(descent).collect())
    }
}

impl Source {
    fn key<'a>(&self, argument: impl Fn(usize) -> Option<&'a Value>) -> Option<Key> {
        match self {
            Self::Constant(key) => Some(key.clone()),
            Self::Parameter(number) => key_of(argument(usize::try_from(number - 1).ok()?)?),
            _ => None,
        }
    }
}

pub(super) fn key_of(value: &Value) -> Option<Key> {
    let part = match value {
        Value::Integer(number) => KeyPart::Integer(*number),
        // JavaScript's clients send every number so.
        Value::Float(number) if number.fract() == 0.0 => KeyPart::Integer(*number as i64),
        Value::Text(text) if text.len() <= KEY_BYTES_MAX => KeyPart::Text(text.as_bytes()),
        Value::Blob(bytes) if bytes.len() <= KEY_BYTES_MAX => KeyPart::Blob(bytes),
        _ => return None,
    };
    Some(part.into())
}

struct Program<'a>(&'a [Instruction]);

impl Program<'_> {
    /// The tree's root, if the instruction counts its rows, or begins a loop over them that nothing can leave.
    fn whole_tree(&self, at: usize) -> Option<(u32, bool)> {
        let [cursor, end, _] = self.0[at].operands;
        // Any second operand may be a jump. A subroutine comes back, unless it reaches a limit.
        let may_leave = |it: &Instruction| it.operands[1] >= end && it.name != "Gosub";
        let has_limit = || self.0.iter().any(|it| it.name == "DecrJumpZero");
        let is_whole = match &*self.0[at].name {
            "Count" => true,
            "Rewind" | "Last" => {
                let body = self.0.get(at + 1..usize::try_from(end).ok()?)?;
                let has_subroutine = body.iter().any(|it| it.name == "Gosub" || it.name == "Yield");
                !(body.iter().any(may_leave) || has_subroutine && has_limit())
            }
            _ => false,
        };
        let opens = |it: &&Instruction| it.name.starts_with("Open") && it.operands[0] == cursor;
        let open = is_whole.then(|| self.0[..at].iter().rfind(opens))??;
        let [_, root, schema] = open.operands;
        let is_stored = schema == 0 && ["OpenRead", "OpenWrite"].contains(&&*open.name);
        Some((root.try_into().ok().filter(|_| is_stored)?, self.0[at].name == "Last"))
    }

    /// The table's root, if the instruction looks for its last rowid.
    fn appended_table(&self, at: usize) -> Option<u32> {
        let Instruction { name, operands: [cursor, ..], .. } = &self.0[at];
        Some((name == "NewRowid").then(|| self.tree(at, *cursor))??.0)
    }

    /// `None` unless the instruction descends a tree by a key.
    fn ties(&self, at: usize) -> Option<Ties> {
        match &*self.0[at].name {
            "SeekGE" | "SeekLT" => Some(Ties::First),
            "SeekGT" | "SeekLE" => Some(Ties::Last),
            "SeekRowid" | "NotExists" | "Found" | "NotFound" | "NoConflict" | "IdxInsert" => {
                Some(Ties::Unknown)
            }
            _ => None,
        }
    }

    fn lookup(&self, at: usize, ties: Ties) -> Option<Lookup> {
        let (root, key) = self.key(at)?;
        let is_known = matches!(key.first()?.0, Source::Constant(_) | Source::Parameter(_));
        let row = matches!(&*self.0[at].name, "SeekGE" | "SeekLE").then(|| self.row(at)).flatten();
        let purpose = if self.0[at].name == "IdxInsert" { Purpose::Place } else { Purpose::Read };
        // A search for equal keys checks each entry against the same registers, straight after its seek.
        let check = self.0.get(at + 1).filter(|next| next.name.starts_with("Idx") && ties != Ties::Unknown);
        let equal_parts = match check.and_then(|check| check.detail.parse().ok()) {
            Some(parts) => parts,
            None => key.len() - usize::from(ties != Ties::Unknown),
        };
        is_known.then_some(Lookup { root, key, ties, row, purpose, equal_parts })
    }

    /// The root of the tree that an instruction descends, and its key.
    fn key(&self, at: usize) -> Option<(u32, Vec<(Source, Order)>)> {
        let Instruction { operands: [cursor, _, first], detail, .. } = &self.0[at];
        let (root, orders) = self.tree(at, *cursor)?;
        let registers = (*first..).take(detail.parse().unwrap_or(1));
        let part = |(register, order): (i64, Option<Order>)| match order {
            Some(order) => (self.source(at, register), order),
            None => (Source::Unknown, Order::default()),
        };
        let known = (0..).zip(orders).map(|(number, order)| order.filter(|_| number < KEY_PARTS_MAX));
        Some((root, registers.zip(known).take(KEY_PARTS_MAX + 1).map(part).collect()))
    }

    /// A cursor's root, and the order of each of its key's columns, where that is a known one.
    fn tree(&self, at: usize, cursor: i64) -> Option<(u32, Vec<Option<Order>>)> {
        let opens = |it: &&Instruction| it.operands[0] == cursor && it.name.contains("Open");
        let Instruction { name, operands: [_, root, schema], detail } = self.0[..at].iter().rfind(opens)?;
        let order = |column: &str| {
            let collation = column.trim_start_matches('-');
            let order = Order { is_descending: collation != column, folds_case: collation == "NOCASE" };
            matches!(collation, "" | "B" | "NOCASE").then_some(order)
        };
        // An index is described as in `k(3,-B,NOCASE,)`.
        let orders = match detail.strip_prefix("k(") {
            Some(columns) => columns.trim_end_matches(')').split(',').skip(1).map(order).collect(),
            None => vec![Some(Order::default())],
        };
        (matches!(&**name, "OpenRead" | "OpenWrite") && *schema == 0)
            .then_some((u32::try_from(*root).ok()?, orders))
    }

    /// The row to which the program goes from the entry that an instruction finds.
    fn row(&self, seek: usize) -> Option<RowOfEntry> {
        let index = self.0[seek].operands[0];
        let leaves = |&at: &usize| matches!(&*self.0[at].name, "DeferredSeek" | "NotFound");
        let at = (seek + 1..self.0.len()).find(leaves)?;
        let Instruction { name, operands: [from, _, table], .. } = &self.0[at];
        if name == "DeferredSeek" {
            return Some(RowOfEntry {
                root: self.tree(at, *table).filter(|_| *from == index)?.0,
                fields: Vec::new(),
            });
        }
        let (root, key) = self.key(at)?;
        let field = |(source, order)| match source {
            Source::Field { cursor, field } if cursor == index => Some((field, order)),
            _ => None,
        };
        Some(RowOfEntry { root, fields: key.into_iter().map(field).collect::<Option<_>>()? })
    }

    /// Goes by what last set the register. Constants are set at the program's end, which runs first.
    fn source(&self, mut at: usize, mut register: i64) -> Source {
        const COPIES_MAX: usize = 3;
        for _ in 0..=COPIES_MAX {
            let sets = |&at: &usize| {
                let Instruction { name, operands: [_, second, third], .. } = &self.0[at];
                *second == register && SET_SECOND.contains(&&**name)
                    || *third == register && SET_THIRD.contains(&&**name)
            };
            let Some(setter) = (at..self.0.len()).chain(0..at).rfind(sets) else { break };
            let Instruction { name, operands: [first, second, _], detail } = &self.0[setter];
            let constant = match &**name {
                "Copy" | "SCopy" | "IntCopy" => {
                    (at, register) = (setter, *first);
                    continue;
                }
                "Variable" => return Source::Parameter(*first),
                "Column" => return Source::Field { cursor: *first, field: *second as usize },
                "Integer" => Some(Key::Integer(*first)),
                "Int64" => detail.parse().ok().map(Key::Integer),
                "String8" if detail.len() <= KEY_BYTES_MAX => Some(KeyPart::Text(detail.as_bytes()).into()),
                _ => None,
            };
            return constant.map_or(Source::Unknown, Source::Constant);
        }
        Source::Unknown
    }
}
