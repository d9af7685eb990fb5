//! Finds the shapes in source files. Comments, visibility and other derives are no part of one.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, TokenTree};
use quote::ToTokens;
use syn::visit::{self, Visit};
use syn::{Attribute, Fields, File, ImplItem, Item, ItemImpl, ItemMacro};
use tidewell_core::checksum;

/// The derives of serde and prost.
const DERIVES: [&str; 5] = ["Serialize", "Deserialize", "Message", "Oneof", "Enumeration"];

#[derive(Default)]
pub struct Shapes {
    /// Each with its crate.
    found: BTreeSet<(String, String)>,
    /// The crate, name and shape of each type alias and constant. It counts once a shape of that crate names it.
    aliases: Vec<(String, String, String)>,
    crate_name: String,
    /// Only its methods and envelopes count.
    is_outward: bool,
}

impl Shapes {
    pub fn add(&mut self, crate_name: &str, file: &File, is_outward: bool) {
        (self.crate_name, self.is_outward) = (crate_name.into(), is_outward);
        self.visit_file(file);
    }

    pub fn finish(self) -> impl Iterator<Item = String> {
        let Self { mut found, aliases: mut unnamed, .. } = self;
        loop {
            let names: BTreeSet<_> = found
                .iter()
                .flat_map(|(home, shape)| words(shape).map(move |word| (&**home, word)))
                .collect();
            let named: Vec<_> =
                unnamed.extract_if(.., |(home, name, _)| names.contains(&(home, name))).collect();
            if named.is_empty() {
                return found.into_iter().map(|(home, shape)| format!("{home}: {shape}"));
            }
            found.extend(named.into_iter().map(|(home, _, shape)| (home, shape)));
        }
    }

    fn record(&mut self, shape: String) {
        self.found.insert((self.crate_name.clone(), shape));
    }

    fn record_impl(&mut self, item: &ItemImpl) {
        let Some(name) = item.trait_.as_ref().and_then(|(_, path, _)| path.segments.last()) else { return };
        let (name, of) = (name.ident.to_string(), text(&item.self_ty));
        let is_encoder = ["Serialize", "Deserialize", "Visitor"].contains(&&*name) && !self.is_outward;
        if !is_encoder && !["Call", "Notice", "Format"].contains(&&*name) {
            return;
        }
        let part = |part: &ImplItem| match part {
            ImplItem::Const(it) if it.ident != "NAME" && it.ident != "CALLERS" => Some(text(&it.expr)),
            ImplItem::Type(it) => Some(text(&it.ty)),
            ImplItem::Fn(it) if is_encoder && it.sig.ident != "expecting" => {
                Some(format!("{} {}", it.sig.ident, digest(&it.block)))
            }
            _ => None,
        };
        let parts: Vec<_> = item.items.iter().filter_map(part).collect();
        self.record(format!("{of} is {name}: {}", parts.join(", ")));
    }

    fn record_macro(&mut self, item: &ItemMacro) {
        let name = item.ident.as_ref().or(item.mac.path.segments.last().map(|it| &it.ident));
        let name = name.expect("a macro has a name").to_string();
        match &*name {
            // The definitions of those below.
            _ if item.ident.is_some() => {
                let body = text(&item.mac.tokens);
                if name == "extras" || words(&body).any(|word| word == "Call" || DERIVES.contains(&word)) {
                    self.record(format!("{name}! is {}", digest(&item.mac.tokens)));
                }
            }
            "calls" | "extras" => {
                // A line begins with a number, which is the only literal outside brackets.
                let mut lines = Vec::<Vec<_>>::new();
                for token in item.mac.tokens.clone() {
                    if matches!(token, TokenTree::Literal(_)) {
                        lines.push(Vec::new());
                    }
                    if let Some(line) = lines.last_mut() {
                        line.push(token);
                    }
                }
                for mut line in lines {
                    // Who may call is no part of a message's bytes.
                    let is_from =
                        |token: &TokenTree| matches!(token, TokenTree::Ident(word) if word == "from");
                    if let Some(from) = line.iter().position(is_from).filter(|_| name == "calls") {
                        line.drain(from - 1..line.len() - 1);
                    }
                    self.record(format!("{name}! {}", text(&quote::quote!(#(#line)*))));
                }
            }
            "counter" | "random_id" | "declare_raft_types" => {
                self.record(format!("{name}! {}", text(&item.mac.tokens)))
            }
            _ => {}
        }
    }
}

impl Visit<'_> for Shapes {
    fn visit_item(&mut self, item: &Item) {
        let is_encoded = |attributes: &[Attribute]| {
            let mut derives = attributes.iter().filter(|it| it.path().is_ident("derive"));
            !self.is_outward && derives.any(|it| words(&text(it)).any(|word| DERIVES.contains(&word)))
        };
        let home = self.crate_name.clone();
        match item {
            Item::Mod(it) if it.attrs.iter().any(|it| text(it) == "#[cfg(test)]") => return,
            Item::Struct(it) if is_encoded(&it.attrs) => {
                self.record(format!(
                    "{}{}{}{}",
                    it.ident,
                    text(&it.generics),
                    fields(&it.fields),
                    options(&it.attrs)
                ));
            }
            Item::Enum(it) if is_encoded(&it.attrs) => {
                let name = format!("{}{}{}", it.ident, text(&it.generics), options(&it.attrs));
                for (place, case) in it.variants.iter().enumerate() {
                    let number = case.discriminant.as_ref().map(|(_, it)| format!(" = {}", text(it)));
                    let rest = fields(&case.fields) + &number.unwrap_or_default() + &options(&case.attrs);
                    self.record(format!("{name} case {place:02} {}{rest}", case.ident));
                }
            }
            Item::Impl(it) => self.record_impl(it),
            Item::Macro(it) => self.record_macro(it),
            Item::Type(it) if !self.is_outward => {
                let shape = format!("{}{} = {}", it.ident, text(&it.generics), text(&it.ty));
                self.aliases.push((home, it.ident.to_string(), shape));
            }
            // It stands for a layout that is written by hand, whose own test has its bytes.
            Item::Const(it) if text(&it.expr).contains("b\"TW") => {
                self.record(format!("magic {}", text(&it.expr)))
            }
            Item::Const(it) if !self.is_outward => {
                let shape = format!("{} = {}", it.ident, text(&it.expr));
                self.aliases.push((home, it.ident.to_string(), shape));
            }
            _ => {}
        }
        visit::visit_item(self, item);
    }
}

/// Their names count, since two fields of one type could change places.
fn fields(fields: &Fields) -> String {
    let each = fields.iter().map(|field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
        name + &text(&field.ty) + &options(&field.attrs)
    });
    format!("({})", each.collect::<Vec<_>>().join(", "))
}

fn options(attributes: &[Attribute]) -> String {
    let own = attributes.iter().filter(|it| it.path().is_ident("serde") || it.path().is_ident("prost"));
    own.map(|it| format!(" {}", text(it))).collect()
}

fn digest(code: &impl ToTokens) -> String {
    format!("{:08x}", checksum(text(code).as_bytes()))
}

/// Leaves out comments, and every space but those between words.
fn text(code: &impl ToTokens) -> String {
    let mut line = String::new();
    for token in code.to_token_stream() {
        let next = match token {
            TokenTree::Group(group) => match (group.delimiter(), text(&group.stream())) {
                (Delimiter::Bracket, inner) if inner.starts_with("doc=") => {
                    line.pop();
                    continue;
                }
                (Delimiter::Bracket, inner) => format!("[{inner}]"),
                (Delimiter::Brace, inner) => format!("{{{inner}}}"),
                (_, inner) => format!("({inner})"),
            },
            token => token.to_string(),
        };
        if line.ends_with(is_in_word) && next.starts_with(is_in_word) {
            line.push(' ');
        }
        line += &next;
    }
    line
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter| !is_in_word(letter))
}
