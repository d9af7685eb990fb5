//! Management commands change only what they are given.

use serde_json::json;

use crate::{fails, start, succeeds};

#[tokio::test]
async fn an_undelete_refuses_the_id_of_another_name() {
    let cluster = start(&[]).await;
    let (api, mut ids) = (cluster.api(), Vec::new());
    for name in ["shop", "blog"] {
        api.create(name).await;
        ids.push(api.show(name).await["id"].as_str().unwrap().to_owned());
        api.delete(name).await;
    }
    fails(&mut cluster.command(&["db", "undelete", "shop", "--id", &ids[1]]), "named shop has the id").await;
    assert_eq!(api.get("databases").await["databases"], json!([]));
    succeeds(&mut cluster.command(&["db", "undelete", "shop", "--id", &ids[0]])).await;
    assert_eq!(api.show("shop").await["id"], ids[0]);
}
