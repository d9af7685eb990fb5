//! Drives the schedule with a model of one thread, a millisecond at a time.

use super::*;

const MS: Duration = Duration::from_millis(1);

struct Job {
    team: usize,
    arrived: u32,
    cost: u32,
    spent: u32,
    quantum: Duration,
    member: Option<Member>,
    is_on_trial: bool,
}

/// A request's team, its arrival, and its wait unless it was refused.
type Outcome = (usize, u32, Option<u32>);

/// `arrivals` gives the team and the cost of each request that comes in a given millisecond.
fn run(length: u32, arrivals: impl Fn(u32) -> Vec<(usize, u32)>) -> Vec<Outcome> {
    let (start, mut schedule) = (Instant::now(), Schedule::<Job>::new(1));
    let (mut running, mut outcomes) = (VecDeque::<Job>::new(), Vec::new());
    let id = |team: usize| TeamId::of(&team.to_string());
    for ms in 0.. {
        let now = Moment { wall: start + ms * MS, work: ms * MS };
        for (team, cost) in if ms < length { arrivals(ms) } else { Vec::new() } {
            let verdict = schedule.judge(now, id(team), cost == 1);
            let (quantum, is_on_trial) = (Duration::ZERO, verdict == Verdict::Try);
            match verdict {
                Verdict::Refuse => outcomes.push((team, ms, None)),
                _ => running.push_back(Job {
                    team,
                    arrived: ms,
                    cost,
                    spent: 0,
                    quantum,
                    member: None,
                    is_on_trial,
                }),
            }
        }
        running.extend(std::iter::from_fn(|| schedule.seat_next(now.wall)));
        let Some(mut job) = running.pop_front() else {
            if ms < length {
                continue;
            }
            break;
        };
        (job.spent, job.quantum) = (job.spent + 1, job.quantum.saturating_sub(MS));
        if job.spent == job.cost {
            job.member.inspect(|member| schedule.unseat(*member));
            job.member.inspect(|member| schedule.leave(now, *member, true));
            outcomes.push((job.team, job.arrived, Some(ms - job.arrived)));
        } else if job.is_on_trial {
            schedule.note_failed_trial(now);
            outcomes.push((job.team, job.arrived, None));
        } else if job.quantum.is_zero() {
            let has_had_seat = job.member.is_some();
            let member = *job.member.get_or_insert_with(|| schedule.join(now, id(job.team)));
            job.quantum = if has_had_seat { QUANTUM } else { FIRST_QUANTUM };
            schedule.unseat(member);
            schedule.queue(member, has_had_seat, job);
        } else {
            running.push_back(job);
        }
    }
    assert!(schedule.teams.is_empty() && schedule.seated.is_empty() && !schedule.has_queue());
    outcomes
}

fn every(period: u32, ms: u32, team: usize, cost: u32) -> Vec<(usize, u32)> {
    Vec::from_iter(ms.is_multiple_of(period).then_some((team, cost)))
}

fn longest_wait<'a>(outcomes: impl Iterator<Item = &'a Outcome>) -> u32 {
    outcomes.map(|(_, _, wait)| wait.expect("it isn't refused")).max().expect("there are some")
}

#[test]
fn an_overload_is_answered_at_capacity_and_in_time() {
    for (cost, period, teams) in
        [(12, 10, 1), (12, 6, 1), (20, 2, 1), (400, 100, 1), (12, 3, 50), (12, 3, 2000)]
    {
        let outcomes = run(60_000, |ms| every(period, ms, (ms / period) as usize % teams, cost));
        let in_time =
            outcomes.iter().filter(|(_, at, wait)| *at >= 30_000 && wait.is_some_and(|it| it < 3000));
        let share = in_time.count() as u32 * cost * 100 / 30_000;
        assert!(share >= 95, "{share}% with {cost} ms every {period} ms, from {teams} teams");
    }
}

#[test]
fn a_burst_and_a_busy_spell_are_not_refused() {
    let burst = run(800, |_| vec![(0, 12)]);
    assert!(longest_wait(burst.iter()) > 5000);
    let busy = run(60_000, |ms| if ms.is_multiple_of(1500) { vec![(0, 12); 120] } else { Vec::new() });
    assert!(longest_wait(busy.iter()) > 1000);
}

#[test]
fn other_teams_and_short_requests_pass_a_flood() {
    let load = |ms| [every(3, ms, 0, 12), every(100, ms, 1, 12), every(101, ms, 0, 1)].concat();
    let outcomes = run(30_000, load);
    assert!(longest_wait(outcomes.iter().filter(|(team, ..)| *team == 1)) < 150);
    let short = outcomes.iter().filter(|(team, at, _)| *team == 0 && at % 101 == 0 && at % 3 != 0);
    assert!(longest_wait(short) < 20);
    assert!(outcomes.iter().any(|(_, _, wait)| wait.is_none()));
}

#[test]
fn endless_statements_and_newcomers_do_not_starve_each_other() {
    let outcomes = run(20_000, |ms| if ms == 0 { vec![(0, 3000); 20] } else { every(50, ms, 0, 5) });
    assert!(longest_wait(outcomes.iter().filter(|(_, at, _)| *at > 1000)) < 100);
}

#[test]
fn all_is_normal_soon_after_a_spike() {
    let outcomes = run(20_000, |ms| every(if ms < 8000 { 3 } else { 20 }, ms, 0, 12));
    assert!(longest_wait(outcomes.iter().filter(|(_, at, _)| *at > 8500)) < 700);
}

#[test]
fn a_stuck_holder_loses_its_seat() {
    let (now, mut schedule) = (Moment { wall: Instant::now(), work: Duration::ZERO }, Schedule::new(1));
    for ticket in 0..5 {
        let member = schedule.join(now, TeamId::NONE);
        schedule.queue(member, false, ticket);
    }
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| schedule.seat_next(now.wall))), [0, 1, 2, 3]);
    schedule.expire(now.wall + 2 * SEAT_TIME_MAX);
    assert_eq!(schedule.seat_next(now.wall), Some(4));
}

#[test]
fn writers_in_line_are_a_backlog_only_on_a_full_compute() {
    let (wall, team, mut schedule) = (Instant::now(), TeamId::NONE, Schedule::<()>::new(1));
    let at = |ms| Moment { wall: wall + ms * MS, work: ms * MS };
    let members = Vec::from_iter((0..5).map(|_| schedule.join(at(0), team)));
    (0..299).for_each(|_| schedule.add_follower(team));
    schedule.leave(at(10), members[0], true);
    assert_eq!(schedule.wait(at(10)), 3000 * MS);
    assert_eq!([10, 1010].map(|ms| schedule.judge(at(ms), team, true)), [Verdict::Admit, Verdict::Try]);
    schedule.leave(at(1020), members[1], true);
    assert_eq!(schedule.judge(at(1020), team, true), Verdict::Admit);
}

#[test]
fn a_flood_is_refused_though_none_of_it_has_finished_and_some_is_cancelled() {
    let (wall, team, mut schedule) = (Instant::now(), TeamId::NONE, Schedule::<()>::new(1));
    let at = |ms| Moment { wall: wall + ms * MS, work: ms * MS };
    let members = Vec::from_iter((0..400).map(|_| schedule.join(at(0), team)));
    assert_eq!([200, 1200].map(|ms| schedule.judge(at(ms), team, true)), [Verdict::Admit, Verdict::Try]);
    members[..300].iter().for_each(|member| schedule.leave(at(1200), *member, false));
    assert_eq!(schedule.judge(at(1200), team, true), Verdict::Try);
}

#[test]
fn measured_waits_refuse_a_team_whose_queue_no_pace_shows() {
    for (is_short, refusal) in [(true, Verdict::Refuse), (false, Verdict::Try)] {
        let (wall, mut schedule) = (Instant::now(), Schedule::<()>::new(1));
        let [busy, quiet] = ["busy", "quiet"].map(TeamId::of);
        let at = |ms| Moment { wall: wall + ms * MS, work: ms * MS };
        let mut entries = Vec::from_iter((0..1000).map(|_| schedule.waits.enter(busy)));
        let mut report = |ms| {
            schedule.waits.note(at(ms).wall, &mut entries[0], 3000 * MS, is_short);
            [busy, quiet].map(|team| schedule.judge(at(ms), team, true))
        };
        assert_eq!([0, 400, 800].map(&mut report), [[Verdict::Admit; 2]; 3]);
        assert_eq!(report(1200), [refusal, Verdict::Admit]);
        entries.drain(150..).for_each(|entry| schedule.waits.leave(&entry));
        assert_eq!(schedule.judge(at(1300), busy, true), Verdict::Admit);
    }
}

#[test]
fn one_long_wait_refuses_nobody() {
    let (wall, team, mut schedule) = (Instant::now(), TeamId::NONE, Schedule::<()>::new(1));
    let mut entries = Vec::from_iter((0..1000).map(|_| schedule.waits.enter(team)));
    schedule.waits.note(wall, &mut entries[0], 9000 * MS, true);
    for ms in (0..3000).step_by(100) {
        assert_eq!(
            schedule.judge(Moment { wall: wall + ms * MS, work: ms * MS }, team, true),
            Verdict::Admit
        );
    }
}
