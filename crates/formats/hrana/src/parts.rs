//! What a request will take to hold, told before it is parsed. A part can take two bytes to send and a hundred to hold.

/// About what a parsed object or array takes, apart from its text.
pub const PART_BYTES: usize = 64;
/// More than 32 MiB of statements with conditions and arguments have.
const PARTS_MAX: usize = 2_000_000;
/// A count this low needn't be exact.
const PARTS_FEW: usize = 256;

/// At least as many as a JSON request's objects and arrays. Refuses one that has too many.
pub fn json_parts(json: &[u8]) -> Result<usize, String> {
    let opens = |byte: u8| matches!(byte, b'{' | b'[');
    let most = json.iter().filter(|byte| opens(**byte)).count();
    if most <= PARTS_FEW {
        return Ok(most);
    }
    let (mut parts, mut in_text, mut bytes) = (0, false, json.iter());
    while let Some(&byte) = bytes.next() {
        match byte {
            b'"' => in_text = !in_text,
            b'\\' => _ = bytes.next(),
            _ => parts += usize::from(!in_text && opens(byte)),
        }
    }
    if parts > PARTS_MAX {
        return Err(format!("it has more than {PARTS_MAX} statements, values and other parts"));
    }
    Ok(parts)
}

#[test]
fn brackets_in_text_are_no_parts() {
    let item = r#"{"a":["{[\"{\\"]},"#;
    assert_eq!(json_parts(item.repeat(1000).as_bytes()), Ok(2000));
    assert!(json_parts(item.repeat(PARTS_MAX / 2 + 1).as_bytes()).is_err());
}
