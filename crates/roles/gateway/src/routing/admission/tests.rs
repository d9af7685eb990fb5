use std::collections::VecDeque;
use std::pin::Pin;

use futures::FutureExt;

use super::lines::{RUNNING_MIN, Room};
use super::*;

type Entering<'a> = Pin<Box<dyn Future<Output = Result<Turn>> + 'a>>;

fn queue(waiting_max: usize) -> Arc<WakeQueue> {
    WakeQueue::new(1, waiting_max, Arc::new(Metrics::new(&Default::default())))
}

fn team(name: &str) -> Team {
    Some(name.into())
}

fn wait<'a>(queue: &'a Arc<WakeQueue>, name: &str) -> Entering<'a> {
    let mut waiter: Entering = Box::pin(queue.enter(team(name)));
    assert!(waiter.as_mut().now_or_never().is_none());
    waiter
}

#[test]
fn hints_grow_with_the_refused_up_to_a_bound_and_fall_back() {
    let (queue, now) = (queue(0), Instant::now());
    let hints: Vec<_> = (0..20_000).map(|_| queue.next_return(now)).collect();
    let expected = [RETRY_AFTER_MIN, RETRY_AFTER_MIN + 1000 * RETURN_GAP, RETRY_AFTER_MAX];
    assert_eq!([hints[0], hints[1000], hints[19_999]], expected);
    assert_eq!(queue.next_return(now + RETRY_AFTER_MAX), RETRY_AFTER_MIN);
}

#[tokio::test]
async fn teams_take_turns() {
    let queue = queue(10);
    let mut turn = queue.try_enter();
    let mut waiters: Vec<_> = ["a", "a", "a", "b", "c"].map(|team| wait(&queue, team)).into();
    for next in [0, 3, 4, 1, 2] {
        drop(turn.take());
        turn = waiters[next].as_mut().now_or_never().expect("its turn has come").ok();
        assert!(queue.try_enter().is_none());
    }
    drop(turn);
    assert!(queue.try_enter().is_some());
}

#[tokio::test]
async fn a_new_limit_calls_waiters_or_holds_them_back() {
    let queue = queue(10);
    let set_limit = |limit| queue.update(|lines| lines.set_pace(limit, Room::default(), Instant::now()));
    let first = queue.try_enter().map(|turn| turn.assigned_to(&team("a")));
    let [second, mut third] = ["a"; 2].map(|team| wait(&queue, team));
    set_limit(2);
    let second = second.now_or_never().unwrap().unwrap();
    set_limit(1);
    drop(first);
    assert!(third.as_mut().now_or_never().is_none());
    drop(second);
    assert!(third.now_or_never().unwrap().is_ok());
}

#[tokio::test]
async fn a_full_queue_refuses_the_longest_line() {
    let queue = queue(3);
    let _turn = queue.try_enter();
    let [_first, _second, third] = ["storm"; 3].map(|team| wait(&queue, team));
    assert_eq!(queue.enter(team("storm")).await.err().unwrap().code, "OVERLOADED");
    let _quiet = wait(&queue, "quiet");
    assert!(third.now_or_never().unwrap().is_err());
    assert_eq!(queue.metrics.wakes_waiting.get(), 3);
}

#[tokio::test]
async fn a_client_that_has_gone_gives_up_its_place_and_its_turn() {
    let queue = queue(3);
    let turn = queue.try_enter();
    let [gone, called_and_gone, patient] = ["a"; 3].map(|team| wait(&queue, team));
    drop(gone);
    assert_eq!(queue.metrics.wakes_waiting.get(), 2);
    drop(turn);
    drop(called_and_gone);
    drop(patient.now_or_never().unwrap().unwrap());
    assert_eq!(queue.metrics.wakes_running.get(), 0);
}

/// How many of a team's wakes go ahead at once.
fn admitted(lines: &mut Lines<()>, name: &str, wakes: usize) -> usize {
    (0..wakes).filter(|_| lines.arrive(&team(name), (), Instant::now()) == Verdict::Go).count()
}

#[test]
fn a_team_has_its_share_while_another_holds_every_turn() {
    let mut lines = Lines::new(200, 8192, Instant::now());
    assert_eq!(admitted(&mut lines, "noisy", 1000), 200);
    assert_eq!(admitted(&mut lines, "quiet", 1000), 100);
}

#[test]
fn a_team_whose_reads_fill_the_page_servers_waits_alone() {
    let mut lines = Lines::new(200, 8192, Instant::now());
    let room = |noisy| Room { all: 50, teams: [(team("noisy"), noisy)].into() };
    lines.set_pace(200, room(0), Instant::now());
    assert_eq!(admitted(&mut lines, "noisy", 100), RUNNING_MIN);
    assert!(!lines.take_free_turn());
    lines.set_pace(200, room(5), Instant::now());
    assert_eq!(std::iter::from_fn(|| lines.call_next(Instant::now())).count(), 5);
    assert_eq!(admitted(&mut lines, "quiet", 100), 45);
}

/// Each wake's moment in ms, and its wait for a turn unless it was refused. The cluster finishes one a millisecond.
fn waits(teams: usize, arrivals_at: impl Fn(u64) -> usize) -> Vec<(u64, Option<u64>)> {
    const WAKE_MS: u64 = 400;
    let start = Instant::now();
    let mut lines = Lines::new(WAKE_MS as usize, 100_000, start);
    let (mut running, mut waits, mut count) = (VecDeque::<(u64, Team)>::new(), Vec::new(), 0);
    for ms in 0..30_000 {
        let now = start + Duration::from_millis(ms);
        lines.set_pace(WAKE_MS as usize, Room::default(), now);
        if let Some((_, team)) = running.pop_front_if(|(began, _)| *began + WAKE_MS <= ms) {
            lines.end_turn(Some(&team));
        }
        let mut called: Vec<_> = std::iter::from_fn(|| lines.call_next(now)).collect();
        for _ in 0..arrivals_at(ms) {
            count += 1;
            let team = team(&(count % teams).to_string());
            match lines.arrive(&team, (ms, team.clone()), now) {
                Verdict::Go => called.push((ms, team)),
                Verdict::Wait(_) => {}
                Verdict::Refuse => waits.push((ms, None)),
            }
        }
        for (arrived, team) in called {
            waits.push((arrived, Some(ms - arrived)));
            running.push_back((ms, team));
        }
    }
    assert_eq!(waits.len(), count);
    waits
}

#[test]
fn a_burst_is_queued() {
    let all_wait =
        |arrivals_at: fn(u64) -> usize| waits(1, arrivals_at).iter().all(|(_, wait)| wait.is_some());
    assert!(all_wait(|ms| if ms < 100 { 80 } else { 0 }), "eight seconds' work at once");
    assert!(all_wait(|ms| if ms < 2500 { 2 } else { 0 }), "twice the capacity for a while");
}

#[test]
fn overload_is_refused_on_arrival_and_over_within_seconds() {
    for teams in [1, 50] {
        let waits = waits(teams, |ms| if ms < 15_000 { 5 } else { usize::from(ms % 5 > 0) });
        let among = |moments: std::ops::Range<u64>| waits.iter().filter(move |(at, _)| moments.contains(at));
        let early: Vec<_> = among(5000..10_000).filter_map(|(_, wait)| *wait).collect();
        assert!((4900..=5100).contains(&early.len()), "{teams}: {}", early.len());
        assert!(early.iter().all(|&wait| wait < 3500));
        let served: Vec<_> = among(10_000..15_000).filter_map(|(_, wait)| *wait).collect();
        assert!((4900..=5100).contains(&served.len()), "{teams}: {}", served.len());
        assert!(served.iter().all(|&wait| wait < 700));
        assert!(among(19_000..30_000).all(|&(_, wait)| wait == Some(0)));
    }
}

#[test]
fn a_flood_is_refused_within_its_first_second_and_leaves_no_long_wait() {
    for teams in [1, 50] {
        let waits = waits(teams, |ms| if ms < 5000 { 9 } else { 0 });
        let first_refusal = waits.iter().filter(|(_, wait)| wait.is_none()).map(|&(at, _)| at).min();
        assert!(first_refusal.is_some_and(|at| at < 400), "{teams}: {first_refusal:?}");
        assert!(waits.iter().filter_map(|&(_, wait)| wait).all(|wait| wait < 3000), "{teams}");
    }
}
