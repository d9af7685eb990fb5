use super::*;

const SAMPLE: &str = r#"
    const LENGTH: usize = 16;
    const UNUSED: usize = 1;
    type Nonce = [u8; LENGTH];
    /// A comment.
    #[derive(Clone, Serialize, Deserialize)]
    struct Ask { from: u64, until: u64, nonce: Nonce, #[serde(skip)] note: String }
    #[derive(serde::Serialize)]
    enum Command { Create(u32), Delete }
    struct Private { count: i8 }
    crate::calls! { 0x0101: Ask => Answer<Vec<u16>>; }
    impl Notice for Ask { const METHOD: u16 = 0x0102; }
    impl Format for Ask { const NAME: &str = "question"; const MAGIC: [u8; 4] = *b"TWas"; const VERSION: u16 = 3; }
    impl Serialize for Private { fn serialize(&self, to: S) { self.count.serialize(to) } }
    stored::extras! {
        /// A comment.
        7 => home: Option<NodeName>,
    }
"#;

/// The sample after an edit, with its record from before.
fn edited(from: &str, to: &str) -> Tree {
    let sources = |text: String| [("formats/wire/src/lib.rs".into(), text)].into();
    let lock = "name = \"openraft\"\nversion = \"0.10.2\"";
    let mut tree =
        Tree { sources: sources(SAMPLE.into()), lock: lock.into(), records: [].into(), newest: Version(6) };
    record(&mut tree, "");
    assert!(SAMPLE.contains(from) || lock.contains(from), "{from}");
    Tree { sources: sources(SAMPLE.replace(from, to)), lock: lock.replace(from, to), ..tree }
}

/// Adds the record that the check asks for.
fn record(tree: &mut Tree, comment: &str) {
    let asked = tree.check().unwrap_err();
    tree.records.insert(tree.newest, comment.to_owned() + asked.split_once('\n').unwrap().1);
}

#[test]
fn nothing_has_changed_without_a_new_version() {
    Tree::read().check().unwrap_or_else(|advice| panic!("{advice}"));
}

#[test]
fn each_change_of_bytes_is_found() {
    for (from, to) in [
        ("until: u64", "until: u32"),
        ("until: u64", "until: u64, more: bool"),
        ("from: u64, until: u64", "until: u64, from: u64"),
        ("#[serde(skip)]", ""),
        ("= 16", "= 32"),
        ("[u8; LENGTH]", "Vec<u8>"),
        ("Create(u32), Delete", "Delete, Create(u32)"),
        ("Delete", "Delete, Rename"),
        ("0x0101", "0x0103"),
        ("0x0102", "0x0103"),
        ("Vec<u16>", "u16"),
        ("TWas", "TWat"),
        ("= 3", "= 4"),
        ("self.count", "(self.count, 0)"),
        ("7 =>", "8 =>"),
        ("Option<NodeName>", "NodeName"),
        ("struct Private", "#[derive(Deserialize)] struct Private"),
        ("0.10.2", "0.11.0"),
    ] {
        assert!(edited(from, to).check().expect_err(from).contains("Raise `Version::NEWEST`"));
    }
}

#[test]
fn other_edits_pass() {
    for (from, to) in [
        ("A comment", "Another"),
        ("Clone, ", ""),
        ("struct Ask { from", "pub struct Ask {\n pub from"),
        ("UNUSED: usize = 1", "UNUSED: usize = 2"),
        ("question", "request"),
    ] {
        assert_eq!(edited(from, to).check(), Ok(()));
    }
}

#[test]
fn a_new_version_may_add_a_shape_but_must_explain_a_removal() {
    let check = |to, comment| {
        let mut tree = Tree { newest: Version(7), ..edited("Delete", to) };
        record(&mut tree, comment);
        tree.check()
    };
    assert_eq!(check("Delete, Rename", ""), Ok(()));
    assert!(check("Erase", "").unwrap_err().contains("needs a `#` line"));
    assert_eq!(check("Erase", "# Only its name changes.\n"), Ok(()));
}
