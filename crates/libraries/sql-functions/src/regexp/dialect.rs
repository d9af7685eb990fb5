//! Finds where a pattern means something else here than in sqlean, which uses PCRE. Such a call is refused.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{
    AssertionKind, Ast, ClassAsciiKind, ClassSet, ClassSetItem, ClassUnicode, ClassUnicodeKind, Flag, Flags,
    Literal, LiteralKind, RepetitionKind, SpecialLiteralKind,
};
use tidewell_sqlite::{SqliteError, refusal};

use super::classes::Classes;

/// The start of the name of each group that [`LastLineFeed::Matters`] adds.
pub const MARK: &str = "tidewell_line_feed_";

/// In PCRE, `$` also matches before a line feed that ends the text, and a multi-line `^` doesn't match after it.
#[derive(Default)]
pub enum LastLineFeed {
    #[default]
    Harmless,
    /// The dialects differ if a match of this pattern has one of the added groups.
    Matters(String),
    /// More may follow a `$`, so no search can tell.
    MayMatter,
}

/// The texts on which the dialects may differ.
#[derive(Default)]
pub struct Differences {
    pub last_line_feed: LastLineFeed,
    /// A class such as `[:alpha:]` has only ASCII here.
    pub beyond_ascii: bool,
    pub classes: Classes,
}

pub fn two_meanings(what: &str, cure: &str) -> SqliteError {
    refusal(format!(
        "{what} means one thing in Rust's regular expressions and another in sqlean's: write {cure}"
    ))
}

/// Fails if the dialects differ on any text.
pub fn compare(pattern: &str) -> Result<Differences, SqliteError> {
    let tree = Parser::new().parse(pattern).map_err(super::invalid)?;
    let mut walk = Walk { pattern, ..Walk::default() };
    walk.visit(&tree, true)?;
    let mut marked = pattern.to_owned();
    for &at in walk.anchors.iter().rev() {
        let anchor = match &pattern[at..=at] {
            "$" => format!(r"(?:(?<{MARK}{at}>\n)\z|\z)"),
            _ => format!(r"(?:(?<{MARK}{at}>\z)|^)"),
        };
        marked.replace_range(at..=at, &anchor);
    }
    let last_line_feed = match () {
        () if walk.has_inner_end => LastLineFeed::MayMatter,
        () if !walk.anchors.is_empty() => LastLineFeed::Matters(marked),
        () => LastLineFeed::Harmless,
    };
    Ok(Differences { last_line_feed, beyond_ascii: walk.has_posix_class, classes: walk.classes })
}

#[derive(Clone, Copy, Default)]
struct Modes {
    is_multi_line: bool,
    ignores_case: bool,
    ignores_spaces: bool,
    is_ascii: bool,
}

#[derive(Default)]
struct Walk<'a> {
    pattern: &'a str,
    modes: Modes,
    classes: Classes,
    has_posix_class: bool,
    has_inner_end: bool,
    /// Where each other `$` is, outside multi-line mode, and each `^` inside it.
    anchors: Vec<usize>,
}

impl Walk<'_> {
    /// `is_last` says that a match ends with this part.
    fn visit(&mut self, part: &Ast, is_last: bool) -> Result<(), SqliteError> {
        if !self.modes.is_ascii || matches!(part, Ast::Literal(_)) {
            self.classes.note(self.pattern, part, self.modes.ignores_case);
        }
        match part {
            Ast::Flags(set) => self.set(&set.flags),
            Ast::Literal(literal) => check_literal(literal)?,
            Ast::ClassBracketed(class)
                if self.modes.ignores_spaces
                    && self.pattern[class.span.start.offset..class.span.end.offset]
                        .contains(|it: char| it.is_whitespace() || it == '#') =>
            {
                return Err(two_meanings("a space or # in a class under (?x)", r"\x20 or \x23"));
            }
            Ast::ClassBracketed(class) => match &class.kind {
                ClassSet::Item(item) => self.check_item(item)?,
                ClassSet::BinaryOp(_) => {
                    return Err(two_meanings("&&, -- or ~~ in a class", "each with a backslash"));
                }
            },
            Ast::Assertion(assertion) => match assertion.kind {
                AssertionKind::WordBoundaryStartAngle | AssertionKind::WordBoundaryEndAngle => {
                    return Err(two_meanings(r"\< or \>", r"< or >, or \b for the edge of a word"));
                }
                AssertionKind::WordBoundaryStart
                | AssertionKind::WordBoundaryEnd
                | AssertionKind::WordBoundaryStartHalf
                | AssertionKind::WordBoundaryEndHalf => {
                    return Err(two_meanings(r"\b{...}", r"\b"));
                }
                AssertionKind::StartLine if self.modes.is_multi_line => {
                    self.anchors.push(assertion.span.start.offset)
                }
                AssertionKind::EndLine if !self.modes.is_multi_line && is_last => {
                    self.anchors.push(assertion.span.start.offset)
                }
                AssertionKind::EndLine => self.has_inner_end |= !self.modes.is_multi_line,
                _ => {}
            },
            Ast::Repetition(repetition) => {
                if repetition.op.kind == RepetitionKind::OneOrMore
                    && matches!(*repetition.ast, Ast::Repetition(_))
                {
                    return Err(two_meanings("+ after a repetition", "the repetition alone, or in a group"));
                }
                let counts = &self.pattern[repetition.op.span.start.offset..repetition.op.span.end.offset];
                if counts.split_once('}').is_some_and(|(inside, _)| inside.contains(char::is_whitespace)) {
                    return Err(two_meanings("a space between { and }", "none there"));
                }
                self.visit(&repetition.ast, false)?;
            }
            Ast::Group(group) => {
                let outer = self.modes;
                group.flags().into_iter().for_each(|flags| self.set(flags));
                self.visit(&group.ast, is_last)?;
                self.modes = outer;
            }
            Ast::Alternation(all) => all.asts.iter().try_for_each(|part| self.visit(part, is_last))?,
            Ast::Concat(all) => {
                for (number, part) in (1..).zip(&all.asts) {
                    self.visit(part, is_last && number == all.asts.len())?;
                }
            }
            Ast::ClassUnicode(class) => self.check_property(class)?,
            Ast::Empty(_) | Ast::Dot(_) | Ast::ClassPerl(_) => {}
        }
        Ok(())
    }

    fn set(&mut self, flags: &Flags) {
        let Modes { is_multi_line, ignores_case, ignores_spaces, is_ascii } = &mut self.modes;
        *is_ascii = !flags.flag_state(Flag::Unicode).unwrap_or(!*is_ascii);
        for (flag, mode) in [
            (Flag::MultiLine, is_multi_line),
            (Flag::CaseInsensitive, ignores_case),
            (Flag::IgnoreWhitespace, ignores_spaces),
        ] {
            *mode = flags.flag_state(flag).unwrap_or(*mode);
        }
    }

    fn check_item(&mut self, item: &ClassSetItem) -> Result<(), SqliteError> {
        match item {
            ClassSetItem::Literal(literal) => check_literal(literal),
            ClassSetItem::Bracketed(_) => Err(two_meanings("[ in a class", r"\[, or one class")),
            ClassSetItem::Union(all) => all.items.iter().try_for_each(|item| self.check_item(item)),
            ClassSetItem::Unicode(class) => self.check_property(class),
            ClassSetItem::Ascii(class) => {
                self.has_posix_class |= !matches!(class.kind, ClassAsciiKind::Ascii | ClassAsciiKind::Xdigit);
                self.check_case(matches!(class.kind, ClassAsciiKind::Lower | ClassAsciiKind::Upper))
            }
            ClassSetItem::Empty(_) | ClassSetItem::Range(_) | ClassSetItem::Perl(_) => Ok(()),
        }
    }

    fn check_property(&self, class: &ClassUnicode) -> Result<(), SqliteError> {
        self.check_case(
            matches!(&class.kind, ClassUnicodeKind::Named(name) if ["Ll", "Lu", "Lt"].contains(&&**name)),
        )
    }

    fn check_case(&self, is_of_one_case: bool) -> Result<(), SqliteError> {
        if is_of_one_case && self.modes.ignores_case {
            return Err(two_meanings("a class of one case under (?i)", "the class in (?-i:...)"));
        }
        Ok(())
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
