//! Has the store check a large upload by its CRC-64, which takes a thirtieth of the time that its MD5 does.
//!
//! A store that doesn't know the header ignores it, and would then check nothing. So uploads carry their MD5 until this
//! store has passed a trial, and only a process that uploads much holds one.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crc_fast::{CrcAlgorithm, Digest};
use data_encoding::BASE64;
use parking_lot::Mutex;

use super::{HASH_IN_PLACE_BYTES_MAX, Request, S3};
use crate::backend::{Attempt, Fault, Payload};
use crate::http::CRC_HEADER;

const TRIAL_KEY: &str = "probes/checksum";
/// A trial comes after each so many bytes, until one gives a verdict.
const TRIAL_AFTER_BYTES: u64 = 32 << 20;
/// One upload waits for it.
const TRIAL_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Trust {
    verdict: Mutex<Option<bool>>,
    hashed_bytes: AtomicU64,
}

impl Trust {
    pub fn covers(&self, payload: &Payload) -> bool {
        payload.length() > HASH_IN_PLACE_BYTES_MAX && *self.verdict.lock() == Some(true)
    }
}

fn crc_of(payload: &Payload) -> String {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    payload.pieces.iter().for_each(|piece| digest.update(piece));
    BASE64.encode(&digest.finalize().to_be_bytes())
}

impl S3 {
    /// Gives whether the store's answer repeats the CRC.
    async fn send_with_crc(
        &self,
        key: &str,
        payload: &Payload,
        crc: &str,
        patience: Duration,
    ) -> Attempt<bool> {
        let (payload, header) = (Some(payload), Some((CRC_HEADER, crc)));
        let answer = self
            .send(Request { method: "PUT", key, header, payload, ..Request::default() }, patience)
            .await?;
        let is_repeated = answer.crc.as_deref() == Some(crc);
        answer.bytes().await.map(|page| is_repeated && page.trim_ascii().is_empty())
    }

    pub(super) async fn put_with_crc(&self, key: &str, payload: &Payload, patience: Duration) -> Attempt<()> {
        match self.send_with_crc(key, payload, &crc_of(payload), patience).await {
            // Something else may be answering now.
            Ok(false) | Err(Fault::Refused(_)) => {
                *self.trust.verdict.lock() = None;
                self.put_with_md5(key, payload, patience).await
            }
            outcome => outcome.map(drop),
        }
    }

    /// The store must refuse bytes that have changed, and bytes that are missing, and must take the right ones.
    pub(super) async fn try_crc_if_due(&self, upload: &Payload) {
        let bytes = Some(upload.length()).filter(|&bytes| bytes > HASH_IN_PLACE_BYTES_MAX).unwrap_or(0);
        let since_trial = self.trust.hashed_bytes.fetch_add(bytes, Relaxed) % TRIAL_AFTER_BYTES + bytes;
        if since_trial < TRIAL_AFTER_BYTES || self.trust.verdict.lock().is_some() {
            return;
        }
        let [right, changed, missing] = ["right", "wrong", ""].map(|text| Payload::new(vec![text.into()]));
        let crc = &crc_of(&right);
        let send = |payload| self.send_with_crc(TRIAL_KEY, payload, crc, TRIAL_TIME_MAX);
        let trial = async { tokio::join!(send(&right), send(&changed), send(&missing)) };
        let verdict = match tokio::time::timeout(TRIAL_TIME_MAX, trial).await {
            Ok((Ok(true), Err(Fault::Refused(_)), Err(Fault::Refused(_)))) => true,
            Ok((Ok(false) | Err(Fault::Refused(_)), ..) | (_, Ok(_), _) | (.., Ok(_))) => false,
            _ => return,
        };
        tracing::info!(checks_crc = verdict, "tried the store's check of uploads by CRC-64");
        *self.trust.verdict.lock() = Some(verdict);
    }
}
