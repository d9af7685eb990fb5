use futures::FutureExt;

use super::*;
use crate::Cache;
use crate::budget::Budget;
use crate::scheduler::{Request, Scheduler, Ticket};

const WINDOW_BYTES: u64 = 4 << 20;
const QUIET: u32 = 1;
const NOISY: u32 = 2;

fn scheduler(window_bytes: u64) -> Arc<Scheduler> {
    Scheduler::new(&Budget::new(window_bytes * 6, Arc::new(Cache::new(1 << 20))), || None)
}

fn team(number: u32) -> TeamId {
    TeamId::of(Some(&number.to_string()))
}

fn request(tenant: u32, class: ReadClass, database: u128, bytes: u64) -> Request {
    Request {
        tenant: team(tenant),
        class,
        database: DatabaseId(database),
        bytes: bytes - TRANSFER_OVERHEAD_BYTES,
    }
}

/// A scheduler with room for one more transfer at a time, once the second ticket is dropped.
fn full() -> (Arc<Scheduler>, [Ticket; 2]) {
    let scheduler = scheduler(WINDOW_BYTES);
    let fill = |bytes| scheduler.join(request(0, ReadClass::Demand, 0, bytes));
    let fillers = [fill(WINDOW_BYTES - 1), fill(WINDOW_BYTES)];
    (scheduler, fillers)
}

/// Lets transfers finish one by one, and gives their labels in the order in which they ran.
fn order<T>(mut tickets: Vec<(T, Ticket)>) -> Vec<T> {
    let next = || {
        let called = tickets.iter_mut().position(|(_, it)| it.called().now_or_never().is_some())?;
        Some(tickets.remove(called).0)
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn a_quiet_team_waits_for_one_transfer_of_a_noisy_one() {
    let (scheduler, [_filler, gate]) = full();
    let join = |tenant, class, database| (tenant, scheduler.join(request(tenant, class, database, 1 << 18)));
    let mut tickets: Vec<_> = (0..100).map(|database| join(NOISY, ReadClass::LockHolder, database)).collect();
    tickets.push(join(QUIET, ReadClass::Prefetch, 100));
    drop(gate);
    let order = order(tickets);
    assert_eq!((order.len(), &order[..3]), (101, &[NOISY, QUIET, NOISY][..]));
}

#[test]
fn teams_share_bytes_and_not_requests() {
    let (scheduler, [_filler, gate]) = full();
    let join = |tenant, bytes| (tenant, scheduler.join(request(tenant, ReadClass::Demand, 1, bytes)));
    let tickets = (0..40).flat_map(|_| [join(NOISY, 1 << 20), join(QUIET, 1 << 17)]).collect();
    drop(gate);
    assert_eq!(order(tickets)[..45].iter().filter(|&&tenant| tenant == NOISY).count(), 5);
}

#[test]
fn urgent_classes_go_first_and_none_starves() {
    use ReadClass::*;
    let (scheduler, [_filler, gate]) = full();
    let join = |class| (0..200).map(move |_| class);
    let classes = [Background, Prefetch, Demand, LockHolder];
    let tickets = classes.into_iter().flat_map(join);
    let tickets = tickets.map(|class| (class, scheduler.join(request(NOISY, class, 1, 1 << 16)))).collect();
    drop(gate);
    let order = order(tickets);
    let turns = classes.map(|class| order[..170].iter().filter(|&&it| it == class).count());
    assert_eq!(turns, [2, 8, 32, 128]);
}

#[test]
fn a_promoted_read_overtakes_and_runs_once_and_an_abandoned_one_never() {
    let (scheduler, [filler, gate]) = full();
    let join = |label| (label, scheduler.join(request(NOISY, ReadClass::Prefetch, 1, 1 << 16)));
    let mut tickets: Vec<_> = (0..5).map(join).collect();
    tickets[4].1.promote(ReadClass::Demand);
    drop((tickets.remove(2), gate));
    assert_eq!(order(tickets), [0, 4, 1, 3]);
    drop(filler);
    assert_eq!((scheduler.load().in_flight_bytes, scheduler.load().waiting), (0, 0));
}

#[test]
fn a_backlog_leaves_no_room_for_its_own_team_and_a_share_for_others() {
    let (scheduler, _fillers) = full();
    let join = |tenant, class, bytes| scheduler.join(request(tenant, class, 1, bytes));
    let room = || scheduler.room_for_wakes([NOISY, QUIET].map(team).into_iter());
    let _guesses = join(NOISY, ReadClass::Prefetch, 100 * WINDOW_BYTES);
    assert_eq!(room(), (32, vec![32, 32]));
    let _some = join(NOISY, ReadClass::Demand, WINDOW_BYTES / 2);
    assert_eq!(room(), (24, vec![16, 24]));
    let _flood = join(NOISY, ReadClass::Demand, 100 * WINDOW_BYTES);
    assert_eq!(room(), (16, vec![0, 16]));
    let _crowd: Vec<_> = (10..50).map(|team| join(team, ReadClass::Demand, WAKE_BYTES)).collect();
    assert_eq!(room(), (0, vec![0, 0]));
}

#[test]
fn only_one_neighbours_backlog_leaves_a_team_its_second_copies() {
    let (scheduler, _fillers) = full();
    let backlog =
        |tenant| [(); 100].map(|()| scheduler.join(request(tenant, ReadClass::Prefetch, 1, 1 << 16)));
    assert!(!scheduler.has_slack(team(QUIET)));
    let _noisy = backlog(NOISY);
    assert!(scheduler.has_slack(team(QUIET)) && !scheduler.has_slack(team(NOISY)));
    let _another = backlog(3);
    assert!(!scheduler.has_slack(team(QUIET)));
}

#[test]
fn speculation_takes_only_what_is_spare_and_holds_nobody_up() {
    let scheduler = scheduler(WINDOW_BYTES);
    let join = |class, bytes| scheduler.join(request(QUIET, class, 1, bytes));
    let is_called = |ticket: &mut Ticket| ticket.called().now_or_never().is_some();
    let mut guesses = [(); 4].map(|()| join(ReadClass::Speculative, WINDOW_BYTES / 2));
    assert_eq!(guesses.each_mut().map(is_called), [true, true, false, false]);
    let mut needed = join(ReadClass::Demand, WINDOW_BYTES / 2);
    assert!(is_called(&mut needed) && scheduler.has_slack(team(QUIET)));

    let [first, second, mut promoted, mut last] = guesses;
    drop((first, second));
    assert_eq!((scheduler.spare_bytes(), is_called(&mut promoted)), (0, false));
    promoted.promote(ReadClass::Demand);
    assert!(is_called(&mut promoted) && !is_called(&mut last));
    drop((needed, promoted));
    assert!(is_called(&mut last));
    assert_eq!(scheduler.spare_bytes(), WINDOW_BYTES / 2);
}

#[test]
fn a_shortage_of_memory_stops_hedges_and_speculation_before_reads() {
    let budget = Budget::new(WINDOW_BYTES * 6, Arc::new(Cache::new(1 << 20)));
    let (scheduler, mut records) = (Scheduler::new(&budget, || None), budget.share());
    let join = |bytes| scheduler.join(request(QUIET, ReadClass::Demand, 1, bytes));
    let _first = join(WINDOW_BYTES / 8);
    assert!(scheduler.has_slack(team(QUIET)) && scheduler.spare_bytes() > 0);
    records.set(WINDOW_BYTES * 6);
    let _second = join(WINDOW_BYTES / 4);
    assert!(!scheduler.has_slack(team(QUIET)) && scheduler.spare_bytes() == 0);
    let _more = [(); 2].map(|()| join(WINDOW_BYTES / 4));
    assert_eq!((scheduler.load().window_bytes, scheduler.load().waiting), (WINDOW_BYTES / 2, 1));
}

/// Ends one transfer of a steady load, which fills the window unless `load_bytes` says otherwise.
fn finish_one(window: &mut Window, load_bytes: Option<u64>, body_time: Duration, lateness: Duration) {
    let earlier_bytes = window.in_flight_bytes();
    window.begin(Lane::Needed, load_bytes.unwrap_or(window.bytes()));
    window.end(Lane::Needed, earlier_bytes);
    window.note(200_000, body_time, lateness);
}

/// The store takes 175 ms to answer, and whatever the link can't carry in that time delays every body.
#[test]
fn the_window_follows_the_link_down_and_up() {
    const LATENCY_S: f64 = 0.175;
    let mut window = Window::new(128 << 20);
    for link_bytes_per_s in [1e9, 8e6, 100e6, 16e6, 1e9] {
        let mut elapsed_s = 0.0;
        while elapsed_s < 60.0 {
            let round_s = (window.bytes() as f64 / link_bytes_per_s).max(LATENCY_S);
            let body_time = Duration::from_secs_f64(round_s - LATENCY_S + 0.002);
            finish_one(&mut window, None, body_time, Duration::ZERO);
            elapsed_s += round_s * 200e3 / window.bytes() as f64;
        }
        let round_s = window.bytes() as f64 / link_bytes_per_s;
        assert!((LATENCY_S..LATENCY_S + 0.1).contains(&round_s), "{link_bytes_per_s}: {round_s}");
    }
}

#[test]
fn late_tasks_shrink_the_window_to_a_floor_though_bodies_take_no_time() {
    let mut window = Window::new(128 << 20);
    let mib = [1, 40, 1].map(|lateness_ms| {
        for _ in 0..5000 {
            finish_one(&mut window, None, Duration::ZERO, Duration::from_millis(lateness_ms));
        }
        (window.bytes() as f64 / f64::from(1 << 20)).round() as u64
    });
    assert_eq!(mib, [256, 32, 256]);
}

#[test]
fn needed_reads_stretch_the_window_past_its_usual_limit_and_leave_no_room_for_others() {
    let mut window = Window::new(100 << 20);
    let mib = [120, 190, 60].map(|load_mib| {
        for _ in 0..5000 {
            finish_one(&mut window, Some(load_mib << 20), Duration::ZERO, Duration::ZERO);
        }
        assert!(!window.has_room_for_hedges() && !window.has_room(Lane::Speculative));
        window.bytes() >> 20
    });
    assert_eq!(mib, [180, 200, 100]);
}

#[test]
fn a_backlog_of_wakes_stretches_the_window_and_one_of_prefetches_does_not() {
    let windows = [ReadClass::Demand, ReadClass::Prefetch].map(|class| {
        let scheduler = scheduler(WINDOW_BYTES);
        let mut tickets: Vec<_> =
            (0..500).map(|_| scheduler.join(request(NOISY, class, 1, 1 << 18))).collect();
        tickets.drain(..200).for_each(|ticket| ticket.finish(Duration::ZERO, Duration::ZERO));
        scheduler.load().window_bytes
    });
    assert_eq!(windows, [2 * WINDOW_BYTES, WINDOW_BYTES]);
}

#[test]
fn a_steady_load_on_a_free_link_leaves_the_window_more_than_half_empty() {
    let mut window = Window::new(256 << 20);
    for _ in 0..5000 {
        finish_one(&mut window, Some(40 << 20), Duration::ZERO, Duration::ZERO);
    }
    assert_eq!(window.bytes(), 160 << 20);
    finish_one(&mut window, Some(200_000), Duration::ZERO, Duration::ZERO);
    window.end(Lane::Needed, 200_000);
    assert_eq!(window.bytes(), 160 << 20, "a pause forgets nothing");
}

#[test]
fn a_throttling_store_has_teams_take_turns_and_stops_speculation_and_wakes() {
    let line = Arc::new(Mutex::new(client::Line { waiting: 100, per_s: 120.0 }));
    let (budget, seen) = (Budget::new(1 << 30, Arc::new(Cache::new(1 << 20))), line.clone());
    let scheduler = Scheduler::new(&budget, move || Some(*seen.lock()));
    let join = |tenant, class| scheduler.join(request(tenant, class, 1, 1 << 16));
    let (_first, mut guess) = (join(NOISY, ReadClass::Demand), join(QUIET, ReadClass::Speculative));
    let mut noisy: Vec<_> = (0..50).map(|_| join(NOISY, ReadClass::Demand)).collect();
    assert_eq!(scheduler.room_for_wakes([NOISY, QUIET].map(team).into_iter()), (10, vec![0, 10]));

    line.lock().waiting = 4;
    let mut quiet = join(QUIET, ReadClass::Demand);
    let is_called = |ticket: &mut Ticket| ticket.called().now_or_never().is_some();
    let noisy_called = noisy.iter_mut().map(is_called).filter(|it| *it).count();
    assert_eq!((noisy_called, is_called(&mut quiet), is_called(&mut guess)), (3, true, false));
}
