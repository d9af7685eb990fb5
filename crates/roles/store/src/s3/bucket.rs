//! The calls on a whole bucket: listing, and deleting many keys.

use std::fmt::Write as _;

use anyhow::Result;
use data_encoding::BASE64;
use md5::{Digest, Md5};
use quick_xml::escape::escape;
use serde::Deserialize;

use super::{Call, Refusal, describe};
use crate::faults::wait_until;
use crate::objects::Change;

/// In a page of a listing, and in one deletion.
const KEYS_MAX: usize = 1000;

impl Call<'_> {
    pub(super) async fn delete_many(&mut self, bucket: &str) -> Result<()> {
        #[derive(Deserialize)]
        struct Delete {
            #[serde(rename = "Object")]
            objects: Vec<Named>,
        }
        #[derive(Deserialize)]
        struct Named {
            #[serde(rename = "Key")]
            key: String,
        }
        let body = self.connection.read_whole_body().await?;
        let Delete { objects } =
            quick_xml::de::from_reader(&body[..]).or(Err(Refusal(400, "MalformedXML")))?;
        if self.request.header("content-md5") != Some(&BASE64.encode(&Md5::digest(&body))) {
            return Err(Refusal(400, "BadDigest").into());
        }
        if objects.len() > KEYS_MAX {
            return Err(Refusal(400, "MalformedXML").into());
        }
        let keys = objects.iter().map(|named| format!("{bucket}/{}", named.key)).collect();
        self.change(Change::Delete { keys }).await?;
        let deleted = |named: &Named| format!("<Deleted><Key>{}</Key></Deleted>", escape(&named.key));
        let deleted: String = objects.iter().map(deleted).collect();
        self.send_xml(200, &format!("<DeleteResult>{deleted}</DeleteResult>")).await
    }

    pub(super) async fn list(&mut self, bucket: &str) -> Result<()> {
        let request = self.request;
        let full = |key: Option<&str>| format!("{bucket}/{}", key.unwrap_or_default());
        let prefix = full(request.parameter("prefix"));
        // As in a bucket that has never been versioned, each object is its only version.
        let (result, entry, version, next) = match request.parameter("versions").is_some() {
            true => ("ListVersionsResult", "Version", "<VersionId>null</VersionId>", "NextKeyMarker"),
            false => ("ListBucketResult", "Contents", "", "NextContinuationToken"),
        };
        let starts = ["continuation-token", "start-after", "key-marker"];
        let mut after = full(starts.into_iter().find_map(|name| request.parameter(name)));
        let delimiter = request.parameter("delimiter").filter(|delimiter| !delimiter.is_empty());
        let limit = request.parameter("max-keys").and_then(|limit| limit.parse().ok());
        let limit =
            limit.into_iter().chain(self.store.injector.current().listed_keys_max).fold(KEYS_MAX, Ord::min);
        let shown = |key: &str| escape(&key[bucket.len() + 1..]).into_owned();

        let (mut contents, mut folders, mut count) = (String::new(), String::new(), 0);
        let astray = request.parameter("start-after").is_some() && !after.starts_with(&prefix);
        let (mut truncated, mut resume) =
            (false, !(astray && self.store.injector.current().lists_as_seaweedfs));
        // A scan stops at each common prefix, and the next starts beyond all its keys.
        while std::mem::take(&mut resume) {
            self.store.objects.scan(&prefix, &after.clone(), |key, object| {
                truncated = count == limit;
                if truncated {
                    return false;
                }
                count += 1;
                if let Some(end) = delimiter.and_then(|d| Some(key[prefix.len()..].find(d)? + d.len())) {
                    let folder = &key[..prefix.len() + end];
                    folders +=
                        &format!("<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>", shown(folder));
                    (after, resume) = (format!("{folder}{}", char::MAX), true);
                } else {
                    let (name, size, fields) =
                        (shown(key), object.size, describe(object).unwrap_or_default());
                    contents +=
                        &format!("<{entry}><Key>{name}</Key>{version}<Size>{size}</Size>{fields}</{entry}>");
                    after = key.into();
                }
                !resume
            })?;
        }
        let mut xml = format!("<KeyCount>{count}</KeyCount><IsTruncated>{truncated}</IsTruncated>");
        if truncated {
            write!(xml, "<{next}>{}</{next}>", shown(&after))?;
        }
        wait_until(self.due).await;
        self.send_xml(200, &format!("<{result}>{xml}{contents}{folders}</{result}>")).await
    }
}
