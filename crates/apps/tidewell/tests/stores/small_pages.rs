//! The store's client on a real store whose listings come a key or two at a time.

use axum::Router;
use axum::http::{HeaderMap, Method, Uri};
use futures::TryStreamExt;
use tidewell_store_client::{Bucket, Client, fixed_keys};
use tokio::net::TcpListener;

use crate::{ACCESS_KEY, SECRET_KEY, Server, call, signed};

/// Through a proxy that adds `max-keys` to each listing, and signs every request again.
async fn client(store: &Server, keys_a_page: usize) -> Client {
    let (listener, store) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), store.url.clone());
    let urls = &[format!("http://{}", listener.local_addr().unwrap())];
    let forward = move |method: Method, uri: Uri, headers: HeaderMap, body: String| async move {
        let is_listing = uri.query().is_some_and(|query| query.contains("prefix="));
        let limit = if is_listing { format!("&max-keys={keys_a_page}") } else { String::new() };
        let request = signed(method, &format!("{store}{uri}{limit}"), body).unwrap();
        let passed = headers.iter().filter(|(name, _)| matches!(name.as_str(), "content-md5" | "range"));
        let request = passed.fold(request, |it, (name, value)| it.header(name, value));
        let answer = request.send().await.unwrap();
        let mut headers = answer.headers().clone();
        headers.remove("transfer-encoding");
        (answer.status(), headers, answer.bytes().await.unwrap())
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward)).into_future());
    let (keys, style) = (fixed_keys(ACCESS_KEY, SECRET_KEY), Default::default());
    Client::connect(&Bucket {
        urls,
        name: "tidewell",
        region: "us-east-1",
        keys,
        allows_plain_http: false,
        style,
    })
    .unwrap()
}

/// `keeps_marker` has an object deleted while its marker of parts stays.
pub async fn leave_nothing_out(store: &Server, keeps_marker: bool) {
    for is_versioned in [false, true] {
        if is_versioned {
            let setting = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
            let answer =
                call(Method::PUT, &format!("{}/tidewell?versioning=", store.url), setting.into()).await;
            answer.unwrap().error_for_status().unwrap();
        }
        for keys_a_page in [1, 2] {
            let (client, prefix) =
                (client(store, keys_a_page).await, format!("db/{is_versioned}{keys_a_page}/"));
            let keys = ["1-a", "1-a.parts", "1-b", "1-c", "2-a", "2-b", "large/1/a", "large/2/a"]
                .map(|name| format!("{prefix}{name}"));
            for key in keys.iter().cycle().take(3 * keys.len()) {
                client.put(key, vec!["bytes".into()]).await.unwrap();
            }
            assert_eq!(client.list(&prefix).await.unwrap(), keys);
            let later: Vec<_> = client.listing(&prefix, Some(keys[2].clone())).try_collect().await.unwrap();
            assert_eq!(later, keys[3..]);

            let with_versions = async || {
                let url = format!("{}/tidewell?prefix={}&versions=", store.url, prefix.replace('/', "%2F"));
                let listing =
                    call(Method::GET, &url, String::new()).await.unwrap().error_for_status().unwrap();
                let listing = listing.text().await.unwrap();
                Vec::from_iter(
                    (0..keys.len()).filter(|&at| listing.contains(&format!("<Key>{}</Key>", keys[at]))),
                )
            };
            let (gone, kept): (Vec<_>, Vec<_>) =
                (0..keys.len()).partition(|at| [0, 3, 7].contains(at) || *at == 1 && !keeps_marker);
            client.delete(&Vec::from_iter(gone.into_iter().map(|at| keys[at].clone()))).await.unwrap();
            assert_eq!(with_versions().await, kept, "after a deletion in {prefix}");

            let hidden = format!("{}/tidewell/{}", store.url, keys[4]);
            call(Method::DELETE, &hidden, String::new()).await.unwrap().error_for_status().unwrap();
            client.delete(&client.list(&prefix).await.unwrap()).await.unwrap();
            client.erase_hidden(&prefix, |_| true).await.unwrap();
            assert_eq!(with_versions().await, [0; 0], "{prefix}");
        }
    }
}
