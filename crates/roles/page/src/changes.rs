//! Tells what past commits did: the pages that bring a client's local copy up to date, and whether one was a stream's.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::{PageNo, PastCommit, ReadClass, Trace};
use tidewell_layer_reader::{View, changed_pages, past_commits, trace_stream};
use tidewell_wire::page::{PageError, TraceStream};
use tidewell_wire::sync::{ChangedPages, CopyPages, ReadCommits};

use crate::context::within;
use crate::failure::PATIENCE;
use crate::reads::with_view;
use crate::server::Server;

pub async fn list(server: Arc<Server>, request: ChangedPages) -> Result<Option<Vec<PageNo>>, PageError> {
    let ChangedPages { database, history, from, to } = request;
    let work = async {
        let database = server.find_in(database, history).await?;
        let timeline = &database.applied(to).await?;
        let list = |_| changed_pages(|position| timeline.view(position..=position), from, to);
        with_view(&server, &database, to..=to, list).await
    };
    within(PATIENCE, &server, work).await
}

pub async fn commits(server: Arc<Server>, request: ReadCommits) -> Result<Vec<PastCommit>, PageError> {
    let ReadCommits { database, history, from, to, bytes_max } = request;
    let work = async {
        let database = server.find_in(database, history).await?;
        let timeline = &database.applied(to).await?;
        let read =
            |_| past_commits(|position| timeline.view(position..=position), from, to, bytes_max as usize);
        with_view(&server, &database, from.next()..=from.next(), read).await
    };
    within(PATIENCE, &server, work).await
}

pub async fn trace(server: Arc<Server>, request: TraceStream) -> Result<Trace, PageError> {
    let TraceStream { database, history, stream, from, to } = request;
    let work = async {
        let database = server.find_to_read(database, Some(history)).await?;
        let timeline = &database.applied(to).await?;
        let trace = |_| trace_stream(|position| timeline.view(position..=position), stream, from, to);
        with_view(&server, &database, to..=to, trace).await
    };
    within(PATIENCE, &server, work).await
}

pub async fn copy(server: Arc<Server>, request: CopyPages) -> Result<Vec<Bytes>, PageError> {
    let CopyPages { database, history, position, ref pages } = request;
    let work = async {
        let database = server.find_in(database, history).await?;
        let read =
            |view: View| async move { view.in_class(ReadClass::Prefetch).read_all(pages.clone()).await };
        with_view(&server, &database, position..=position, read).await
    };
    within(PATIENCE, &server, work).await
}
