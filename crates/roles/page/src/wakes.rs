//! Begins a wake's fetches before its database has been assigned here, and says how many more wakes there is room for.

use std::sync::Arc;
use std::time::Instant;

use tidewell_core::{Habit, TeamId};
use tidewell_layer_reader::Head;
use tidewell_net::Replies;
use tidewell_wire::page::{Clues, Prepare, RoomForWakes, WakeRoom};

use crate::lessons;
use crate::server::Server;

pub async fn room(server: Arc<Server>, RoomForWakes(teams): RoomForWakes) -> WakeRoom {
    let (all, by_team) = server
        .store
        .room_for_wakes(teams.iter().map(|team| team.as_deref().map_or(TeamId::NONE, TeamId::of)));
    WakeRoom { all, by_team }
}

/// Fetches a head into the cache, so that the catalog's work on a wake hides behind the store's latency.
pub async fn prepare(server: Arc<Server>, Prepare { row, wants_answer }: Prepare, replies: Replies<Prepare>) {
    let began = Instant::now();
    if let Some(head) = &row.head {
        lessons::prepare(&server, &row, head);
        Head::open(&server.store_for(row.tenant()), row.id, head).await.ok();
    }
    if wants_answer && began.elapsed() < Prepare::ANSWER_WITHIN {
        replies.send(&());
    }
}

pub fn follow(server: &Server, Clues { database, team, head, clues, page_size, is_preamble }: Clues) {
    let tenant = TeamId::of_database(team.as_deref(), database);
    if is_preamble && head.habit() != Habit::Light {
        lessons::warm_up(server, (database, page_size), tenant, &head);
    }
    let store = server.store_for(tenant);
    if let Some(fetches) = Head::follow(&store, database, head, &clues) {
        tokio::spawn(fetches);
    }
}
