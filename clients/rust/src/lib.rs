//! What the applications here share with the tests that run them.

/// Lets the test suspend the database or kill a node, and returns when that is done.
pub async fn pause() {
    println!("pause");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await.unwrap();
}
