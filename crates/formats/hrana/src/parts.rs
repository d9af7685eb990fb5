//! What a request will take to hold, told before it is parsed. A part can take two bytes to send and a hundred to hold.

/// About what a parsed object or array takes, apart from its text.
pub const PART_BYTES: usize = 64;
/// More than 32 MiB of statements with conditions and arguments have.
const PARTS_MAX: usize = 2_000_000;
/// A count this low needn't be exact. Nor need one up to the second, in a body that weighs half as much.
const PARTS_FEW: usize = 256;
const PARTS_FEW_IN_LONG_BODY: usize = 8192;

/// At least as many as a JSON request's objects and arrays. Refuses one that has too many.
pub fn json_parts(json: &[u8]) -> Result<usize, String> {
    let opens = |byte: u8| matches!(byte, b'{' | b'[');
    // Sums that fit in a byte compile to vector instructions.
    let count = |chunk: &[u8]| chunk.iter().fold(0u8, |sum, &byte| sum.wrapping_add(opens(byte).into()));
    let most: usize = json.chunks(192).map(count).map(usize::from).sum();
    if most <= (2 * json.len() / PART_BYTES).clamp(PARTS_FEW, PARTS_FEW_IN_LONG_BODY) {
        return Ok(most);
    }
    let (mut parts, mut in_text, mut rest) = (0, false, json);
    while let Some(&byte) = rest.split_off_first() {
        match byte {
            b'"' => in_text = !in_text,
            b'\\' => _ = rest.split_off_first(),
            _ if in_text => rest = &rest[memchr::memchr2(b'"', b'\\', rest).unwrap_or(rest.len())..],
            _ => parts += usize::from(opens(byte)),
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
