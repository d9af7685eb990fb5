//! Two teams whose databases have the same names, and the tokens of their groups and keyrings.

use serde_json::{Value, json};

use super::Session;
use crate::client::{Client, Stream, Transport};
use crate::record::Source::Primary;
use crate::record::What;

impl Session {
    /// Each team has a database named `pair`. The first team's other one is in a group, and is renamed and erased.
    pub async fn keep_namesakes_apart(&self, pair: &str) -> Option<()> {
        let [first, second] = ["a", "b"].map(|end| format!("{pair}-{end}"));
        let [old, new] = [(); 2].map(|()| format!("{pair}-n{:x}", self.new_id()));
        let post = async |path: &str, body: Value| self.client.call("POST", path, body).await;
        // Each takes effect once, and is a conflict from then on.
        let exists = async |path: &str, body| {
            post(path, body).await.err().is_none_or(|it| it.code == "NAME_TAKEN").then_some(())
        };
        for team in [&first, &second] {
            exists("teams", json!({"name": team})).await?;
            exists("databases", json!({"name": pair, "team": team})).await?;
        }
        exists(&format!("groups?team={first}"), json!({"name": "apart"})).await?;
        let token = async |path: String, body| {
            Some(self.client.with_token(post(&path, body).await.ok()?["token"].as_str()?))
        };
        let access = || json!({"access": "read_write"});
        let outside_the_group = token(format!("groups/default/tokens?team={first}"), access()).await?;
        let other_team = token(format!("teams/{second}/tokens"), Value::Null).await?;
        exists("databases", json!({"name": old, "team": first, "group": "apart"})).await?;
        for (client, name) in
            [(&other_team, &old), (&other_team, &format!("{pair}.{first}")), (&outside_the_group, &old)]
        {
            self.reach_in_vain(client, name).await;
        }
        let (start, result) = (self.record.now(), other_team.list("", 1).await);
        self.record.add(
            start,
            0,
            What::List { required: vec![pair.into()], optional: Vec::new(), most: None, result },
        );

        let renaming = async {
            self.try_token(&mut Stream::new(&self.client, &old, Primary, Transport::Pipeline), "SELECT 1")
                .await;
            if post(&format!("databases/{old}.{first}/rename"), json!({"name": new})).await.is_ok() {
                self.reach_in_vain(&self.client, &old).await;
                let _ = self
                    .client
                    .call("DELETE", &format!("databases/{new}.{first}?erase=true"), Value::Null)
                    .await;
            }
        };
        let name = format!("t{:x}", self.new_id());
        let [tokens, named, group] = ["tokens", &format!("tokens/{name}"), "groups/default/tokens"]
            .map(|it| format!("{it}?team={second}"));
        let terms = json!({"name": name, "access": "read_only", "expires_in_s": 600});
        tokio::join!(
            renaming,
            self.outlive_at(pair, [&tokens, &named], terms),
            self.outlive_at(pair, [&group, &group], access())
        );
        Some(())
    }

    async fn reach_in_vain(&self, client: &Client, name: &str) {
        let (start, failure) =
            self.try_token(&mut Stream::new(client, name, Primary, Transport::Pipeline), "SELECT 1").await;
        self.record.add(start, 0, What::Trespass { how: format!("{name}, which is out of reach"), failure });
    }
}
