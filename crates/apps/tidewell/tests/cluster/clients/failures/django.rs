//! Django, with Tidewell's backend, and with django-libsql-backend over HTTP and over a WebSocket.

use super::*;

/// What the program has printed, and the sum of the accounts.
async fn in_django(arguments: &str) -> (String, Value) {
    run(&installed().await.1, &format!(".venv/bin/python with_django.py {arguments}"), TOTAL).await
}

/// The backend would commit a block's writes before each query, and claim that an `UPDATE` has matched a row.
#[tokio::test]
async fn a_block_is_refused_over_http() {
    for program in ["raises", "conflicts", "saves_by_key"] {
        assert_eq!(in_django(&format!("{program} http")).await, ("DataError".into(), 0.into()), "{program}");
    }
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
async fn tidewells_backend_makes_it_work_as_on_a_file() {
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
        assert_eq!(in_django(&format!("{program} tidewell")).await, (said.into(), total.into()), "{program}");
    }
}

/// The backend is given the text.
#[tokio::test]
#[should_panic(expected = "it became a float")]
async fn it_reads_the_text_nan_over_http() {
    assert_eq!(in_django("text http").await.0, "NaN", "it became a float");
}
