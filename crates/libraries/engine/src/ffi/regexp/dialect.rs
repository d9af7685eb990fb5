//! Finds where a pattern means something else here than in sqlean, which uses PCRE. Such a call is refused.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{
    AssertionKind, Ast, ClassSet, ClassSetItem, Flag, Flags, Literal, LiteralKind, RepetitionKind,
    SpecialLiteralKind,
};

use crate::ffi::SqliteError;
use crate::vector::refusal;

/// The start of the name of each group that [`LastLineFeed::Matters`] adds.
pub const MARK: &str = "tidewell_line_feed_";

/// In PCRE, `$` also matches before a line feed that ends the text, and a multi-line `^` doesn't match after it.
pub enum LastLineFeed {
    Harmless,
    /// The dialects differ if a match of this pattern has one of the added groups.
    Matters(String),
    /// More may follow a `$`, so no search can tell.
    MayMatter,
}

pub fn two_meanings(what: &str, cure: &str) -> SqliteError {
    refusal(format!(
        "{what} means one thing in Rust's regular expressions and another in sqlean's: write {cure}"
    ))
}

/// Fails if the dialects differ on any text.
pub fn compare(pattern: &str) -> Result<LastLineFeed, SqliteError> {
    let tree = Parser::new().parse(pattern).map_err(super::invalid)?;
    let mut walk = Walk::default();
    walk.visit(&tree, true)?;
    let mut marked = pattern.to_owned();
    for &at in walk.anchors.iter().rev() {
        let anchor = match &pattern[at..=at] {
            "$" => format!(r"(?:(?<{MARK}{at}>\n)\z|\z)"),
            _ => format!(r"(?:(?<{MARK}{at}>\z)|^)"),
        };
        marked.replace_range(at..=at, &anchor);
    }
    Ok(match () {
        () if walk.has_inner_end => LastLineFeed::MayMatter,
        () if !walk.anchors.is_empty() => LastLineFeed::Matters(marked),
        () => LastLineFeed::Harmless,
    })
}

#[derive(Default)]
struct Walk {
    is_multi_line: bool,
    has_inner_end: bool,
    /// Where each other `$` is, outside multi-line mode, and each `^` inside it.
    anchors: Vec<usize>,
}

impl Walk {
    /// `is_last` says that a match ends with this part.
    fn visit(&mut self, part: &Ast, is_last: bool) -> Result<(), SqliteError> {
        match part {
            Ast::Flags(set) => self.set(&set.flags),
            Ast::Literal(literal) => check_literal(literal)?,
            Ast::ClassBracketed(class) => match &class.kind {
                ClassSet::Item(item) => check_item(item)?,
                ClassSet::BinaryOp(_) => {
                    return Err(two_meanings("&&, -- or ~~ in a class", "each with a backslash"));
                }
            },
            Ast::Assertion(assertion) => match assertion.kind {
                AssertionKind::WordBoundaryStartAngle | AssertionKind::WordBoundaryEndAngle => {
                    return Err(two_meanings(r"\< or \>", r"< or >, or \b for the edge of a word"));
                }
                AssertionKind::StartLine if self.is_multi_line => {
                    self.anchors.push(assertion.span.start.offset)
                }
                AssertionKind::EndLine if !self.is_multi_line && is_last => {
                    self.anchors.push(assertion.span.start.offset)
                }
                AssertionKind::EndLine => self.has_inner_end |= !self.is_multi_line,
                _ => {}
            },
            Ast::Repetition(repetition) => {
                if repetition.op.kind == RepetitionKind::OneOrMore
                    && matches!(*repetition.ast, Ast::Repetition(_))
                {
                    return Err(two_meanings("+ after a repetition", "the repetition alone, or in a group"));
                }
                self.visit(&repetition.ast, false)?;
            }
            Ast::Group(group) => {
                let was_multi_line = self.is_multi_line;
                group.flags().into_iter().for_each(|flags| self.set(flags));
                self.visit(&group.ast, is_last)?;
                self.is_multi_line = was_multi_line;
            }
            Ast::Alternation(all) => all.asts.iter().try_for_each(|part| self.visit(part, is_last))?,
            Ast::Concat(all) => {
                for (number, part) in (1..).zip(&all.asts) {
                    self.visit(part, is_last && number == all.asts.len())?;
                }
            }
            Ast::Empty(_) | Ast::Dot(_) | Ast::ClassUnicode(_) | Ast::ClassPerl(_) => {}
        }
        Ok(())
    }

    fn set(&mut self, flags: &Flags) {
        self.is_multi_line = flags.flag_state(Flag::MultiLine).unwrap_or(self.is_multi_line);
    }
}

fn check_literal(literal: &Literal) -> Result<(), SqliteError> {
    match literal.kind {
        LiteralKind::Special(SpecialLiteralKind::VerticalTab) => {
            Err(two_meanings(r"\v", r"\x0B, or [\n-\r]"))
        }
        _ => Ok(()),
    }
}

fn check_item(item: &ClassSetItem) -> Result<(), SqliteError> {
    match item {
        ClassSetItem::Literal(literal) => check_literal(literal),
        ClassSetItem::Bracketed(_) => Err(two_meanings("[ in a class", r"\[, or one class")),
        ClassSetItem::Union(all) => all.items.iter().try_for_each(check_item),
        _ => Ok(()),
    }
}
