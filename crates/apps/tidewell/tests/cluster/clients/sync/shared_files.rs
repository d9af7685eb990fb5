//! Several connections or cursors on one replica's file. libSQL's client is safe with them until a generation ends.

use super::*;

const TEXT: &str = "SELECT text FROM notes WHERE id = 1";

async fn two_workers(api: &Api) -> [Replica; 2] {
    let mut first = Replica::of_python(api, "libsql").await;
    first.does(&["sync"]).await;
    api.database("shop").run(&add_notes(20, 3000)).await;
    first.does(&["sync"]).await;
    let application = Application::on_existing(api, "shop", "http", first.folder.path(), &first.line).await;
    let mut second = Replica { line: first.line.clone(), application, folder: TempDir::new().unwrap() };
    second.does(&["sync"]).await;
    [first, second]
}

async fn take_turns(ends: bool) {
    let (_cluster, api, shop) = open_shop().await;
    let mut workers = two_workers(&api).await;
    if ends {
        end_generation(&api).await;
    }
    for (turn, commits) in [70, 1, 1, 70].into_iter().enumerate() {
        for _ in 0..commits {
            shop.run(&add_notes(1, 3000)).await;
        }
        workers[turn % 2].does(&["sync"]).await;
        workers[turn % 2].answers(NOTES, &shop.rows(NOTES).await).await;
    }
}

#[tokio::test]
async fn two_workers_take_turns_at_one_file() {
    take_turns(false).await;
}

#[tokio::test]
#[should_panic(expected = "WAL frame insert conflict")]
async fn two_workers_take_turns_across_a_generations_end() {
    take_turns(true).await;
}

#[tokio::test]
#[should_panic(expected = "the file has gone back")]
async fn a_worker_that_is_a_generation_behind_spares_the_others_pages() {
    let (_cluster, api, shop) = open_shop().await;
    let [mut first, mut late] = two_workers(&api).await;
    shop.run("UPDATE notes SET text = 'old' WHERE id = 1").await;
    end_generation(&api).await;
    shop.run("UPDATE notes SET text = 'new' WHERE id = 1").await;
    first.does(&["sync"]).await;
    first.ask("hold SELECT id FROM notes").await;
    late.ask("sync").await;
    first.ask("release").await;
    first.does(&["sync"]).await;
    assert_eq!(first.ask(TEXT).await, json!([["new"]]), "the file has gone back");
}

async fn write_beside_a_reader(ends: bool) {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&add_notes(3, 20)).await;
    let mut replica = Replica::of_python(&api, "autocommit").await;
    replica.does(&["sync"]).await;
    replica.ask("hold SELECT id FROM notes").await;
    for _ in 0..70 {
        shop.run(&add_notes(1, 20)).await;
    }
    if ends {
        end_generation(&api).await;
    }
    let has_begun = !replica.ask("run BEGIN").await.is_string();
    replica.ask("release").await;
    if has_begun {
        replica.does(&["run COMMIT"]).await;
    }
    replica.does(&["run UPDATE notes SET text = 'mine' WHERE id = 1"]).await;
    assert_eq!(shop.value(TEXT).await, "mine", "the write is lost");
}

#[tokio::test]
async fn a_write_beside_a_reader_is_stored() {
    write_beside_a_reader(false).await;
}

#[tokio::test]
#[should_panic(expected = "the write is lost")]
async fn a_write_beside_a_reader_is_stored_at_a_generations_end() {
    write_beside_a_reader(true).await;
}
