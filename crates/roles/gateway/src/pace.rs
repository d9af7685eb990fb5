//! Paces each team's management calls by what they cost the catalog.
//!
//! A fixed rate would be too low for a quick catalog, and too high for a busy one. So a team has a *window* of commands. A
//! call takes as many as it will set off, and holds them for twice as long as the catalog takes over its first. A flood
//! therefore waits at its own gateway, and slows down as the catalog does. The queue that other teams meet stays short.
//! While the catalog is quick, a call takes less of the window, down to an eighth. As a flood slows it, that ends.
//! All gateways share the window: at each, a call counts once for every gateway that is alive.
//!
//! A [read of many rows](ReadMany) is paced where it is sent, whichever call makes it, and keeps its turn until it is answered.

use std::sync::Arc;
use std::time::Duration;

use axum::http::Method;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tidewell_core::{DatabaseId, TeamId};
use tidewell_node::Node;
use tidewell_shares::{Permit, Shares};
use tidewell_wire::Call;
use tidewell_wire::audit::{AuditEntry, ReadAudit};
use tidewell_wire::catalog::{Answer, List, ReadRows};
use tidewell_wire::fleet::Role;
use tidewell_wire::migrations::{Migration, ReadMigrations};
use tidewell_wire::names::ListOwned;
use tidewell_wire::row::Row;
use tidewell_wire::team::{ListTeams, Payers, Sum, SumUsage, Team};
use tidewell_wire::trash::{ListTrash, Trashed};
use tokio::time::{Instant, sleep, timeout};

use crate::auth::Grant;
use crate::failure::{Failure, Result};

const TEAM_WINDOW: usize = 512;
const WINDOW: usize = 4 * TEAM_WINDOW;
/// A command counts as so many parts if the catalog has lately taken this long, and as fewer if it has been quicker.
const PARTS: usize = 8;
const SLOW: Duration = Duration::from_millis(200);
/// An older time says nothing.
const TIME_LASTS: Duration = Duration::from_secs(1);
/// The weight of each call in the running mean of those times.
const TIME_WEIGHT: f64 = 1.0 / 32.0;
pub const WAIT_MAX: Duration = Duration::from_secs(5);
/// For work that is under way, and has a turn of its own kind.
pub const UNTIL_SERVED: Duration = Duration::MAX;
/// A call that has waited longer has met an election or a cut, which says nothing of the catalog's load.
const HELD_MAX: Duration = Duration::from_secs(1);
/// Reading so many rows costs about as much as a command.
const ROWS_A_COMMAND: usize = 4;
const ROWS_MAX: usize = PAGE_LENGTH_MAX as usize;
/// Each also reads its hours.
const ROWS_A_SUM: usize = 4;
const ROWS_A_MIGRATION: usize = 100;

pub struct Pace {
    calls: Shares,
    /// One of each team's calls at a time is weighed, and waits for that much of the window.
    fronts: Shares,
    /// Apart from that of calls, since a call waits for it in its own turn.
    rows: Shares,
    /// One of each team's forbidden calls at a time is recorded.
    pub attempts: Shares,
    /// The running mean, and when it last took in a call.
    took: Mutex<(Duration, Instant)>,
    count_gateways: Box<dyn Fn() -> usize + Send + Sync>,
}

/// A part of a window. Once it is dropped, it rests for as long as it was held.
pub struct Turn(ScopeGuard<Taken, fn(Taken)>);

type Taken = (Permit, Instant);

/// A read that may bring many rows, or as many bytes.
pub trait ReadMany: Call<Reply = Answer<Self::Found>> + Clone + Sync {
    type Found: Send;

    fn rows_max(&self) -> usize;
    fn rows_in(found: &Self::Found) -> usize;
}

macro_rules! reads_of_many {
    ($($call:ty => $found:ty, $rows_max:expr, $rows_in:expr;)*) => {$(
        impl ReadMany for $call {
            type Found = $found;

            fn rows_max(&self) -> usize {
                ($rows_max as fn(&Self) -> usize)(self)
            }

            fn rows_in(found: &$found) -> usize {
                ($rows_in as fn(&$found) -> usize)(found)
            }
        }
    )*};
}

reads_of_many! {
    List => Vec<Row>, |list| list.limit as usize, Vec::len;
    ListTrash => Vec<Trashed>, |list| list.limit as usize, Vec::len;
    ListTeams => Vec<Team>, |list| list.limit as usize, Vec::len;
    ReadAudit => Vec<AuditEntry>, |read| read.limit as usize, Vec::len;
    ReadRows => Vec<Option<Row>>, |read| read.0.len(), Vec::len;
    ListOwned => Vec<DatabaseId>, |_| ROWS_MAX, Vec::len;
    SumUsage => (Vec<Sum>, Option<Payers>), |_| ROWS_MAX, |found| found.0.len() * ROWS_A_SUM;
    ReadMigrations => (u64, Vec<Migration>), |read| if read.name.is_some() { ROWS_A_MIGRATION } else { ROWS_MAX },
        |found| found.1.len() * ROWS_A_MIGRATION;
}

fn cost_of_rows(rows: usize) -> usize {
    1 + rows.min(ROWS_MAX) / ROWS_A_COMMAND
}

/// About how many commands a call sets off, with its audit entries and what page servers do about it later.
pub fn cost(method: &Method, route: &str) -> usize {
    match (method.as_str(), route) {
        ("GET" | "HEAD", _) => 1,
        ("POST", "databases/{name}/tokens") => 2,
        ("DELETE", "databases/{name}" | "deleted/{id}") => 10,
        _ => 4,
    }
}

impl Pace {
    pub fn in_fleet_of(node: Arc<Node>) -> Self {
        Self::among(move || {
            node.fleet().nodes.values().filter(|it| it.alive && it.info.role == Role::Gateway).count()
        })
    }

    fn among(count_gateways: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        let [calls, rows] = [PARTS, 1].map(|parts| Shares::new(parts * WINDOW, parts * TEAM_WINDOW));
        Self {
            calls,
            fronts: Shares::new(usize::MAX, 1),
            rows,
            attempts: Shares::new(usize::MAX, 1),
            took: Mutex::new((SLOW, Instant::now())),
            count_gateways: Box::new(count_gateways),
        }
    }

    /// How much of this gateway's window a cost takes. A team can always have two calls under way.
    fn weigher(&self) -> impl Fn(usize) -> usize + use<> {
        let gateways = (self.count_gateways)().max(1);
        move |cost| (cost * gateways).min(TEAM_WINDOW / 2)
    }

    /// Runs a call's first work with the catalog, in its team's turn.
    pub async fn run<T>(&self, grant: &Grant, cost: usize, work: impl Future<Output = T>) -> Result<T> {
        let team = grant.tenant();
        let permit = async {
            let _front = self.fronts.of(team).take(1).await;
            let parts = PARTS as f64 * self.lately_took().div_duration_f64(SLOW);
            let weight = self.weigher()(cost) as f64 * parts.clamp(1.0, PARTS as f64);
            self.calls.of(team).take(weight.ceil() as usize).await
        };
        let turn = Turn::take(WAIT_MAX, permit).await?;
        let (began, mut work) = (Instant::now(), std::pin::pin!(work));
        let done = timeout(HELD_MAX / 2, &mut work).await;
        drop(turn);
        let mean = self.lately_took().mul_f64(1.0 - TIME_WEIGHT) + began.elapsed().mul_f64(TIME_WEIGHT);
        *self.took.lock() = (mean, Instant::now());
        match done {
            Ok(done) => Ok(done),
            Err(_) => Ok(work.await),
        }
    }

    fn lately_took(&self) -> Duration {
        let (mean, at) = *self.took.lock();
        if at.elapsed() < TIME_LASTS { mean } else { SLOW }
    }

    /// Runs a read of up to so many rows in its team's turn. The read also says how many it found.
    pub async fn read<T: Send + 'static>(
        &self,
        patience: Duration,
        tenant: TeamId,
        rows_max: usize,
        read: impl Future<Output = Result<(usize, T)>> + Send + 'static,
    ) -> Result<(T, Turn)> {
        let weigh = self.weigher();
        let mut turn = Turn::take(patience, self.rows.of(tenant).take(weigh(cost_of_rows(rows_max)))).await?;
        // The catalog serves it even if its client hangs up, so the turn must outlast that.
        let reading = tokio::spawn(async move {
            let (rows, found) = read.await?;
            turn.0.0.shrink_to(weigh(cost_of_rows(rows)));
            Ok((found, turn))
        });
        reading.await.map_err(Failure::unavailable)?
    }
}

impl Turn {
    async fn take(patience: Duration, permit: impl Future<Output = Permit>) -> Result<Self> {
        let refusal = |_| {
            Failure::overloaded("the team is making more management calls than the catalog can take", 2000)
        };
        let permit = timeout(patience, permit).await.map_err(refusal)?;
        Ok(Self(scopeguard::guard((permit, Instant::now()), rest)))
    }
}

fn rest((turn, began): Taken) {
    let rest = sleep(began.elapsed().min(HELD_MAX / 2));
    tokio::spawn(async move {
        rest.await;
        drop(turn);
    });
}

pub const PAGE_LENGTH_MAX: u32 = 1000;

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::sync::Mutex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_waits_behind_itself_and_is_then_refused() {
        flood_through(1).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_through_ten_gateways_waits_behind_itself_too() {
        flood_through(10).await;
    }

    /// How many of 2,000 calls a second for 5 s, which cost as much as 1,000 branches' lives, wait for their turns.
    async fn held_back(gateways: usize, catalog_time: Duration) -> usize {
        let paces = Vec::from_iter((0..gateways).map(|_| Pace::among(move || gateways)));
        let grant = Grant::for_team("red", 1, 0);
        let call = async |number: u64| {
            sleep(Duration::from_micros(500 * number)).await;
            let (began, pace) = (Instant::now(), &paces[number as usize % gateways]);
            pace.run(&grant, 8, async { sleep(catalog_time).await }).await.is_err()
                || began.elapsed() > 2 * SLOW + catalog_time
        };
        join_all((0..10_000).map(call)).await.into_iter().filter(|is_held| *is_held).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_grows_only_while_the_catalog_is_quick() {
        assert_eq!(held_back(1, Duration::from_millis(30)).await, 0);
        assert!(held_back(1, SLOW).await > 9000);
    }

    #[tokio::test(start_paused = true)]
    async fn many_gateways_leave_a_team_its_whole_window() {
        // Each gateway starts out taking the catalog for slow, and soon makes up for that.
        assert!(held_back(18, Duration::from_millis(50)).await < 5000);
        assert!(held_back(18, SLOW).await > 9000);
    }

    async fn flood_through(gateways: usize) {
        let (paces, catalog) =
            (Vec::from_iter((0..gateways).map(|_| Pace::among(move || gateways))), Mutex::new(0));
        // Gives how many calls the catalog has served before this one.
        let call = async |team: &str, number: usize| {
            let serve = async {
                let mut served = catalog.lock().await;
                sleep(Duration::from_millis(1)).await;
                *served += 1;
                *served
            };
            paces[number % gateways].run(&Grant::for_team(team, 1, 0), 4, serve).await
        };
        let other = async {
            sleep(Duration::from_millis(1)).await;
            call("blue", 0).await
        };
        let (flood, other) = tokio::join!(join_all((0..8000).map(|number| call("red", number))), other);
        assert!(other.unwrap() <= TEAM_WINDOW / 4 + 2, "another team waited behind the flood");
        let refused = Vec::from_iter(flood.into_iter().filter_map(Result::err));
        assert!((1..4000).contains(&refused.len()) && refused.iter().all(|failure| failure.status == 429));
    }
}
