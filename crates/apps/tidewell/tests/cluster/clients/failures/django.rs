//! django-libsql-backend, over HTTP and over a WebSocket.

use super::*;

/// What the program has printed, and the sum of the accounts.
async fn in_django(arguments: &str) -> (String, Value) {
    run(&installed().await.1, &format!(".venv/bin/python with_django.py {arguments}"), TOTAL).await
}

#[tokio::test]
async fn it_commits_nothing_of_a_block_whose_write_has_failed() {
    let query = "SELECT sum(n) || ' ' || (SELECT count(*) FROM hits) FROM accounts";
    let outcome = run(&installed().await.1, ".venv/bin/python with_django.py conflicts http", query).await;
    assert_eq!(outcome, ("IntegrityError".into(), "0 1".into()));
}

#[tokio::test]
async fn it_reads_blobs_over_http() {
    assert_eq!(in_django("blobs http").await.0, "(b'', b'A', b'AB', b'ABC', None)");
}

#[tokio::test]
async fn executemany_stops_at_the_row_that_fails() {
    assert_eq!(in_django("many http").await, ("IntegrityError".into(), 2.into()));
}

#[tokio::test]
async fn a_save_that_its_driver_would_never_commit_is_refused() {
    assert_eq!(in_django("saves ws").await, ("OperationalError".into(), 2.into()));
}

#[tokio::test]
async fn a_block_whose_commit_its_driver_would_skip_is_refused() {
    assert_eq!(in_django("nests ws").await, ("DatabaseError".into(), 0.into()));
}

#[tokio::test]
async fn the_manuals_backend_makes_it_work_as_on_a_file() {
    for (program, said, total) in [
        ("saves", "", 12),
        ("nests", "", 2),
        ("raises", "KeyError", 0),
        ("conflicts", "IntegrityError", 0),
        ("by_hand", "", 2),
        ("by_hand_after_a_block", "", 2),
        ("fails_to_commit", "", 12),
        ("goes_on_after_a_failed_commit", "", 2),
        ("times_out", "", 14),
        ("saves_by_key", "", 2),
        ("text", "NaN", 0),
    ] {
        assert_eq!(in_django(&format!("{program} mended")).await, (said.into(), total.into()), "{program}");
    }
}

/// Before a query, the backend commits the block's writes just as it does at a block's end.
#[tokio::test]
#[should_panic(expected = "the debit has committed alone")]
async fn it_rolls_back_a_block_that_has_read_over_http() {
    assert_eq!(in_django("raises http").await.1, 0, "the debit has committed alone");
}

/// The backend tells Django that its `UPDATE` has matched a row before it sends that, so no `INSERT` follows.
#[tokio::test]
#[should_panic(expected = "the save has stored nothing")]
async fn a_block_saves_a_new_object_that_has_a_key_over_http() {
    let (said, total) = in_django("saves_by_key http").await;
    assert_eq!(said.is_empty(), total == 2, "the save has stored nothing");
}

/// The backend is given the text.
#[tokio::test]
#[should_panic(expected = "it became a float")]
async fn it_reads_the_text_nan_over_http() {
    assert_eq!(in_django("text http").await.0, "NaN", "it became a float");
}
