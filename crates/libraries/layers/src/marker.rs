//! No listing shows an unfinished multipart upload, so a small object, its *marker*, stands for it from before it has
//! any bytes. Whoever deletes the marker aborts the upload.
//!
//! The upload's id is the marker's content. It can't be in the key: MinIO's ids are long, and it allows 255 bytes
//! between two slashes.

use data_encoding::HEXLOWER;

const SUFFIX: &str = ".parts";

pub(crate) fn marker(key: &str) -> String {
    format!("{key}{SUFFIX}")
}

/// The key that a marker stands for. The empty markers of earlier releases also give the id, which follows in hex.
pub(crate) fn marked(marker: &str) -> Option<(&str, Option<Vec<u8>>)> {
    match marker.split_once(SUFFIX)? {
        (key, "") => Some((key, None)),
        (key, id) => Some((key, Some(HEXLOWER.decode(id.strip_prefix('-')?.as_bytes()).ok()?))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markers_of_both_forms_are_recognized() {
        assert_eq!(marked(&marker("db/1/2-3")), Some(("db/1/2-3", None)));
        assert_eq!(marked("db/1/2-3.parts-6964"), Some(("db/1/2-3", Some(b"id".to_vec()))));
        assert_eq!(marked("db/1/2-3"), None);
    }
}
