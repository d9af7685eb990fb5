use futures::{FutureExt, poll};
use tidewell_core::TeamId;

use super::*;
use crate::Gate;

fn tenant() -> Arc<Tenant> {
    Tenant::new(Gate::start(1), TeamId::NONE)
}

fn pass(tenant: &Arc<Tenant>, standing: Standing) -> Pass {
    Pass::ask(tenant, standing, Duration::ZERO).unwrap()
}

async fn take_lock(ahead: u32, wait: impl Future<Output = ()>) {
    wait_for_lock(ahead, wait.map(Ok::<_, ()>)).await.unwrap();
}

#[tokio::test]
async fn a_trial_ends_when_it_grows_long_unless_it_has_committed() {
    let trial = async |used, commits| {
        let work = async {
            if commits {
                keep();
            }
            Runner::default().go_on(used, true).await;
        };
        Pass { is_on_trial: true, ..pass(&tenant(), Standing::Newcomer) }.over(work, || false).await
    };
    assert_eq!(trial(SHORT / 2, false).await, Ok(()));
    assert_eq!(trial(SHORT, false).await, Err(Denial::NoCpu));
    assert_eq!(trial(SHORT, true).await, Ok(()));
}

#[tokio::test]
async fn a_trial_ends_when_its_turns_between_waits_add_up() {
    let work = async {
        let mut runner = Runner::default();
        runner.pause(SHORT / 2).await;
        runner.pause(SHORT / 2).await;
    };
    let trial = Pass { is_on_trial: true, ..pass(&tenant(), Standing::Newcomer) };
    assert_eq!(trial.over(work, || false).await, Err(Denial::NoCpu));
}

#[tokio::test]
async fn a_wait_counts_from_when_the_fiber_is_woken() {
    let reports = async |is_woken_first: bool| {
        let tenant = tenant();
        let work = async {
            let mut runner = Runner::default();
            runner.note_queue(true);
            let bell = runner.begin_turn(Waker::noop()).unwrap();
            runner.pause(SHORT / 2).await;
            is_woken_first.then(|| bell.wake_by_ref());
            let work = || tenant.gate.change(|_, now| now.work);
            let until = work() + Duration::from_millis(150);
            while work() < until {}
            bell.wake();
            runner.begin_turn(Waker::noop());
            tenant.gate.change(|schedule, now| !schedule.waits.all.pace(now.wall).is_zero())
        };
        pass(&tenant, Standing::Newcomer).over(work, || false).await.unwrap()
    };
    assert_eq!([reports(true).await, reports(false).await], [true, false]);
}

#[tokio::test]
async fn a_trial_joins_no_line_of_long_writers() {
    let tenant = tenant();
    let write = async |is_on_trial| {
        Pass { is_on_trial, ..pass(&tenant, Standing::Newcomer) }.over(take_lock(0, async {}), || false).await
    };
    tenant.note_writer(10 * SHORT, false);
    assert_eq!(write(true).await, Ok(()));
    (0..3).for_each(|_| tenant.note_writer(10 * SHORT, false));
    assert_eq!([write(true).await, write(false).await], [Err(Denial::NoCpu), Ok(())]);
}

#[tokio::test]
async fn only_a_new_writer_that_has_not_begun_is_dropped_with_its_client() {
    let write = async |standing, locks: u32| {
        let work = async {
            for earlier in 1..locks {
                take_lock(earlier, async {}).await;
            }
            take_lock(1, tokio::task::yield_now()).await;
        };
        pass(&tenant(), standing).over(work, || true).await
    };
    assert_eq!(write(Standing::Newcomer, 1).await, Err(Denial::ClientGone));
    assert_eq!(write(Standing::Newcomer, 2).await, Ok(()));
    assert_eq!(write(Standing::Continues, 1).await, Ok(()));
}

#[tokio::test]
async fn nothing_but_the_lock_keeps_a_writer_whose_client_has_gone() {
    for earlier in ["claims", "long work", "a lock that was refused"] {
        let work = async {
            match earlier {
                "claims" => wait_in_line(async {}).await,
                "long work" => Runner::default().pause(2 * SHORT).await,
                _ => _ = wait_for_lock(0, async { Err::<(), ()>(()) }).await,
            }
            take_lock(1, tokio::task::yield_now()).await;
        };
        let outcome = pass(&tenant(), Standing::Newcomer).over(work, || true).await;
        assert_eq!(outcome, Err(Denial::ClientGone), "{earlier}");
    }
}

#[tokio::test]
async fn a_queued_statement_goes_on_when_another_ends_or_its_database_is_hurried() {
    let tenant = tenant();
    let statement = || {
        let work = async {
            let mut runner = Runner::default();
            runner.go_on(SHORT, true).await;
            runner
        };
        Box::pin(pass(&tenant, Standing::Newcomer).over(work, || false))
    };
    let mut seated = Vec::from_iter((0..4).map(|_| statement().now_or_never().unwrap()));
    let [mut dropped, mut first, mut second] = [statement(), statement(), statement()];
    assert!(
        poll!(&mut dropped).is_pending() && poll!(&mut first).is_pending() && poll!(&mut second).is_pending()
    );
    drop((dropped, seated.pop()));
    seated.push(first.now_or_never().unwrap());
    assert!(poll!(&mut second).is_pending());
    let _hurry = tenant.hurry();
    assert!(second.now_or_never().is_some());
}

#[tokio::test]
async fn a_trial_opens_no_transaction_while_its_teams_transactions_are_long() {
    let tenant = tenant();
    let long = async |standing| {
        let work = async {
            let mut runner = Runner::default();
            runner.go_on(SHORT, true).await;
            runner
        };
        pass(&tenant, standing).over(work, || false).await.unwrap()
    };
    let begin = async |is_on_trial, commits: bool| {
        let work = async {
            commits.then(keep);
            leave_open(false);
        };
        Pass { is_on_trial, ..pass(&tenant, Standing::Newcomer) }.over(work, || false).await
    };
    let _query = long(Standing::Newcomer).await;
    assert_eq!(begin(true, false).await, Ok(()));
    let statement = long(Standing::Continues).await;
    assert_eq!(begin(true, false).await, Err(Denial::NoCpu));
    assert_eq!([begin(false, false).await, begin(true, true).await], [Ok(()), Ok(())]);
    drop(statement);
    assert_eq!(begin(true, false).await, Ok(()));
}

#[tokio::test]
async fn a_transactions_requests_make_one_turn_at_the_lock() {
    let tenant = tenant();
    for _ in 0..3 {
        for (ms, keeps_lock) in [(0, true), (10, true), (20, true), (0, false)] {
            tenant.note_writer(Duration::from_millis(ms), keeps_lock);
        }
    }
    tenant.has_excessive_line(10);
    assert_eq!(tenant.gate.take_strain().delay, Duration::from_millis(300));
}
