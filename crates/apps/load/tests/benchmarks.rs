//! Runs the binary against a mock: it must pass a right server, and catch a wrong one.

mod mock;

use std::path::Path;

use mock::{Flaw, Mock};
use serde_json::json;
use tokio::process::{Child, Command};

const STORM: &str =
    "storm --population 40 --sizes-mb 1 --amendments 10 --wakes 24 --follow-ups 6 --writers 5 --seconds 0.3";
const WRITERS: &str = "writers --databases 4 --rows 50 --seconds 0.3 --warm-up 0";

/// Gives the figures of a run that passed, or the complaints of one that failed. `~` is a space within an argument.
async fn load(mock: &Mock, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewell-load"));
    command
        .args(arguments.split(' ').map(|word| word.replace('~', " ")))
        .args(["--time-limit-s", "120"])
        .env_remove("TIDEWELL_DIR");
    command.args(["--url", &mock.url, "--store-url", &mock.url, "--token", "secret"]);
    let output = command.output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[tokio::test]
async fn a_storm_answers_every_request_reuses_its_set_up_and_restores_the_store() {
    let mock = Mock::start(Flaw::Flaky).await;
    let faults = mock.faults.lock().clone();
    let bulk = format!("{} --through-sql --bulk", STORM.replace("--sizes-mb 1", "--sizes-mb 2"));
    for arguments in [STORM.to_owned(), STORM.to_owned(), format!("{STORM} --through-sql"), bulk] {
        let figures = load(&mock, &arguments).await.unwrap();
        for line in [
            "cold key: n 8 ",
            "cold index: n 8 ",
            "cold transaction: n 8 ",
            "cold join: n 6 ",
            "warm wake: n 6 ",
        ] {
            assert!(figures.contains(line), "{line} is not in {figures}");
        }
        assert_eq!(*mock.faults.lock(), faults);
    }
}

#[tokio::test]
async fn a_storm_of_faults_keeps_to_its_timetable_or_says_that_it_cannot() {
    let mock = Mock::start(Flaw::Flaky).await;
    let faults = "faults --population 24 --sizes-mb 1 --amendments 10 --wakes 24 --writers 5 --sessions 0 --seconds 0.3";
    let complaint = load(&mock, faults).await.unwrap_err();
    assert!(complaint.contains("--peak-at to make them yourself"), "{complaint}");
    let complaint = load(&mock, &format!("{faults} --peak-at 1")).await.unwrap_err();
    assert!(complaint.contains("too late for none"), "{complaint}");

    let now = || std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let peak = now() + 15;
    let dir = tempfile::tempdir().unwrap();
    let files = [0, 1].map(|shard| dir.path().join(format!("{shard}.json")).display().to_string());
    let [first, second] = [0, 1].map(|shard| {
        format!(
            "{faults} --cases page-store --peak-at {peak} --run one --shard {shard}/2 --json {}",
            files[shard]
        )
    });
    tokio::try_join!(load(&mock, &first), load(&mock, &second)).unwrap();
    let figures = load(&mock, &format!("merge {}", files.join(" "))).await.unwrap();
    assert!(now() + 1 >= peak && figures.contains("page-store, wake: n 24 "), "{figures}");
    assert!(figures.contains("take-overs 0"), "{figures}");
}

#[tokio::test]
async fn a_wrong_row_fails_the_storm() {
    let complaints = load(&*Mock::start(Flaw::WrongText).await, STORM).await.unwrap_err();
    assert!(complaints.contains("wrong answer"), "{complaints}");
}

#[tokio::test]
async fn capacity_tries_each_storm_and_checks_its_answers() {
    let capacity =
        "capacity --population 40 --sizes-mb 1 --amendments 10 --writers 2 --seconds 0.3 --trials 2";
    let figures = load(&*Mock::start(Flaw::Flaky).await, capacity).await.unwrap();
    for line in ["calm wake: n ", "\n50/s ", "\ncapacity: wakes/s "] {
        assert!(figures.contains(line), "{line} is not in {figures}");
    }
    assert_eq!(figures.matches("writers' p99").count(), 2, "{figures}");
    let complaints = load(&*Mock::start(Flaw::WrongText).await, capacity).await.unwrap_err();
    assert!(complaints.contains("wrong answer"), "{complaints}");
}

#[tokio::test]
async fn sessions_time_each_case_and_catch_wrong_rows_and_lost_updates() {
    let sessions =
        "sessions --databases 6 --sizes-mb 3 --days 1 --scan-share 0.5 --rate 50 --pause 0.01 --writers 0";
    let figures = load(&*Mock::start(Flaw::None).await, sessions).await.unwrap();
    for case in ["import", "returning", "new"] {
        for line in
            ["first read: n 6 ", "first page: n 6 ", "later page: n 18 ", "write: n 6 ", "each: requests"]
        {
            assert!(figures.contains(&format!("{case}, {line}")), "{case}, {line} is not in {figures}");
        }
    }
    assert!(figures.contains("by app, new forum: n 2 ") && !figures.contains("helpdesk"), "{figures}");
    for flaw in [Flaw::WrongText, Flaw::LosesUpdates] {
        let complaints = load(&*Mock::start(flaw).await, &format!("{sessions} --seed 1")).await.unwrap_err();
        assert!(complaints.contains("wrong answer"), "{complaints}");
    }
}

#[tokio::test]
async fn sessions_time_later_visitors_and_pages_through_one_connection() {
    let sessions = "sessions --databases 2 --apps accounts --sizes-mb 3 --days 0 --rate 50 --pause 0 --writers 0 \
        --cases new --rounds 2 --visitors 3 --visitors-until 0.1 --one-connection 2";
    let figures = load(&*Mock::start(Flaw::None).await, sessions).await.unwrap();
    for line in ["new, first page: n 4 ", "later visitor: n 12 ", "page through one connection: n 8 "] {
        assert!(figures.contains(line), "{line} is not in {figures}");
    }
}

#[tokio::test]
async fn a_week_reports_by_wake_and_by_database_and_catches_wrong_rows() {
    let week = "week --databases 6 --sizes-mb 3 --days 3 --day 0.1 --wakes-a-day 3";
    let figures = load(&*Mock::start(Flaw::None).await, week).await.unwrap();
    for line in ["by day, 3: n ", "within 300 ms: by wake ", "by database ", "each wake: requests"] {
        assert!(figures.contains(line), "{line} is not in {figures}");
    }
    let complaints = load(&*Mock::start(Flaw::WrongText).await, week).await.unwrap_err();
    assert!(complaints.contains("wrong answer"), "{complaints}");
}

#[tokio::test]
async fn writers_allow_for_refusals_and_unknown_outcomes() {
    let mock = Mock::start(Flaw::Flaky).await;
    for more in ["--rate 50 --hot 1", "--clients 8 --work order"] {
        let figures = load(&mock, &format!("{WRITERS} {more}")).await.unwrap();
        assert!(figures.contains("commits/s"), "{figures}");
    }
}

#[tokio::test]
async fn a_lost_commit_fails_the_writers() {
    let complaints =
        load(&*Mock::start(Flaw::LosesUpdates).await, &format!("{WRITERS} --clients 8")).await.unwrap_err();
    assert!(complaints.contains("were acknowledged"), "{complaints}");
}

#[tokio::test]
async fn churn_passes_a_right_server_and_catches_lost_updates() {
    let churn = "churn --size-mb 1 --seconds 0.3 --settle 0 --slow-writer 0";
    assert!(load(&*Mock::start(Flaw::None).await, churn).await.unwrap().contains("cold wake after churn"));
    let complaints = load(&*Mock::start(Flaw::LosesUpdates).await, churn).await.unwrap_err();
    assert!(complaints.contains("updates, but"), "{complaints}");
}

#[tokio::test]
async fn shards_merge_into_the_whole_storm() {
    let (mock, dir) = (Mock::start(Flaw::None).await, tempfile::tempdir().unwrap());
    let files = [0, 1].map(|shard| dir.path().join(format!("{shard}.json")).display().to_string());
    load(&mock, &format!("{STORM} --set-up-only")).await.unwrap();
    let [first, second] =
        [0, 1].map(|shard| format!("{STORM} --run one --shard {shard}/2 --json {}", files[shard]));
    tokio::try_join!(load(&mock, &first), load(&mock, &second)).unwrap();
    let plot = dir.path().join("plot.svg");
    load(&mock, &format!("merge {} --plot {} --of cold~key", files.join(" "), plot.display())).await.unwrap();
    assert!(std::fs::read_to_string(plot).unwrap().contains("cold key, p99 ms"));
    let figures = load(&mock, &format!("merge {}", files.join(" "))).await.unwrap();
    assert!(figures.contains("cold key: n 8 ") && figures.contains("mean wakes/s 80"), "{figures}");
}

#[tokio::test]
async fn idle_counts_store_requests() {
    let idle = "idle --databases 20 --woken 5 --settle 0 --watch 0.01";
    let figures = load(&*Mock::start(Flaw::None).await, idle).await.unwrap();
    assert!(
        figures.contains("store requests: with 100 0, all new 0, half slept 0, some slept 0"),
        "{figures}"
    );
}

#[tokio::test]
async fn versus_runs_each_kind_of_work() {
    let versus =
        "versus --only tidewell --cases update16,order1,stepwise1,read1,bulk4 --seconds 0.1 --rows 100";
    let figures = load(&*Mock::start(Flaw::None).await, versus).await.unwrap();
    assert_eq!(figures.matches(" tw: ").count(), 5, "{figures}");
}

#[tokio::test]
async fn interactive_checks_what_clients_were_told() {
    let interactive = "interactive --begin deferred --clients 1 --seconds 0.1 --rows 10";
    let figures = load(&*Mock::start(Flaw::None).await, interactive).await.unwrap();
    assert_eq!(figures.matches("us deferred: ").count(), 4, "{figures}");
    let checkout =
        format!("{interactive} --work checkout --client-delay-us 0 --seconds 1").replace("--seconds 0.1", "");
    assert!(load(&*Mock::start(Flaw::LosesUpdates).await, &checkout).await.is_err());
}

/// Writes a cluster.json whose nodes are processes that only sleep.
fn describe(mock: &Mock, dir: &Path, roles: &[&str]) -> Vec<Child> {
    let sleeper = ["sleep", "100", "100"];
    let spawn = |_| Command::new(sleeper[0]).args(&sleeper[1..]).kill_on_drop(true).spawn().unwrap();
    let children: Vec<_> = roles.iter().map(spawn).collect();
    let nodes = roles.iter().zip(&children).map(|(role, child)| {
        std::fs::create_dir(dir.join(role)).unwrap();
        std::fs::write(dir.join(role).join("data"), vec![1; 2 << 20]).unwrap();
        json!({"name": role, "role": role, "pid": child.id(), "address": "127.0.0.1:0", "data_dir": dir.join(role), "metrics_url": "", "command": sleeper})
    });
    let nodes: Vec<_> = nodes.collect();
    let cluster =
        json!({"gateways": [mock.url], "admin_token": "secret", "store_url": mock.url, "nodes": nodes});
    std::fs::write(dir.join("cluster.json"), cluster.to_string()).unwrap();
    children
}

#[tokio::test]
async fn failover_kills_the_node_and_measures_the_gap() {
    let (mock, dir) = (Mock::start(Flaw::None).await, tempfile::tempdir().unwrap());
    let mut nodes = describe(&mock, dir.path(), &["log"]);
    let failover = "failover --databases 2 --roles log --faults paused,killed --seconds 0.2";
    let figures = load(&mock, &format!("{failover} --dir {}", dir.path().display())).await.unwrap();
    for line in ["log killed, commit: n", "log paused, wake: n 44 ", "replica lag: n"] {
        assert!(figures.contains(line), "{line} is not in {figures}");
    }
    assert!(!nodes[0].wait().await.unwrap().success());
}

#[tokio::test]
async fn upload_lag_plots_its_phases_and_catches_a_full_log_folder() {
    let (mock, dir) = (Mock::start(Flaw::None).await, tempfile::tempdir().unwrap());
    let (_nodes, folder) = (describe(&mock, dir.path(), &["log", "page", "compute"]), dir.path().display());
    let lag = "upload-lag --writers 20 --hot 1 --phases 1,1,1,1 --log-disk-limit-mb 1";
    let complaints = load(&mock, &format!("{lag} --dir {folder} --out {folder}/lag")).await.unwrap_err();
    assert!(complaints.contains("1 failed: a log folder reached 2."), "{complaints}");
    assert!(!dir.path().join("page").exists());
    assert!(mock.faults.lock()["put_error_rate"].is_null());
    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    assert!(read("lag.csv").contains("\n3,stopped,2"));
    assert_eq!(read("lag.svg").matches("<polyline").count(), 5);
}

#[tokio::test]
async fn hot_writers_count_their_bytes_and_check_their_rows() {
    let hot = "hot --databases 1 --size-mb 1 --warm-up 0.1 --seconds 0.2 --flat-out 0.1 --wakes 0 --rows";
    for rows in ["inserts", "mixed", "blobs"] {
        let figures = load(&*Mock::start(Flaw::None).await, &format!("{hot} {rows}")).await.unwrap();
        for line in [
            "\ncommit: n ",
            "\nupload lag, first half: n 1 ",
            "\nbytes per byte of rows: ",
            "\none database flat out: MB/s ",
        ] {
            assert!(figures.contains(line), "{line} is not in {figures}");
        }
    }
    let complaints = load(&*Mock::start(Flaw::WrongText).await, &format!("{hot} inserts")).await.unwrap_err();
    assert!(complaints.contains("wrong answer"), "{complaints}");
}

#[tokio::test]
async fn a_peak_passes_a_right_server_and_catches_a_lost_commit() {
    let peak = "peak --population 20 --sizes-mb 1 --amendments 0 --wakes 20 --sessions 0 --writers 40 --hot 1 --hot-mb 1 \
                --warm-up 0.1 --seconds 1 --phases";
    let figures = load(&*Mock::start(Flaw::None).await, &format!("{peak} calm")).await.unwrap();
    for line in ["calm, first answer: n 20 ", "calm, fully cold ", "calm, hot commit: n ", "calm, commit: n "]
    {
        assert!(figures.contains(line), "{line} is not in {figures}");
    }
    let mock = Mock::start(Flaw::LosesUpdates).await;
    load(&mock, &format!("{peak} calm --set-up-only")).await.unwrap();
    assert_eq!(mock.suspended.lock().iter().filter(|name| name.starts_with("storm-")).count(), 20);
    let complaints = load(&mock, &format!("{peak} calm")).await.unwrap_err();
    assert!(complaints.contains("checking ledger-"), "{complaints}");
    let complaints = load(&mock, &format!("{peak} killed")).await.unwrap_err();
    assert!(complaints.contains("--by-hand to lose it yourself"), "{complaints}");

    let surging = peak.replace("--wakes 20", "--wakes 10 --cold-every 1 --surges 1,2 --by-hand");
    let figures = load(&*Mock::start(Flaw::None).await, &format!("{surging} calm,calm")).await.unwrap();
    for line in ["calm, first answer: n 10 ", "calm 2, first answer: n 20 "] {
        assert!(figures.contains(line) && !figures.contains("idle key"), "{line} is not in {figures}");
    }
}

#[tokio::test]
async fn hot_writers_are_shared_out_among_shards() {
    let (mock, dir) = (Mock::start(Flaw::None).await, tempfile::tempdir().unwrap());
    let files = [0, 1].map(|shard| dir.path().join(format!("{shard}.json")).display().to_string());
    let hot = "hot --databases 2 --size-mb 1 --warm-up 0 --seconds 0.2 --flat-out 0 --run one";
    let [first, second] = [0, 1].map(|shard| format!("{hot} --shard {shard}/2 --json {}", files[shard]));
    tokio::try_join!(load(&mock, &first), load(&mock, &second)).unwrap();
    let figures = load(&mock, &format!("merge {}", files.join(" "))).await.unwrap();
    assert!(figures.contains("upload lag, first half: n 2 "), "{figures}");
}

#[tokio::test]
async fn branches_and_count_pass_a_right_server_and_catch_wrong_rows() {
    let beside = "--writers 2 --cold-rate 20 --population 20 --sizes-mb 1 --schemas shop --amendments 0";
    for (command, line) in [
        ("branches --templates 2 --life 0 --settle 0", "branch, written and read: n "),
        ("count --databases 40 --teams 2 --depth 3", "cold wake: n 40 "),
    ] {
        let arguments = format!("{command} --template-mb 1 --rate 80 --seconds 0.5 {beside}");
        let figures = load(&*Mock::start(Flaw::Flaky).await, &arguments).await.unwrap();
        assert!(figures.contains(line), "{line} is not in {figures}");
        let complaints = load(&*Mock::start(Flaw::WrongText).await, &arguments).await.unwrap_err();
        assert!(complaints.contains("wrong answer"), "{complaints}");
    }
}
