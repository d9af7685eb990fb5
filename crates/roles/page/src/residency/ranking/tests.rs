use super::*;

const DISK: u64 = 1000;

impl Ranking {
    fn add(&mut self, id: u128, wakes: f64, bytes: u64) -> &mut Standing {
        let standing = self.enter(DatabaseId(id), Standing::new(&Row::new(DatabaseId(id), "a".into()), 0));
        (standing.wakes, standing.sizes) = (wakes, Some([bytes; LEVELS]));
        standing
    }

    fn warm(&mut self, id: u128, team: &str, bytes: u64) {
        let standing = self.add(id, 0.0, bytes);
        (standing.team, standing.warmed_at) = (Some(team.into()), Some(Timestamp(id as u64)));
    }

    fn residents(&mut self, day: u64) -> Vec<u128> {
        self.choose(DISK, Timestamp(1000 + day * DAY_MS));
        self.databases.iter().filter(|(_, it)| it.is_resident()).map(|(id, _)| id.0).collect()
    }
}

#[test]
fn room_goes_by_wakes_for_each_byte_and_a_newcomer_must_be_clearly_better() {
    let mut ranking = Ranking::default();
    for (id, wakes, bytes) in [(1, 1.0, 1), (2, 4.0, 100), (3, 10.0, 600), (4, 11.0, 700), (5, 900.0, 901)] {
        ranking.add(id, wakes, bytes);
    }
    assert_eq!(ranking.residents(0), [2, 3]);
    ranking.add(6, 14.0, 600);
    assert_eq!(ranking.residents(0), [2, 3]);
    ranking.add(6, 16.0, 600);
    assert_eq!(ranking.residents(0), [2, 6]);

    (1..=14).for_each(|day| assert_eq!(ranking.residents(day), [2, 6]));
    ranking.add(3, 7.0, 600);
    assert_eq!(ranking.residents(14), [2, 3]);
}

#[test]
fn first_pages_of_several_go_before_all_trees_of_one_until_there_is_room_or_it_is_warmed() {
    let mut ranking = Ranking::default();
    for (id, wakes) in [(1, 20.0), (2, 8.0), (3, 6.0), (4, 5.0), (5, 2.0)] {
        ranking.add(id, wakes, 0).sizes = Some([5, 220, 400, 600]);
    }
    let levels = |ranking: &mut Ranking, disk| {
        ranking.choose(disk, Timestamp(1000));
        Vec::from_iter(ranking.databases.values().map(|it| it.levels))
    };
    assert_eq!(levels(&mut ranking, DISK), [2, 2, 2, 2, 1]);
    ranking.databases.get_mut(&DatabaseId(5)).unwrap().warmed_at = Some(Timestamp(1000));
    assert_eq!(levels(&mut ranking, 3 * DISK), [4, 4, 3, 3, 4]);
    assert_eq!(levels(&mut ranking, 4 * DISK), [LEVELS; 5]);
}

#[test]
fn warming_takes_nothing_that_was_earned_nor_another_teams_even_share() {
    let mut ranking = Ranking::default();
    (10..30).for_each(|id| ranking.warm(id, "greedy", 50));
    assert_eq!(ranking.residents(0), Vec::from_iter(20..30));
    ranking.add(1, 2.0, 700);
    ranking.warm(2, "modest", 90);
    assert_eq!(ranking.residents(0), [1, 2, 28, 29]);
    ranking.warm(30, "greedy", 201);
    assert_eq!(ranking.residents(0), [1, 2, 28, 29]);
    ranking.add(3, 2.0, 200);
    assert_eq!(ranking.residents(1), [1, 3]);
}

#[test]
fn a_wake_counts_once_and_so_does_a_long_time_awake() {
    let mut row = Row::new(DatabaseId(1), "a".into());
    row.usage.wakes = 40;
    let (mut standing, old) = (Standing::new(&row, 1), row.clone());
    (row.usage.wakes, row.usage.active_us) = (42, 3 * ACTIVE_US_A_WAKE);
    [&row, &old, &row].into_iter().for_each(|row| standing.count(row, true));
    assert_eq!(standing.wakes, 6.0);
}

#[test]
fn a_flood_of_databases_that_wake_once_displaces_neither_residents_nor_busier_ones() {
    let mut ranking = Ranking::default();
    ranking.warm(1, "team", 10);
    ranking.add(2, 3.0, 2 * DISK);
    assert_eq!(ranking.residents(0), [1]);
    (3..2 * DATABASES_MAX as u128).for_each(|id| _ = ranking.add(id, 1.0, 1));
    let displaced = ranking.choose(DISK, Timestamp(1000)).displaced;
    displaced.iter().for_each(|id| _ = ranking.databases.remove(id));
    assert!(ranking.databases.len() <= DATABASES_MAX);
    assert!(ranking.databases.keys().take(2).eq(&[DatabaseId(1), DatabaseId(2)]));
}

#[test]
fn it_has_its_fixed_bytes() {
    let mut ranking = Ranking::default();
    ranking.add(1, 2.0, 300).warmed_at = Some(Timestamp(5));
    ranking.residents(0);
    let stored = [
        &b"TWrk\x02\0\x2a\0\0\0\xe8\x07\x01\x01"[..],
        &[0; 25],
        b"\x40\x01\xac\x02\xac\x02\xac\x02\xac\x02\x01\x05\x04\x2b\xb2\x90\x84",
    ]
    .concat();
    assert_eq!(ranking.encode(), stored);
    assert_eq!(Ranking::decode(&stored).unwrap(), ranking);
}

#[test]
fn footholds_come_before_residents_and_all_shrink_alike_on_a_short_disk() {
    let mut ranking = Ranking::default();
    for (id, wakes, claim) in [(1, 0.0, 100_000), (2, 0.0, 300_000), (3, 900.0, 200_000)] {
        ranking.add(id, wakes, 700_000).foothold = Foothold { claim, is_second: false, wanted: claim };
    }
    ranking.add(4, 0.0, 700_000).foothold = Foothold { claim: 300_000, is_second: true, wanted: 30_000 };
    let mut rooms = |disk| {
        ranking.choose(disk, Timestamp(1000));
        Vec::from_iter(ranking.databases.values().map(|it| ranking.room(it) / 1000))
    };
    assert_eq!(rooms(1_300_000), [100, 300, 700, 30]);
    assert_eq!(rooms(1_000_000), [100, 300, 200, 30]);
    assert_eq!(rooms(500_000), [51, 153, 102, 30]);
    assert_eq!(rooms(520_000), [51, 153, 102, 30], "a little more room isn't worth a copy");
    assert_eq!(rooms(1_000_000), [100, 300, 200, 30]);
}

#[test]
fn a_step_of_shrinking_brings_looks_only_at_the_footholds_that_it_changes() {
    let mut ranking = Ranking::default();
    for (id, wanted) in [(1, 900), (2, 10)] {
        ranking.add(id, 0.0, 0).foothold = Foothold { claim: 900, is_second: false, wanted };
    }
    assert_eq!(ranking.choose(DISK, Timestamp(1000)).changed, [DatabaseId(1)]);
    assert_eq!(ranking.choose(DISK, Timestamp(1000)).changed, []);
}

#[test]
fn wakes_count_from_the_first_session_on_and_never_at_a_second_home() {
    let mut row = Row::new(DatabaseId(1), "a".into());
    let (mut home, mut second) = (Standing::new(&row, 1), Standing::new(&row, 1));
    second.follow(Foothold { is_second: true, ..Foothold::default() });
    for (wakes, has_sessions) in [(5, false), (6, false), (6, true), (7, false)] {
        row.usage.wakes = wakes;
        [&mut home, &mut second].into_iter().for_each(|it| it.count(&row, has_sessions));
    }
    assert_eq!([home.wakes, second.wakes], [2.0, 0.0]);
}
