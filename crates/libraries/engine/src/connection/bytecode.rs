//! Lists a statement's program, for those that guess which pages it will read.

use tidewell_hrana::{Stmt, Value};
use tidewell_sqlite::{Charge, Statement};

use crate::connection::Connection;

pub struct Instruction {
    pub name: String,
    pub operands: [i64; 3],
    /// Its fourth operand, as SQLite shows it.
    pub detail: String,
}

/// A statement's program, and a statement that has its parameters.
pub fn explain(connection: &Connection, sql: &str) -> Option<(Statement, Vec<Instruction>)> {
    let mut explain = Statement::prepare(connection.handle(), &format!("EXPLAIN {sql}")).ok()?;
    let (mut program, mut bytes, mut memory) = (Vec::new(), 0, Charge::default());
    while explain.step().ok()? {
        let (operands, detail) = ([2, 3, 4].map(|column| explain.integer(column)), explain.text(5));
        // The list doubles as it grows.
        bytes += 3 * size_of::<Instruction>() + detail.as_ref().map_or(0, String::len);
        memory.set(bytes).ok()?;
        program.push(Instruction { name: explain.text(1)?, operands, detail: detail.unwrap_or_default() });
    }
    Some((explain, program))
}

/// The value of a parameter, which counts from one.
pub fn argument<'a>(statement: &Statement, stmt: &'a Stmt, number: i64) -> Option<&'a Value> {
    let index = usize::try_from(number - 1).ok()?;
    argument_at(stmt, index, || statement.parameter_name(index))
}

/// The same from zero, for a parameter that may have a name.
pub(super) fn argument_at<N: AsRef<str>>(
    stmt: &Stmt,
    index: usize,
    name: impl FnOnce() -> Option<N>,
) -> Option<&Value> {
    stmt.args.get(index).or_else(|| {
        let name = name()?;
        let name = name.as_ref();
        Some(&stmt.named_args.iter().find(|arg| arg.name == name || arg.name == name[1..])?.value)
    })
}
