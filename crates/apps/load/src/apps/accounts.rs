//! Accounts in an authentication library's manner. Every key is random, and a user's rows are scattered over the whole of
//! each table, so no part of any tree is busier than another.

use anyhow::Result;

use super::{
    Application, Home,
    orm::Orm,
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "accounts",
    key: Key::Uuid,
    text_times: true,
    spelling: ("", '"'),
    keeps_stream: false,
    bytes_a_user: 10_000,
    items: "device",
    scanned: ("event", "detail"),
    tables,
    preamble,
    sign_in,
    home,
    item,
    other_page,
    write,
};

fn tables(schema: &mut Schema) {
    let (created, owner) = (("createdAt", Created), ("userId", Refers(USERS, Shuffle)));
    let user = [("email", Email), ("name", Text(8, 30)), ("profile", Text(200, 1500)), created];
    schema.add("user", 1.0, &user, &["email"]);
    let session = [("token", Token), ("userId", Refers(USERS, Cycle)), ("userAgent", Text(90, 140)), created];
    schema.add("session", 2.0, &session, &["token", "userId"]);
    schema.add("organization", 0.2, &[("slug", Token), ("metadata", Text(100, 900)), created], &["slug"]);
    let team = ("organizationId", Refers(TEAMS, Cycle));
    let member = [team, owner, ("role", OneOf(&["owner", "member"])), created];
    assert_eq!(schema.add("member", 2.0, &member, &["userId", "organizationId"]), MEMBERSHIPS);
    schema.add("account", 2.0, &[owner, ("accessToken", Text(300, 1200)), created], &["userId"]);
    let device = [owner, ("publicKey", Text(150, 400)), ("uses", Number(99)), created];
    let devices = schema.add("device", 3.0, &device, &["userId"]);
    let event = [("deviceId", Refers(devices, Any)), ("detail", Text(60, 600)), created];
    schema.add("event", 10.0, &event, &["deviceId createdAt"]);
    schema.pad_to(20);
}

fn preamble(orm: &mut Orm) -> Result<()> {
    orm.run("", "SELECT 1", &[]).map(drop)
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    let user = orm.find("session", "token", token)?.first("userId")?;
    orm.find("user", "id", &user)?.first("id")
}

fn home(orm: &mut Orm, user: &Value) -> Result<Home> {
    let user = std::slice::from_ref(user);
    orm.among("account", "userId", user)?;
    let memberships = orm.among("member", "userId", user)?;
    let teams = orm.among("organization", "id", &memberships.all("organizationId"))?;
    let place = orm.usual(&teams.all("id"))?;
    let members = orm.select("member", "WHERE @organizationId = ? LIMIT ?", &[place.clone(), 100.into()])?;
    orm.among("user", "id", &members.all("userId"))?;
    Ok(Home { place, items: orm.among("device", "userId", user)?.all("id") })
}

fn item(orm: &mut Orm, device: &Value) -> Result<()> {
    orm.find("device", "id", device)?;
    let newest = "WHERE @deviceId = ? ORDER BY @createdAt DESC LIMIT ?";
    orm.select("event", newest, &[device.clone(), 10.into()]).map(drop)
}

fn other_page(orm: &mut Orm, user: &Value, home: &Home) -> Result<()> {
    orm.among("session", "userId", std::slice::from_ref(user))?;
    orm.among("event", "deviceId", &home.items).map(drop)
}

fn write(orm: &mut Orm, user: &Value, _: &Value, device: &Value) -> Result<()> {
    orm.find("user", "id", user)?;
    orm.run("device", r#"UPDATE #device SET "uses" = @uses + ? WHERE @id = ?"#, &[1.into(), device.clone()])?;
    orm.insert("event", &[("deviceId", device)]).map(drop)
}
