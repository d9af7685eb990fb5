//! Boils down a JSON body that has been refused for its size, so that each request in it can still be answered.
//!
//! A client that gets too few results takes that for a broken connection, and Knex never makes another.

use bytes::Bytes;
use tidewell_hrana::json_parts;
use tokio::time::timeout;

use super::{Bodies, LINGER_TIME, Lingering, Payer, chew};

const TEXT_BYTES_MAX: usize = 256;
/// The baton's key, and the baton.
const WHOLE_TEXTS: usize = 2;
/// The body, its requests, and one of them.
const SHALLOW_DEPTH: usize = 3;
const BYTES_MAX: usize = 4 << 20;

/// The JSON so far, in which each long text is empty.
#[derive(Default)]
struct Skeleton {
    bytes: Vec<u8>,
    ended_texts: usize,
    text: Option<Text>,
    /// The objects and arrays inside each request of a pipeline are empty too.
    is_shallow: bool,
    depth: usize,
}

struct Text {
    start: usize,
    is_long: bool,
    is_in_escape: bool,
}

impl Skeleton {
    fn push(&mut self, byte: u8) {
        let depth = self.depth;
        match &mut self.text {
            None if byte == b'"' => {
                self.text = Some(Text { start: self.bytes.len() + 1, is_long: false, is_in_escape: false });
            }
            None if matches!(byte, b'{' | b'[') => self.depth += 1,
            None if matches!(byte, b'}' | b']') => self.depth = depth.saturating_sub(1),
            None => {}
            Some(text) if byte == b'"' && !text.is_in_escape => {
                (self.text, self.ended_texts) = (None, self.ended_texts + 1);
            }
            Some(text) => {
                text.is_in_escape = byte == b'\\' && !text.is_in_escape;
                text.is_long |=
                    self.ended_texts >= WHOLE_TEXTS && self.bytes.len() == text.start + TEXT_BYTES_MAX;
                if text.is_long {
                    return self.bytes.truncate(text.start);
                }
            }
        }
        if !self.is_shallow || depth.min(self.depth) <= SHALLOW_DEPTH {
            self.bytes.push(byte);
        }
    }

    /// Gives whether there is room for more.
    fn extend(&mut self, chunk: &[u8]) -> bool {
        self.bytes.len() < BYTES_MAX
            && chew(chunk.len(), || {
                chunk.iter().all(|byte| {
                    self.push(*byte);
                    self.bytes.len() < BYTES_MAX
                })
            })
    }
}

impl Bodies {
    /// For a body that begins with its baton. The result is cut short too if the rest is slow, or finds no room.
    pub async fn skeleton(&self, payer: Payer, start: Bytes, mut rest: Lingering) -> Bytes {
        let (mut skeleton, mut pace) = (Skeleton::default(), self.pace());
        let mut shallow = Skeleton { is_shallow: true, ..Skeleton::default() };
        let reading = async {
            let mut chunk = start;
            while skeleton.extend(&chunk) | shallow.extend(&chunk) {
                let _charge = self.charge_if_large(payer, skeleton.bytes.len() + shallow.bytes.len()).ok()?;
                chunk = pace.next(&mut rest).await.ok()??;
            }
            Some(())
        };
        timeout(LINGER_TIME, reading).await.ok();
        let fits = skeleton.bytes.len() < BYTES_MAX
            && chew(skeleton.bytes.len(), || json_parts(&skeleton.bytes).is_ok());
        if fits { skeleton } else { shallow }.bytes.into()
    }
}

#[test]
fn long_texts_are_emptied_wherever_their_escapes_fall_but_the_baton_is_kept() {
    use serde_json::json;

    let baton = "b".repeat(1000);
    for length in TEXT_BYTES_MAX - 8..TEXT_BYTES_MAX + 8 {
        let long = "x".repeat(length) + "\"\\é]}\\\"\\";
        let body =
            |text: &str| format!(r#"{{"baton":"{baton}","requests":{}}}"#, json!([text, "a\"b", text]));
        let mut skeleton = Skeleton::default();
        assert!(skeleton.extend(body(&long).as_bytes()));
        assert_eq!(skeleton.bytes, body("").as_bytes());
    }
}
