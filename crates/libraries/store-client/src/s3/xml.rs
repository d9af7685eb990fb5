//! S3's XML. A status of 200 proves nothing: S3 sends it before a long call has finished, and an error or nothing at
//! all may follow. So a call has succeeded only if the whole of its own result is there.

use quick_xml::escape::escape;
use serde::Deserialize;

use crate::backend::{Fault, Part};

/// By the name of the root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
pub(super) enum Document {
    #[serde(rename = "InitiateMultipartUploadResult")]
    Created {
        upload_id: String,
    },
    #[serde(rename = "CompleteMultipartUploadResult")]
    Completed {},
    #[serde(rename = "CopyObjectResult")]
    Copied {},
    #[serde(rename = "ListBucketResult")]
    Listed {
        #[serde(default)]
        contents: Vec<Object>,
        #[serde(default)]
        is_truncated: bool,
        next_continuation_token: Option<String>,
    },
    #[serde(rename = "DeleteResult")]
    Deleted {
        #[serde(default, rename = "$value")]
        entries: Vec<Entry>,
    },
    #[serde(rename = "ListVersionsResult")]
    Versions {
        #[serde(default, rename = "$value")]
        entries: Vec<Entry>,
    },
    Error(Error),
}

/// An element of a document whose lists are interleaved.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
pub(super) enum Entry {
    Deleted {
        #[serde(default)]
        delete_marker: bool,
    },
    Error(Error),
    Version(Version),
    DeleteMarker(Version),
    IsTruncated(bool),
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    #[serde(other)]
    Other,
}

#[derive(Clone, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Version {
    pub key: String,
    pub version_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Object {
    pub key: String,
    pub size: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(super) struct Error {
    pub code: String,
    message: String,
}

impl Document {
    pub fn parse(body: &[u8]) -> Option<Self> {
        quick_xml::de::from_reader(body.trim_ascii()).ok()
    }
}

impl Error {
    pub fn fault(&self, status: u16) -> Fault {
        let said = format!("it answered {status} {:.100} {:.300}", self.code, self.message);
        let said = said.trim_end().to_owned();
        match (status, &*self.code) {
            (429, _) => Fault::Throttled,
            // MinIO has SlowDownRead and SlowDownWrite.
            (_, code) if code.starts_with("SlowDown") => Fault::Throttled,
            (_, "NoSuchKey" | "NoSuchVersion" | "NoSuchUpload" | "NoSuchBucket") => Fault::Missing,
            (_, "InvalidObjectState") => Fault::Archived,
            (416, _) => Fault::CutShort,
            // A proxy with no route to the store answers 404 too.
            (404 | 408, _) | (_, "RequestTimeout") => Fault::Failed(said),
            (300..=499 | 501, _) => Fault::Refused(said),
            _ => Fault::Failed(said),
        }
    }
}

pub(super) fn completion(parts: &[Part]) -> String {
    let part = |(number, Part { tag, .. }): (u32, &Part)| {
        format!("<Part><PartNumber>{number}</PartNumber><ETag>{}</ETag></Part>", escape(tag))
    };
    document("CompleteMultipartUpload", (1..).zip(parts).map(part).collect())
}

/// Not quiet, since only the full result tells of a marker.
pub(super) fn deletion(objects: &[Version]) -> String {
    let object = |Version { key, version_id }: &Version| {
        let version = version_id.as_ref().map(|id| format!("<VersionId>{}</VersionId>", escape(id)));
        format!("<Object><Key>{}</Key>{}</Object>", escape(key), version.unwrap_or_default())
    };
    document("Delete", objects.iter().map(object).collect())
}

fn document(root: &str, content: String) -> String {
    format!(r#"<{root} xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{content}</{root}>"#)
}
