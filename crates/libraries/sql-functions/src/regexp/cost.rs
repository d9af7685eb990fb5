//! What a pattern's classes take to compile, read from its syntax tree.
//!
//! The limit on a program's size doesn't bound that. To ignore case, the compiler first visits each character of each class.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{self, Ast, ClassPerlKind, ClassSet, ClassSetItem, Flag};

const ALL_OF_UNICODE: u64 = char::MAX as u64 + 1;
const WORD_CHARACTERS: u64 = 160_000;
/// Digits, spaces and the classes of ASCII have fewer.
const FEW_CHARACTERS: u64 = 1000;

#[derive(Default)]
struct Tally {
    /// It stays set to the pattern's end, which can only overstate the work.
    ignores_case: bool,
    visits: u64,
}

/// At most how many characters the compiler visits. It visits none if the pattern doesn't parse.
pub(super) fn work_of_classes(pattern: &str) -> u64 {
    let Ok(tree) = Parser::new().parse(pattern) else { return 0 };
    let mut tally = Tally::default();
    tally.walk(&tree);
    tally.visits
}

impl Tally {
    /// The parser limits how deep this goes.
    fn walk(&mut self, tree: &Ast) {
        let ignores_case = |flags: &ast::Flags| flags.flag_state(Flag::CaseInsensitive) == Some(true);
        match tree {
            Ast::Flags(set) => self.ignores_case |= ignores_case(&set.flags),
            Ast::Group(group) => {
                self.ignores_case |= group.flags().is_some_and(ignores_case);
                self.walk(&group.ast);
            }
            Ast::Repetition(repeated) => self.walk(&repeated.ast),
            Ast::Alternation(all) => all.asts.iter().for_each(|it| self.walk(it)),
            Ast::Concat(all) => all.asts.iter().for_each(|it| self.walk(it)),
            Ast::ClassUnicode(_) if self.ignores_case => _ = self.fold(ALL_OF_UNICODE),
            Ast::ClassBracketed(class) if self.ignores_case => _ = self.set(&class.kind),
            _ => {}
        }
    }

    /// This and the next two give at most how many characters their class has.
    fn fold(&mut self, width: u64) -> u64 {
        let width = width.min(ALL_OF_UNICODE);
        self.visits += width;
        width
    }

    fn set(&mut self, set: &ClassSet) -> u64 {
        let width = match set {
            ClassSet::Item(item) => self.item(item),
            ClassSet::BinaryOp(both) => self.set(&both.lhs) + self.set(&both.rhs),
        };
        self.fold(width)
    }

    fn item(&mut self, item: &ClassSetItem) -> u64 {
        let (width, is_negated) = match item {
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) => (1, false),
            ClassSetItem::Range(range) => (u64::from(range.end.c) - u64::from(range.start.c) + 1, false),
            ClassSetItem::Ascii(class) => (FEW_CHARACTERS, class.negated),
            ClassSetItem::Perl(class) if class.kind == ClassPerlKind::Word => {
                (WORD_CHARACTERS, class.negated)
            }
            ClassSetItem::Perl(class) => (FEW_CHARACTERS, class.negated),
            ClassSetItem::Unicode(_) => (self.fold(ALL_OF_UNICODE), false),
            ClassSetItem::Bracketed(class) => (self.set(&class.kind), class.negated),
            ClassSetItem::Union(union) => (union.items.iter().map(|item| self.item(item)).sum(), false),
        };
        if is_negated { ALL_OF_UNICODE } else { width }
    }
}

#[test]
fn only_wide_classes_that_ignore_case_are_costly() {
    for pattern in [r"(?i)[\S]", r"(?xi:[^\D])", r"(?i)\p{Any}", r"(?i)[a[^b]]", r"(?i)[\x00-\x{10FFFF}--a]"]
    {
        assert!(work_of_classes(pattern) >= ALL_OF_UNICODE, "{pattern}");
    }
    for pattern in [r"[\S]", r"(?i)\S", r"(?-i)\p{Any}", r"(?i)[^a-z\d]", r"\(?i\)[\S]"] {
        assert!(work_of_classes(pattern) < 2 * FEW_CHARACTERS, "{pattern}");
    }
}
