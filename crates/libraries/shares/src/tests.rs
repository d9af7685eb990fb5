use std::pin::pin;

use futures::FutureExt;

use super::*;

fn team(shares: &Shares, name: &str) -> Share {
    shares.of(TeamId::of(name))
}

#[test]
fn a_team_has_one_share_for_as_long_as_it_holds_any() {
    let shares = Shares::new(10, 6);
    let mut reds = team(&shares, "red").try_take(5).unwrap();
    assert!(reds.absorb(&mut team(&shares, "red").try_take(1).unwrap()));
    assert_eq!(team(&shares, "red").try_take(1).err(), Some(Full::Team));
    assert_eq!(team(&shares, "red").try_take(usize::MAX).err(), Some(Full::Team));
    let blue = team(&shares, "blue");
    assert_eq!((blue.try_take(5).err(), blue.held()), (Some(Full::All), 0));
    assert!(!reds.absorb(&mut blue.try_take(4).unwrap()));
    reds.shrink_to(2);
    assert!(shares.apart().try_take(7).is_err() && shares.exempt().try_take(8).is_ok());
    drop((reds, blue));
    assert!(shares.held() == 0 && shares.0.accounts.lock().is_empty());
}

#[test]
fn teams_whose_names_have_one_checksum_have_two_shares() {
    let (one, other) = ("team-oanrbesl", "team-vznhjqww");
    assert_eq!(tidewell_core::checksum(one.as_bytes()), tidewell_core::checksum(other.as_bytes()));
    let shares = Shares::new(2, 1);
    let _held = team(&shares, one).try_take(1).unwrap();
    assert!(team(&shares, other).try_take(1).is_ok());
}

#[test]
fn a_backlog_waits_in_order_and_behind_itself() {
    let shares = Shares::new(4, 2);
    let (red, blue) = (team(&shares, "red"), team(&shares, "blue"));
    let held = red.count(1);
    let (mut large, mut small) = (pin!(red.take(2)), pin!(red.take(1)));
    assert!((&mut large).now_or_never().is_none() && (&mut small).now_or_never().is_none());
    assert!(blue.take(2).now_or_never().is_some());
    drop(held);
    let large = large.now_or_never().unwrap();
    assert!((&mut small).now_or_never().is_none());
    drop(large);
    assert!(small.now_or_never().is_some());
}

#[test]
fn one_that_stops_waiting_keeps_nothing() {
    let shares = Shares::new(2, 2);
    let (_all, blue) = (team(&shares, "red").count(2), team(&shares, "blue"));
    assert!(blue.take(1).now_or_never().is_none());
    assert_eq!((blue.held(), shares.held(), shares.0.room.waiting.load(SeqCst)), (0, 2, 0));
}

#[test]
fn threads_that_contend_keep_to_the_limits_and_all_finish() {
    let shares = Shares::new(5, 3);
    std::thread::scope(|scope| {
        for number in 0..6 {
            let shares = &shares;
            scope.spawn(move || {
                for round in 0..2000 {
                    let share = team(shares, ["a", "b", "c"][number % 3]);
                    let _permit = futures::executor::block_on(share.take(1 + round % 3));
                    assert!(share.held() <= 3 && shares.held() <= 5);
                }
            });
        }
    });
    assert!(shares.held() == 0 && shares.0.accounts.lock().is_empty());
}

#[test]
fn parts_together_hold_no_more_than_their_whole() {
    let whole = Shares::new(100, 60);
    let (turns, bytes) = (whole.part(8, 4, 10), whole.part(90, 50, 1));
    let [red, blue] = ["red", "blue"].map(TeamId::of);
    let turn = turns.of(red).try_take(4).unwrap();
    assert_eq!(bytes.of(red).try_take(21).err(), Some(Full::Team));
    let mut held = bytes.of(red).try_take(20).unwrap();
    assert_eq!(bytes.of(blue).try_take(41).err(), Some(Full::All));
    assert!(!held.try_grow_to(21));
    drop(turn);
    assert!(held.try_grow_to(50));
    assert_eq!([whole.held(), turns.held(), bytes.held()], [50, 0, 50]);
    drop(held);
    assert_eq!([whole.held(), bytes.held()], [0, 0]);
}

#[tokio::test]
async fn work_that_fills_the_whole_can_finish_and_goes_before_new_work() {
    let whole = Shares::new(100, 60);
    let (turns, bytes) = (team(&whole.part(8, 4, 10), "red"), team(&whole.part(90, 90, 1), "red"));
    let mut held = bytes.try_take(60).unwrap();
    let mut newcomer = pin!(bytes.take(1));
    assert!(newcomer.as_mut().now_or_never().is_none());
    let first = turns.take_last(1).now_or_never().expect("it would wait for itself");
    let mut second = pin!(turns.take_last(1));
    assert!(second.as_mut().now_or_never().is_none(), "only one passes the limit");
    held.shrink_to(30);
    assert!(newcomer.as_mut().now_or_never().is_none());
    let _rest = (first, second.now_or_never().unwrap(), newcomer.now_or_never().unwrap());
    assert_eq!(whole.held(), 51);
}
