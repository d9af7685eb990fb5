//! A forum in Rails's manner: sparse integer keys that begin with the time, long texts in a table of their own, counter
//! columns, and a preamble that reads the schema.

use anyhow::Result;

use super::{
    Application, Home,
    orm::{Orm, marks},
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "forum",
    key: Key::Snowflake,
    text_times: true,
    spelling: ("", '"'),
    keeps_stream: true,
    bytes_a_user: 76_000,
    items: "topics",
    scanned: ("posts", "body"),
    tables,
    preamble,
    sign_in,
    home,
    item,
    other_page,
    write,
};

fn tables(schema: &mut Schema) {
    let (created, member) = (("created_at", Created), ("user_id", Refers(USERS, Member)));
    let user =
        [("email_address", Email), ("password_digest", Text(60, 61)), ("bio", Text(10, 1500)), created];
    schema.add("users", 1.0, &user, &["email_address"]);
    let session =
        [("token", Token), ("user_id", Refers(USERS, Cycle)), ("user_agent", Text(90, 140)), created];
    schema.add("sessions", 2.0, &session, &["token", "user_id"]);
    schema.add("communities", 0.04, &[("slug", Token), ("rules", Text(100, 3000)), created], &["slug"]);
    let community = ("community_id", Refers(TEAMS, Cycle));
    let membership = [community, ("user_id", Refers(USERS, Shuffle)), ("karma", Number(5000)), created];
    assert_eq!(
        schema.add("memberships", 2.5, &membership, &["user_id community_id", "community_id"]),
        MEMBERSHIPS
    );
    let board = [community, ("name", Text(6, 40)), ("topics_count", Number(900)), created];
    let boards = schema.add("boards", 0.16, &board, &["community_id"]);
    let topic = [
        ("board_id", Refers(boards, Skewed)),
        member,
        ("title", Text(20, 140)),
        ("posts_count", Number(9)),
        created,
    ];
    let topics = schema.add("topics", 8.0, &topic, &["board_id created_at", "user_id created_at"]);
    let text = [
        ("record_id", Refers(topics, InStep)),
        ("record_type", OneOf(&["Topic"])),
        ("body", Text(400, 14_000)),
        created,
    ];
    schema.add("action_text_rich_texts", 8.0, &text, &["record_type record_id"]);
    let topic = ("topic_id", Refers(topics, Recent));
    let post = [topic, member, ("body", Text(60, 2000)), created];
    let posts = schema.add("posts", 30.0, &post, &["topic_id created_at", "user_id created_at"]);
    let reaction =
        [("post_id", Refers(posts, Recent)), member, ("emoji", OneOf(&["heart", "up", "laugh"])), created];
    schema.add("reactions", 40.0, &reaction, &["post_id emoji", "user_id"]);
    schema.add("readings", 40.0, &[topic, member, created], &["user_id topic_id"]);
    let notification = [topic, member, ("read", Number(2)), ("params", Text(40, 200)), created];
    schema.add("notifications", 12.0, &notification, &["user_id read created_at"]);
    schema.pad_to(40);
}

fn preamble(orm: &mut Orm) -> Result<()> {
    orm.run("", "PRAGMA foreign_keys = ON", &[])?;
    orm.probe("PRAGMA journal_mode");
    orm.probe("SELECT sqlite_version(*)");
    let tables =
        "SELECT name FROM sqlite_master WHERE name <> 'sqlite_sequence' AND type IN ('table','view')";
    orm.run("", tables, &[])?;
    orm.run("", "PRAGMA table_xinfo(#sessions)", &[])?;
    orm.run("", "PRAGMA table_xinfo(#users)", &[]).map(drop)
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    let user = orm.find("sessions", "token", token)?.first("user_id")?;
    orm.find("users", "id", &user)?.first("id")
}

fn home(orm: &mut Orm, user: &Value) -> Result<Home> {
    let mine = "INNER JOIN #memberships ON @id = @memberships.community_id WHERE @memberships.user_id = ?";
    let communities = orm.select("communities", mine, std::slice::from_ref(user))?;
    let community = orm.usual(&communities.all("id"))?;
    let boards = orm.select("boards", "WHERE @community_id = ? ORDER BY @id ASC", &[community])?;
    let place = orm.usual(&boards.all("id"))?;
    let items = list(orm, user, &place, 0)?;
    let unread = "SELECT COUNT(*) FROM #notifications WHERE @user_id = ? AND @read = ?";
    orm.run("notifications", unread, &[user.clone(), 0.into()])?;
    Ok(Home { place, items })
}

fn list(orm: &mut Orm, user: &Value, board: &Value, offset: u64) -> Result<Vec<Value>> {
    let newest = "WHERE @board_id = ? ORDER BY @created_at DESC LIMIT ? OFFSET ?";
    let topics = orm.select("topics", newest, &[board.clone(), 15.into(), offset.into()])?;
    let ids = topics.all("id");
    orm.among("users", "id", &topics.all("user_id"))?;
    texts(orm, &ids)?;
    let read = format!("WHERE @user_id = ? AND @topic_id IN ({})", marks(&ids));
    orm.select("readings", &read, &[std::slice::from_ref(user), &ids].concat())?;
    let latest = format!(
        "SELECT MAX(@created_at), @topic_id FROM #posts WHERE @topic_id IN ({}) GROUP BY @topic_id",
        marks(&ids)
    );
    orm.run("posts", &latest, &ids)?;
    Ok(ids)
}

fn texts(orm: &mut Orm, topics: &[Value]) -> Result<()> {
    let condition = format!("WHERE @record_type = ? AND @record_id IN ({})", marks(topics));
    orm.select("action_text_rich_texts", &condition, &[&["Topic".into()], topics].concat()).map(drop)
}

fn item(orm: &mut Orm, topic: &Value) -> Result<()> {
    let found = orm.find("topics", "id", topic)?;
    texts(orm, &found.all("id"))?;
    let posts = orm.select(
        "posts",
        "WHERE @topic_id = ? ORDER BY @created_at ASC LIMIT ?",
        &[topic.clone(), 25.into()],
    )?;
    orm.among("users", "id", &[found.all("user_id"), posts.all("user_id")].concat())?;
    let ids = posts.all("id");
    let counts = "SELECT COUNT(*), @post_id, @emoji FROM #reactions WHERE @post_id";
    orm.run("reactions", &format!("{counts} IN ({}) GROUP BY @post_id, @emoji", marks(&ids)), &ids).map(drop)
}

fn other_page(orm: &mut Orm, user: &Value, home: &Home) -> Result<()> {
    if orm.rng.bool() {
        return list(orm, user, &home.place, 15).map(drop);
    }
    let posts = orm.select(
        "posts",
        "WHERE @user_id = ? ORDER BY @created_at DESC LIMIT ?",
        &[user.clone(), 10.into()],
    )?;
    let topics = orm.among("topics", "id", &posts.all("topic_id"))?;
    orm.among("boards", "id", &topics.all("board_id")).map(drop)
}

fn write(orm: &mut Orm, user: &Value, place: &Value, item: &Value) -> Result<()> {
    let count = |table, column| {
        format!(r#"UPDATE #{table} SET "{column}" = COALESCE("{column}", 0) + ? WHERE @id = ?"#)
    };
    orm.find("boards", "id", place)?;
    let topic = match orm.rng.bool() {
        true => {
            let topic = orm.insert("topics", &[("board_id", place), ("user_id", user)])?;
            orm.insert("action_text_rich_texts", &[("record_id", &topic)])?;
            orm.run("boards", &count("boards", "topics_count"), &[1.into(), place.clone()])?;
            topic
        }
        false => {
            orm.insert("posts", &[("topic_id", item), ("user_id", user)])?;
            orm.run("topics", &count("topics", "posts_count"), &[1.into(), item.clone()])?;
            item.clone()
        }
    };
    orm.insert("readings", &[("topic_id", &topic), ("user_id", user)])?;
    orm.insert("notifications", &[("topic_id", &topic)]).map(drop)
}
