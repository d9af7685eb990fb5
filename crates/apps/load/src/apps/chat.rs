//! A team's chat in Drizzle's manner: random UUID keys, joins for single relations, and long chains of short rows.

use anyhow::Result;

use super::{
    Application, Home,
    orm::{Orm, marks},
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "chat",
    key: Key::Uuid,
    text_times: false,
    spelling: ("", '"'),
    keeps_stream: false,
    bytes_a_user: 49_000,
    items: "message",
    scanned: ("message", "body"),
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
    let user = [("email", Email), ("name", Text(8, 30)), ("avatar", Text(60, 160)), created];
    schema.add("user", 1.0, &user, &["email"]);
    let session = [("token", Token), ("user_id", Refers(USERS, Cycle)), ("agent", Text(90, 140)), created];
    schema.add("session", 3.0, &session, &["token", "user_id"]);
    schema.add("workspace", 0.1, &[("slug", Token), ("name", Text(8, 40)), created], &["slug"]);
    let team = ("workspace_id", Refers(TEAMS, Cycle));
    let seat = [team, ("user_id", Refers(USERS, Shuffle)), ("role", OneOf(&["admin", "guest"])), created];
    assert_eq!(schema.add("seat", 1.5, &seat, &["user_id", "workspace_id"]), MEMBERSHIPS);
    let channel = [team, ("name", Text(4, 24)), ("topic", Text(20, 300)), ("messages", Number(900)), created];
    let channels = schema.add("channel", 0.6, &channel, &["workspace_id"]);
    let channel = ("channel_id", Refers(channels, Cycle));
    let message = [channel, member, ("body", Text(20, 1500)), ("replies", Number(4)), created];
    let messages = schema.add("message", 40.0, &message, &["channel_id created_at", "user_id created_at"]);
    let message = ("message_id", Refers(messages, Recent));
    let reaction = [message, member, ("emoji", OneOf(&["heart", "up", "eyes"])), created];
    schema.add("reaction", 20.0, &reaction, &["message_id user_id"]);
    schema.add(
        "upload",
        4.0,
        &[message, ("name", Text(10, 60)), ("preview", Text(200, 4000))],
        &["message_id"],
    );
    schema.add("mention", 8.0, &[message, member, created], &["message_id", "user_id created_at"]);
    schema.add("read_mark", 5.0, &[channel, member, created], &["user_id channel_id"]);
    schema.pad_to(24);
}

fn preamble(_: &mut Orm) -> Result<()> {
    Ok(())
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    let rest = "WHERE @token = ? LIMIT ?";
    orm.joined("session", ("user_id", "user"), rest, &[token.clone(), 1.into()])?.first("user_id")
}

fn home(orm: &mut Orm, user: &Value) -> Result<Home> {
    let own = std::slice::from_ref(user);
    let seats = orm.joined("seat", ("workspace_id", "workspace"), "WHERE @user_id = ?", own)?;
    let workspace = orm.usual(&seats.all("workspace_id"))?;
    let channels = orm.select("channel", "WHERE @workspace_id = ? ORDER BY @name", &[workspace])?.all("id");
    let marked = format!("WHERE @user_id = ? AND @channel_id IN ({})", marks(&channels));
    orm.select("read_mark", &marked, &[own, &channels].concat())?;
    let place = orm.usual(&channels)?;
    let items = list(orm, &place, 0)?;
    orm.run("mention", "SELECT count(*) FROM #mention WHERE @user_id = ?", own)?;
    Ok(Home { place, items })
}

fn list(orm: &mut Orm, channel: &Value, offset: u64) -> Result<Vec<Value>> {
    let newest = "WHERE @channel_id = ? ORDER BY @created_at DESC LIMIT ? OFFSET ?";
    let args = [channel.clone(), 25.into(), offset.into()];
    let ids = orm.joined("message", ("user_id", "user"), newest, &args)?.all("id");
    let reactions = orm.among("reaction", "message_id", &ids)?;
    orm.among("user", "id", &reactions.all("user_id"))?;
    orm.among("upload", "message_id", &ids)?;
    Ok(ids)
}

fn item(orm: &mut Orm, message: &Value) -> Result<()> {
    let message = std::slice::from_ref(message);
    orm.joined("message", ("channel_id", "channel"), "WHERE @id = ?", message)?;
    orm.joined("reaction", ("user_id", "user"), "WHERE @message_id = ?", message)?;
    orm.joined("mention", ("user_id", "user"), "WHERE @message_id = ?", message).map(drop)
}

fn other_page(orm: &mut Orm, user: &Value, home: &Home) -> Result<()> {
    if orm.rng.bool() {
        return list(orm, &home.place, 25).map(drop);
    }
    let newest = "WHERE @user_id = ? ORDER BY @created_at DESC LIMIT ?";
    orm.joined("mention", ("message_id", "message"), newest, &[user.clone(), 10.into()]).map(drop)
}

fn write(orm: &mut Orm, user: &Value, place: &Value, item: &Value) -> Result<()> {
    let message = orm.insert("message", &[("channel_id", place), ("user_id", user)])?;
    orm.insert_many("mention", 2, &[("message_id", &message)])?;
    let count = |table, column| format!(r#"UPDATE #{table} SET "{column}" = @{column} + 1 WHERE @id = ?"#);
    orm.run("message", &count("message", "replies"), std::slice::from_ref(item))?;
    orm.run("channel", &count("channel", "messages"), std::slice::from_ref(place))?;
    orm.insert("read_mark", &[("channel_id", place), ("user_id", user)]).map(drop)
}
