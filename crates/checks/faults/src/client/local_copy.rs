//! A local copy of a database, kept as the published clients keep theirs, but in memory.

use std::collections::BTreeSet;

use prost::Message;
use reqwest::Response;

use super::{Client, accept, malformed, parse, position, send};
use crate::record::Failure;

pub const PAGE_BYTES: usize = 4096;
const FRAME_BYTES: usize = 24 + PAGE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protocol {
    Frames,
    PullUpdates,
}

#[derive(Clone)]
pub struct LocalCopy {
    pub protocol: Protocol,
    pub file: Vec<u8>,
    /// As the server named it, with the last pages that were applied.
    pub position: u64,
    pub generation: u64,
    pub frames: usize,
    pub request: PullRequest,
    /// How many it has been sent in all, without padding.
    pub pages_received: usize,
    /// What [`history_of`] gave just before its first pull, if that was recorded.
    pub made_in: String,
}

#[derive(Clone, Message)]
pub struct PullRequest {
    #[prost(string, tag = 2)]
    pub wanted_revision: String,
    #[prost(string, tag = 3)]
    pub held_revision: String,
    #[prost(uint32, tag = 4)]
    pub wait_ms: u32,
    #[prost(bytes, tag = 5)]
    pub only: Vec<u8>,
}

#[derive(Message)]
struct Header {
    #[prost(string, tag = 1)]
    revision: String,
    #[prost(uint32, tag = 2)]
    page_count: u32,
}

#[derive(Message)]
struct Page {
    #[prost(uint32, tag = 1)]
    index: u32,
    #[prost(bytes, tag = 2)]
    bytes: Vec<u8>,
}

impl LocalCopy {
    pub fn both() -> [Self; 2] {
        [Protocol::Frames, Protocol::PullUpdates].map(Self::new)
    }

    pub fn new(protocol: Protocol) -> Self {
        let (file, request, made_in) = Default::default();
        Self { protocol, file, position: 0, generation: 0, frames: 0, request, pages_received: 0, made_in }
    }

    /// One that fails may have applied some commits.
    pub async fn pull(&mut self, client: &Client, name: &str) -> Result<(), Failure> {
        match self.protocol {
            Protocol::Frames => {
                while self.ask_for_frames(client, name).await? {}
                Ok(())
            }
            Protocol::PullUpdates => self.pull_updates(client, name).await,
        }
    }

    /// One step of a pull. Says whether another must follow.
    pub async fn ask_for_frames(&mut self, client: &Client, name: &str) -> Result<bool, Failure> {
        let get = |path: &str| client.request("GET", &format!("/db/{name}/{path}"));
        if self.generation == 0 {
            let generation = number(send(get("info")).await?, "current_generation").await?;
            let response = send(get(&format!("export/{generation}"))).await?;
            let position = position(&response).unwrap_or(0);
            self.file = response.bytes().await?.into();
            (self.generation, self.position) = (generation, position);
            self.pages_received += self.file.len() / PAGE_BYTES;
        }
        let first = self.frames + 1;
        let response = get(&format!("sync/{}/{first}/{}", self.generation, first + 128)).send().await?;
        if response.status() == 400 {
            let has_next = number(response, "generation").await? > self.generation;
            if has_next {
                (self.generation, self.frames) = (self.generation + 1, 0);
            }
            return Ok(has_next);
        }
        let response = accept(response).await?;
        let (position, body) = (position(&response)?, response.bytes().await?);
        let word = |frame: &[u8], at: usize| u32::from_be_bytes(frame.as_chunks().0[at]);
        let (all, []) = body.as_chunks::<FRAME_BYTES>() else {
            return Err(malformed("an answer is not whole frames"));
        };
        if all.last().is_none_or(|last| word(last, 1) == 0) {
            return Err(malformed("an answer ends in no commit"));
        }
        for commit in all.split_inclusive(|frame| word(frame, 1) != 0) {
            // SQLite would overwrite the earlier frame, and a client's count would be wrong.
            if BTreeSet::from_iter(commit.iter().map(|frame| word(frame, 0))).len() < commit.len() {
                return Err(malformed("a commit has a page twice"));
            }
            let pages =
                commit.iter().map(|frame| Page { index: word(frame, 0) - 1, bytes: frame[24..].into() });
            self.apply(position, word(&commit[commit.len() - 1], 1), pages);
        }
        self.frames += all.len();
        Ok(true)
    }

    async fn pull_updates(&mut self, client: &Client, name: &str) -> Result<(), Failure> {
        let request = client.request("POST", &format!("/db/{name}/pull-updates"));
        let response = send(request.body(self.request.encode_to_vec())).await?;
        let (position, mut body) = (position(&response)?, response.bytes().await?);
        let (header, mut pages) =
            (Header::decode_length_delimited(&mut body).map_err(malformed)?, Vec::new());
        while !body.is_empty() {
            pages.push(Page::decode_length_delimited(&mut body).map_err(malformed)?);
        }
        self.apply(position, header.page_count, pages.into_iter());
        self.request.held_revision = header.revision;
        Ok(())
    }

    fn apply(&mut self, position: u64, page_count: u32, pages: impl Iterator<Item = Page>) {
        self.file.resize(page_count as usize * PAGE_BYTES, 0);
        for Page { index, bytes } in pages.filter(|page| page.index < page_count) {
            self.file[index as usize * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&bytes);
            self.pages_received += 1;
        }
        self.position = position;
    }
}

/// The database's id and history, as a revision names them.
pub async fn history_of(client: &Client, name: &str) -> Result<String, Failure> {
    let mut copy = LocalCopy::new(Protocol::PullUpdates);
    copy.request.only = only(1);
    copy.pull(client, name).await?;
    Ok(Vec::from_iter(copy.request.held_revision.split('.').take(2)).join("."))
}

/// An embedded replica may be told to start afresh only if the history that it was made in has ended.
pub async fn excuse_a_new_history(client: &Client, name: &str, made_in: &str, failure: Failure) -> Failure {
    if failure.code != "START_AFRESH" {
        return failure;
    }
    match history_of(client, name).await {
        Ok(history) if history == made_in => failure,
        Ok(_) => Failure { code: Failure::TOO_OLD.into(), ..failure },
        Err(unanswered) => unanswered,
    }
}

/// A Roaring bitmap with one page.
pub fn only(page: u8) -> Vec<u8> {
    vec![0x3a, 0x30, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 16, 0, 0, 0, page - 1, 0]
}

async fn number(response: Response, field: &str) -> Result<u64, Failure> {
    let body = parse(&response.bytes().await?)?;
    body[field].as_u64().ok_or_else(|| malformed(body))
}
