//! Has the engine follow keys ahead for a wake that is a session, and carries its playbook from one wake to the next.
//!
//! The playbook travels in the hot set, which the page server fetches beside the head. No statement waits for it, and a
//! wake that is no session does nothing here.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join};
use tidewell_core::Habit;
use tidewell_sqlite::crash::blamed;
use tidewell_wire::page::{Chains, Learned, ReadPlaybook};
use tidewell_wire::version::Version;
use tokio::time::sleep;

use crate::database::Database;

/// Well within the pause after which a page server stores a lesson.
const TELL_EVERY: Duration = Duration::from_secs(3);

pub async fn follow(database: &Database) -> Infallible {
    database.pages.until_session().await;
    Box::pin(futures::future::join3(
        guess(database),
        database.engine.follower().watch_for_pauses(),
        carry(database),
    ))
    .await
    .0
}

/// Guesses run on the threads for wakes, so no commit queues behind one.
async fn guess(database: &Database) -> Infallible {
    let (id, team) = (database.claim().database(), database.claim().row().tenant());
    loop {
        database.engine.follower().has_guesses().await;
        let engine = database.engine.clone();
        let guesses = blamed(id, async move { engine.follower().follow_keys().await });
        database.context().wakes.executor().run_in_group(team, guesses).await;
    }
}

/// A wake that couldn't ask for the old playbook tells nothing, since its own would replace that.
async fn carry(database: &Database) -> Option<()> {
    let (claim, row) = (database.claim(), database.claim().row());
    let server = || Some(claim.context.page_link(claim.row().page_server.as_ref()?));
    let homes = [&row.extras.home, &row.extras.second_home];
    let reads_leaves = row.extras.has_foothold && homes.contains(&&row.page_server);
    if reads_leaves {
        database.engine.follower().guess_widely();
    }
    let earlier = match row.head.clone().filter(|head| head.hot_pages().is_some()) {
        Some(head) => {
            server()?.call(&ReadPlaybook { database: row.id, team: row.team.clone(), head }).await.ok()?
        }
        None => Bytes::new(),
    };
    database.engine.follower().recall(&earlier, database.pages.habit() != Habit::Light);
    drop((earlier, row));
    let tell = || {
        let playbook = database.engine.follower().playbook()?;
        server().map(|link| link.notify(&Learned { database: claim.database(), playbook }))
    };
    // This comes before the end of the wake, on the same link.
    scopeguard::defer!(_ = tell());
    let keep_telling = async {
        loop {
            sleep(TELL_EVERY).await;
            tell();
            database.engine.follower().has_learned().await;
        }
    };
    let may_warm_up = reads_leaves && database.pages.habit() != Habit::Light;
    join(keep_telling, OptionFuture::from(may_warm_up.then(|| tell_chains(database)))).await.0
}

async fn tell_chains(database: &Database) -> Option<()> {
    let (claim, engine) = (database.claim(), database.engine.clone());
    let (context, team) = (database.context(), claim.row().tenant());
    context.node.versions().may_use(Version::RELEASE_0_5).then_some(())?;
    engine.follower().until_opening().await;
    let chains = blamed(claim.database(), async move { engine.follower().chains(Chains::LIMITS).await });
    let (chains, row) = (context.wakes.executor().run_in_group(team, chains).await?, claim.row());
    let head = row.head.clone()?;
    let notice = Chains { database: row.id, team: row.team.clone(), head, page_size: row.page_size, chains };
    context.page_link(row.page_server.as_ref()?).notify(&notice);
    Some(())
}
