use futures::FutureExt;
use tidewell_store_client::Urgency;

use super::*;
use crate::Cache;
use crate::budget::Budget;
use crate::scheduler::{Request, Scheduler, Ticket};

const WINDOW_BYTES: u64 = 4 << 20;
/// An index's.
const GROUP_BYTES: u64 = 150_000;
const QUIET: u32 = 1;
const NOISY: u32 = 2;

fn scheduler(window_bytes: u64) -> Arc<Scheduler> {
    Scheduler::new(&Budget::new(window_bytes * 6, Arc::new(Cache::new(1 << 20))), || None)
}

fn team(number: u32) -> TeamId {
    TeamId::of(&number.to_string())
}

fn request(tenant: u32, class: ReadClass, database: u128, bytes: u64) -> Request {
    Request {
        tenant: team(tenant),
        class,
        database: DatabaseId(database),
        bytes: bytes - TRANSFER_OVERHEAD_BYTES,
    }
}

/// A scheduler with room for one more transfer at a time, once the ticket that is apart is dropped. Many teams fill it.
fn full() -> (Arc<Scheduler>, Vec<Ticket>, Ticket) {
    const TEAMS: u32 = 64;
    let scheduler = scheduler(WINDOW_BYTES);
    let fill = |tenant, class, bytes| scheduler.join(request(100 + tenant, class, 0, bytes));
    let share = |tenant| WINDOW_BYTES / u64::from(TEAMS) - u64::from(tenant == 0);
    let fillers = (0..TEAMS).map(|tenant| fill(tenant, ReadClass::Demand, share(tenant))).collect();
    let gate = fill(0, ReadClass::Demand, WINDOW_BYTES);
    (scheduler, fillers, gate)
}

/// The same for reads that are made ahead.
fn full_ahead() -> (Arc<Scheduler>, Ticket, Ticket) {
    let scheduler = scheduler(WINDOW_BYTES);
    let fill = |bytes| scheduler.join(request(0, ReadClass::Prefetch, 0, bytes));
    let (filler, gate) = (fill(WINDOW_BYTES - 1), fill(WINDOW_BYTES));
    (scheduler, filler, gate)
}

fn is_called(ticket: &mut Ticket) -> bool {
    ticket.called().now_or_never().is_some()
}

fn is_crowded(scheduler: &Scheduler, class: ReadClass, database: u128, bytes: u64) -> bool {
    scheduler.is_crowded(request(QUIET, class, database, bytes))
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
    let (scheduler, _fillers, gate) = full();
    let join = |tenant, class, database| (tenant, scheduler.join(request(tenant, class, database, 1 << 18)));
    let mut tickets: Vec<_> = (0..100).map(|database| join(NOISY, ReadClass::LockHolder, database)).collect();
    tickets.push(join(QUIET, ReadClass::Demand, 100));
    drop(gate);
    let order = order(tickets);
    assert_eq!((order.len(), &order[..3]), (101, &[NOISY, QUIET, NOISY][..]));
}

#[test]
fn teams_share_bytes_and_not_requests() {
    let (scheduler, _fillers, gate) = full();
    let join = |tenant, bytes| (tenant, scheduler.join(request(tenant, ReadClass::Demand, 1, bytes)));
    let tickets = (0..40).flat_map(|_| [join(NOISY, 1 << 20), join(QUIET, 1 << 17)]).collect();
    drop(gate);
    assert_eq!(order(tickets)[..45].iter().filter(|&&tenant| tenant == NOISY).count(), 5);
}

#[test]
fn the_more_urgent_class_of_a_lane_goes_first_and_the_other_does_not_starve() {
    use ReadClass::*;
    let (awaited, _fillers, gate) = full();
    let (ahead, _filler, other_gate) = full_ahead();
    for (scheduler, gate, classes) in
        [(awaited, gate, [Demand, LockHolder]), (ahead, other_gate, [Background, Prefetch])]
    {
        let tickets = classes.into_iter().flat_map(|class| (0..200).map(move |_| class));
        let tickets =
            tickets.map(|class| (class, scheduler.join(request(NOISY, class, 1, 1 << 17)))).collect();
        drop(gate);
        let order = order(tickets);
        assert_eq!(classes.map(|class| order[..160].iter().filter(|&&it| it == class).count()), [32, 128]);
    }
}

#[test]
fn a_window_full_of_awaited_reads_leaves_background_work_a_part() {
    let (scheduler, _fillers, _gate) = full();
    let mut work =
        [(); 3].map(|()| scheduler.join(request(NOISY, ReadClass::Background, 1, WINDOW_BYTES / 16)));
    assert_eq!(work.each_mut().map(is_called), [true, true, false]);
}

#[test]
fn a_promoted_read_overtakes_and_runs_once_and_an_abandoned_one_never() {
    let (scheduler, filler, gate) = full_ahead();
    let join = |label| (label, scheduler.join(request(NOISY, ReadClass::Prefetch, 1, 1 << 17)));
    let mut tickets: Vec<_> = (0..5).map(join).collect();
    tickets[4].1.promote(ReadClass::Demand);
    assert!(is_called(&mut tickets[4].1));
    drop((tickets.remove(2), gate));
    assert_eq!(order(tickets), [4, 0, 1, 3]);
    drop(filler);
    assert_eq!((scheduler.load().in_flight_bytes, scheduler.load().waiting), (0, 0));
}

#[test]
fn no_backlog_of_prefetches_or_guesses_delays_an_awaited_read_or_a_leaf_or_their_hedges() {
    let (scheduler, _filler, _gate) = full_ahead();
    let join = |tenant, class, bytes| scheduler.join(request(tenant, class, 1, bytes));
    let ahead = |tenant, class| scheduler.join(request(tenant, class, 2, 1 << 18));
    let mut backlog: Vec<_> = [ReadClass::Prefetch, ReadClass::Speculative]
        .into_iter()
        .flat_map(|class| (0..100).map(move |number| ahead(number % 3, class)))
        .collect();
    assert!(!backlog.iter_mut().any(is_called));
    for (class, bytes) in [(ReadClass::Demand, 1 << 18), (ReadClass::Speculative, 36 << 10)] {
        for mut read in [QUIET, NOISY, 7].map(|tenant| join(tenant, class, bytes)) {
            assert!(is_called(&mut read) && read.hedging().is_some());
        }
    }
    assert!(
        ahead(QUIET, ReadClass::Demand).hedging().is_some(),
        "though its own database's prefetches are queued"
    );
}

/// Shows the gauge a second in which bodies end evenly, and share a link of this rate.
fn carry(scheduler: &Scheduler, mb_per_s: u32, body_ms: u64, lateness_ms: u64) {
    let ([body_time, lateness], now) = ([body_ms, lateness_ms].map(Duration::from_millis), Instant::now());
    for end in (0..mb_per_s).map(|number| now + Duration::from_secs(1) * number / mb_per_s) {
        let is_late = window::has_queued(1_000_000, body_time, lateness);
        scheduler.0.lock().gauge.note(1_000_000, end - body_time..end, is_late);
    }
}

#[test]
fn a_link_is_narrow_only_if_it_has_been_full_at_a_low_rate() {
    let is_narrow_after = |(mb_per_s, body_ms, lateness_ms)| {
        let scheduler = scheduler(WINDOW_BYTES);
        carry(&scheduler, mb_per_s, body_ms, lateness_ms);
        scheduler.is_narrow()
    };
    let (new, quiet, short_of_cores, wide) = ((0, 0, 0), (50, 12, 0), (200, 100, 30), (1000, 100, 0));
    assert_eq!([new, quiet, short_of_cores, wide].map(is_narrow_after), [false; 4]);
    assert_eq!([(200, 100, 0), (8, 900, 5)].map(is_narrow_after), [true; 2]);
}

#[test]
fn a_measure_leaves_out_pauses_and_yields_to_proof_of_more_and_lapses() {
    let (mut gauge, start) = (Gauge::default(), Instant::now());
    let at = |ms| start + Duration::from_millis(ms);
    let mut mb_per_s_after = |bodies: &[(u64, u64, u64)], is_late| {
        bodies.iter().for_each(|&(mb, from, to)| gauge.note(mb * 1_000_000, at(from)..at(to), is_late));
        gauge.bytes_per_s(at(bodies.last()?.2)).map(|it| (it / 1e6).round())
    };
    assert_eq!(mb_per_s_after(&[(5, 20, 70), (20, 0, 125), (25, 5000, 5125)], true), Some(200.0));
    assert_eq!(mb_per_s_after(&[(10, 6000, 6250)], false), Some(200.0));
    assert_eq!(mb_per_s_after(&[(250, 7000, 7250)], false), Some(1000.0));
    assert_eq!(mb_per_s_after(&[(1, 8000, 9000)], true), Some(1000.0), "one stall doesn't make it narrow");
    assert_eq!(mb_per_s_after(&[(50, 9000, 9250)], true), Some(200.0));
    assert_eq!(mb_per_s_after(&[(1, 70_000, 70_010)], false), None);
}

#[test]
fn a_wide_link_is_crowded_only_behind_a_backlog_that_outlasts_two_rounds() {
    let scheduler = scheduler(256 << 20);
    let join = |class, database| scheduler.join(request(QUIET, class, database, 16 << 20));
    let crowded = || {
        [ReadClass::Prefetch, ReadClass::Speculative]
            .map(|class| is_crowded(&scheduler, class, 0, GROUP_BYTES))
    };
    let _some = Vec::from_iter((0..10).map(|database| join(ReadClass::Prefetch, database)));
    assert_eq!((scheduler.spare_bytes(), crowded()), (0, [false; 2]), "nothing has been measured");
    carry(&scheduler, 1000, 100, 0);
    assert_eq!(crowded(), [false; 2]);
    let _more = Vec::from_iter((10..20).map(|database| join(ReadClass::Prefetch, database)));
    assert_eq!(crowded(), [true; 2]);
}

#[test]
fn a_narrow_link_is_crowded_for_prefetches_only_by_the_backlogs_of_several_databases() {
    let classes = [ReadClass::Demand, ReadClass::Prefetch, ReadClass::Speculative, ReadClass::Background];
    let (idle, (scheduler, _filler, _gate)) = (scheduler(WINDOW_BYTES), full_ahead());
    [&idle, &scheduler].into_iter().for_each(|it| carry(it, 20, 200, 0));
    assert_eq!(classes.map(|class| is_crowded(&idle, class, 0, GROUP_BYTES)), [false; 4]);
    let join = |database, bytes| scheduler.join(request(QUIET, ReadClass::Prefetch, database, bytes));
    let crowded = || classes.map(|class| is_crowded(&scheduler, class, 0, GROUP_BYTES));
    let _scan = [join(1, 100 * WINDOW_BYTES), join(2, WINDOW_BYTES / 8)];
    assert_eq!(crowded(), [false, false, true, false]);
    let more = join(2, WINDOW_BYTES / 8);
    assert_eq!(crowded(), [false, true, true, false]);
    drop(more);
    assert!(!is_crowded(&scheduler, ReadClass::Prefetch, 0, GROUP_BYTES));
}

#[test]
fn a_busy_narrow_link_keeps_whole_reads_for_small_groups_and_for_chains_of_lookups() {
    let scheduler = scheduler(32 << 20);
    carry(&scheduler, 200, 100, 0);
    let crowded = || {
        [(1, 1 << 20), (1, GROUP_BYTES), (2, 1 << 20)]
            .map(|(database, bytes)| is_crowded(&scheduler, ReadClass::Prefetch, database, bytes))
    };
    let list = |rows| (0..rows).map(|_| scheduler.join(request(QUIET, ReadClass::Prefetch, 1, 1 << 20)));
    let mut reads = Vec::from_iter(list(10));
    assert_eq!(crowded(), [false; 3]);
    reads.extend(list(15));
    assert_eq!(crowded(), [true, false, false]);
    drop(reads);
    assert!(scheduler.0.lock().groups_ahead.is_empty());
}

#[test]
fn a_full_link_cuts_off_large_second_copies_and_hedges_the_prefetches_that_have_not_queued() {
    let scheduler = scheduler(WINDOW_BYTES);
    let join = |class, bytes| scheduler.join(request(QUIET, class, 1, bytes));
    assert_eq!(join(ReadClass::Demand, 1 << 18).hedging(), Some(Urgency::Awaited));
    let (first, last) =
        (join(ReadClass::Prefetch, WINDOW_BYTES / 4), join(ReadClass::Prefetch, WINDOW_BYTES));
    let mut queued = join(ReadClass::Prefetch, WINDOW_BYTES);
    let [leaf, group] = [36 << 10, 1 << 18].map(|bytes| join(ReadClass::Demand, bytes).hedging());
    assert_eq!((leaf, group), (Some(Urgency::Awaited), Some(Urgency::AwaitedOnce)));
    assert_eq!(last.hedging(), Some(Urgency::AwaitedOnce));
    drop((first, last));
    assert!(is_called(&mut queued) && queued.hedging().is_none());
}

#[test]
fn a_few_late_bodies_take_no_room_from_warm_ups_unless_the_link_is_narrow_or_tasks_are_late() {
    let spare_mib = |(mb_per_s, lateness_ms)| {
        let scheduler = scheduler(256 << 20);
        carry(&scheduler, mb_per_s, 100, 0);
        for _ in 0..3 {
            let read = scheduler.join(request(QUIET, ReadClass::Demand, 1, GROUP_BYTES));
            read.finish(Duration::from_millis(40), Duration::from_millis(lateness_ms));
        }
        scheduler.spare_bytes() >> 20
    };
    assert_eq!([(0, 0), (1000, 0), (200, 0), (1000, 30)].map(spare_mib), [64, 64, 8, 8]);
}

#[test]
fn a_backlog_leaves_no_room_for_its_own_team_and_a_share_for_others() {
    let (scheduler, _fillers, _gate) = full();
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
fn a_team_that_asks_for_little_passes_a_few_that_fill_the_window_and_keeps_its_hedges() {
    let scheduler = scheduler(WINDOW_BYTES);
    let join = |tenant| scheduler.join(request(tenant, ReadClass::Demand, 1, 1 << 18));
    let mut floods: Vec<_> = (0..100).map(|number| join(NOISY + number % 2)).collect();
    assert_eq!(floods.iter_mut().map(is_called).filter(|it| *it).count(), 16);
    let mut quiet = [(); 4].map(|()| join(QUIET));
    assert_eq!(quiet.each_mut().map(is_called), [true, true, true, false]);
    let [first, second, third, _] = quiet;
    drop((second, third));
    assert!(floods[0].hedging().is_none());
    drop(first);
    let mut alone = join(7);
    assert!(is_called(&mut alone) && alone.hedging().is_some());
}

#[test]
fn speculation_takes_only_what_is_spare_and_holds_nobody_up() {
    let scheduler = scheduler(WINDOW_BYTES);
    let join = |class, bytes| scheduler.join(request(QUIET, class, 1, bytes));
    let mut guesses = [(); 4].map(|()| join(ReadClass::Speculative, WINDOW_BYTES / 2));
    assert_eq!(guesses.each_mut().map(is_called), [true, true, false, false]);
    let mut needed = join(ReadClass::Demand, WINDOW_BYTES / 2);
    assert!(is_called(&mut needed) && needed.hedging().is_some());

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
    let first = join(WINDOW_BYTES / 8);
    assert!(first.hedging().is_some() && scheduler.spare_bytes() > 0);
    records.set(WINDOW_BYTES * 6);
    let _second = join(WINDOW_BYTES / 4);
    assert!(first.hedging().is_none() && scheduler.spare_bytes() == 0);
    let _more = [(); 2].map(|()| join(WINDOW_BYTES / 4));
    assert_eq!((scheduler.load().window_bytes, scheduler.load().waiting), (WINDOW_BYTES / 2, 1));
}

/// Ends one transfer of a steady load, which fills the window unless `load_bytes` says otherwise.
fn finish_one(window: &mut Window, load_bytes: Option<u64>, body_time: Duration, lateness: Duration) {
    let earlier_bytes = window.in_flight_bytes();
    window.begin(Lane::Awaited, load_bytes.unwrap_or(window.bytes()));
    window.end(Lane::Awaited, earlier_bytes);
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

/// Prefetches keep their part of the window full. A body that queues for 40 ms is too early to shrink the rest.
#[test]
fn prefetches_leave_the_wire_a_short_queue_and_a_pause_does_not_make_them_forget_that() {
    const LATENCY_S: f64 = 0.175;
    const LINK_BYTES_PER_S: f64 = 200e6;
    let mut window = Window::new(256 << 20);
    let fill = |window: &mut Window| {
        while window.has_room(Lane::Ahead) {
            window.begin(Lane::Ahead, 200_000);
        }
        window.in_flight_bytes() as f64 / LINK_BYTES_PER_S - LATENCY_S
    };
    for _ in 0..20_000 {
        let queue_s = fill(&mut window).max(0.0);
        window.note(200_000, Duration::from_secs_f64(queue_s + 0.002), Duration::ZERO);
        window.end(Lane::Ahead, 200_000);
    }
    window.end(Lane::Ahead, window.in_flight_bytes());
    assert!((0.0..0.03).contains(&fill(&mut window)));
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
        assert!(!window.has_room_for_hedges(Lane::Awaited) && !window.has_room(Lane::Speculative));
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
    window.end(Lane::Awaited, 200_000);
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
    let noisy_called = noisy.iter_mut().map(is_called).filter(|it| *it).count();
    assert_eq!((noisy_called, is_called(&mut quiet), is_called(&mut guess)), (3, true, false));
}
