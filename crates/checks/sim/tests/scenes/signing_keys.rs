//! The signing keys that a gateway keeps, when their team has been quiet for a while.

use std::cell::RefCell;

use serde_json::{Value, json};
use tidewell_faults::sleep_ms;
use tidewell_testkit::Api;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::{api, play, play_with};

const PROVIDER: &str = "127.0.0.1:999";
const PEM: &str = "-----BEGIN PUBLIC KEY-----
MCowBQYDK2VwAyEAjDum3sZfqbw6bOdTCBiFIwudtvape/OkVwKGE4JzMHA=
-----END PUBLIC KEY-----";
const JWK_X: &str = "jDum3sZfqbw6bOdTCBiFIwudtvape_OkVwKGE4JzMHA";
/// For red's `main`, from the issuer `id`, until the year 2286.
const TOKEN: &str = "eyJhbGciOiJFZERTQSJ9.\
    eyJ0ZWFtIjoicmVkIiwiZGF0YWJhc2UiOiJtYWluIiwiYSI6InJ3IiwiaXNzIjoiaWQiLCJleHAiOjEwMDAwMDAwMDAwfQ.\
    c5qPsk_gBYASkV0wSsSFnaQxJGVu-sAreX8Kc8v2qItNNYZ1HjrKz9tk6X6JSO2qdYbfqPorR-CYDy7D6m1lCA";

async fn team_with(admin: &Api, key: Value) {
    admin.post("teams", json!({"name": "red"})).await;
    admin.create("main.red").await;
    admin.post("keys?team=red", key).await;
    assert_eq!(status(admin).await, 200);
}

async fn status(api: &Api) -> u16 {
    api.with_token(TOKEN).database("main").script("SELECT 1").await.map_or_else(|it| it.status, |_| 200)
}

#[test]
fn a_key_that_is_added_again_works_at_once() {
    play(async |scene| {
        let (admin, key) = (api(&scene.lab, 0), json!({"name": "login", "public_key": PEM}));
        team_with(&admin, key.clone()).await;
        admin.call("DELETE", "keys/login?team=red", Value::Null).await.unwrap();
        admin.post("keys?team=red", key).await;
        sleep_ms(5000).await;
        assert_eq!(status(&admin).await, 200);
    });
}

#[test]
fn a_key_ends_within_a_minute_of_leaving_its_jwks() {
    play_with(&["gateway=--jwks-allow=http://127.0.0.1:999"], async |scene| {
        let (admin, listener) = (api(&scene.lab, 0), TcpListener::bind(PROVIDER).await.unwrap());
        let with_key = json!({"keys": [{"kty": "OKP", "crv": "Ed25519", "x": JWK_X}]});
        let set = RefCell::new(with_key.clone());
        let provide = async {
            loop {
                let mut socket = BufReader::new(listener.accept().await.unwrap().0);
                while socket.read_line(&mut String::new()).await.unwrap() > 2 {}
                let answer = format!("HTTP/1.0 200 OK\r\n\r\n{}", set.borrow());
                socket.write_all(answer.as_bytes()).await.unwrap();
            }
        };
        let ask = async {
            team_with(
                &admin,
                json!({"name": "login", "jwks_url": format!("http://{PROVIDER}"), "issuer": "id"}),
            )
            .await;
            for (served, expected) in
                [(json!({"keys": []}), 401), (with_key.clone(), 200), (Value::Null, 503), (with_key, 200)]
            {
                set.replace(served);
                sleep_ms(61_000).await;
                assert_eq!(status(&admin).await, expected);
            }
            scene.lab.role("catalog").into_iter().for_each(|member| scene.lab.kill(member));
            for second in 0..90 {
                sleep_ms(1000).await;
                let failure = admin.with_token(TOKEN).database("main").script("SELECT 1").await.err();
                assert_eq!(failure, None, "after {second} s without the catalog");
            }
        };
        tokio::select! {
            () = provide => {}
            () = ask => {}
        }
    });
}
