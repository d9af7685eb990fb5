//! Matching a request's arguments to a statement's parameters.

use std::collections::BTreeMap;

use tidewell_hrana::{Error, Stmt, code};

use super::statement::Statement;

/// Every parameter needs an argument, and every argument a parameter.
pub fn bind(statement: &mut Statement, Stmt { args, named_args, .. }: &Stmt) -> Result<(), Error> {
    let invalid = |message: String| Err(Error::new(code::ARGS_INVALID, message));
    if !args.is_empty() && !named_args.is_empty() {
        return Err(Error::new(
            code::ARGS_BOTH_POSITIONAL_AND_NAMED,
            "arguments are either all positional or all named",
        ));
    }
    let count = statement.parameter_count();
    if args.len() > count || args.len() < count && named_args.is_empty() && !statement.is_explain() {
        let is_named = |index| statement.parameter_name(index).is_some_and(|name| !name.starts_with('?'));
        let cure = if args.is_empty() && (0..count).any(is_named) {
            ". An embedded replica of @libsql/client leaves named arguments out, so give it positional ones"
        } else {
            ""
        };
        return invalid(format!(
            "the statement has {count} parameters, but {} arguments were given{cure}",
            args.len()
        ));
    }
    args.iter().enumerate().try_for_each(|(index, arg)| statement.bind(index, arg))?;
    if named_args.is_empty() {
        return Ok(());
    }
    let mut given: BTreeMap<_, _> =
        named_args.iter().map(|arg| (arg.name.as_str(), (&arg.value, false))).collect();
    for index in 0..count {
        let name = statement.parameter_name(index).unwrap_or_default();
        // A bare name matches whichever sigil the SQL uses.
        let key = if given.contains_key(name.as_str()) { Some(name.as_str()) } else { name.get(1..) };
        match key.and_then(|key| given.get_mut(key)) {
            Some((value, is_used)) => {
                statement.bind(index, value)?;
                *is_used = true;
            }

            None if name.is_empty() => {
                return invalid(format!("no argument was given for parameter {}", index + 1));
            }
            None => return invalid(format!("no argument was given for parameter {name}")),
        }
    }
    match given.iter().find(|(_, (_, is_used))| !is_used) {
        Some((name, _)) => invalid(format!("the statement has no parameter named {name}")),
        None => Ok(()),
    }
}
