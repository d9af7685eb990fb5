//! An issue tracker in Prisma's manner: random UUID keys, no joins, an `IN` list for each relation, and a new stream for
//! each statement.

use anyhow::Result;

use super::{
    Application, Home,
    orm::{Orm, marks},
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "tracker",
    key: Key::Uuid,
    text_times: false,
    spelling: ("`main`.", '`'),
    keeps_stream: false,
    bytes_a_user: 63_000,
    items: "Issue",
    scanned: ("Issue", "description"),
    tables,
    preamble,
    sign_in,
    home,
    item,
    other_page,
    write,
};

fn tables(schema: &mut Schema) {
    let (created, member) = (("createdAt", Created), Refers(USERS, Member));
    let user = [("email", Email), ("name", Text(8, 30)), ("image", Text(60, 120)), created];
    schema.add("User", 1.0, &user, &["email"]);
    let session = [("token", Token), ("userId", Refers(USERS, Cycle)), ("userAgent", Text(90, 140)), created];
    schema.add("Session", 2.0, &session, &["token", "userId"]);
    schema.add("Organization", 0.1, &[("slug", Token), ("name", Text(8, 40)), created], &["slug"]);
    let (team, role) = (("organizationId", Refers(TEAMS, Cycle)), ("role", OneOf(&["admin", "member"])));
    let membership = [team, ("userId", Refers(USERS, Shuffle)), role, created];
    assert_eq!(
        schema.add("Membership", 2.0, &membership, &["userId organizationId", "organizationId"]),
        MEMBERSHIPS
    );
    let project = [team, ("name", Text(8, 40)), ("summary", Text(20, 400)), created];
    let projects = schema.add("Project", 0.3, &project, &["organizationId createdAt"]);
    let labels = schema.add(
        "Label",
        1.0,
        &[team, ("name", Text(4, 20)), ("color", Number(1 << 24))],
        &["organizationId"],
    );
    let issue = [
        ("projectId", Refers(projects, Skewed)),
        ("assigneeId", member),
        ("status", OneOf(&["open", "started", "done", "done"])),
        ("title", Text(20, 120)),
        ("description", Text(100, 2500)),
        ("revision", Number(9)),
        created,
    ];
    let issues = schema.add(
        "Issue",
        20.0,
        &issue,
        &["projectId createdAt", "projectId status", "assigneeId createdAt"],
    );
    let link = [("issueId", Refers(issues, InStep)), ("labelId", Refers(labels, OfTeam))];
    schema.add("IssueLabel", 20.0, &link, &["issueId labelId"]);
    let issue = ("issueId", Refers(issues, Recent));
    let comment = [issue, ("authorId", member), ("body", Text(40, 1200)), created];
    schema.add("Comment", 25.0, &comment, &["issueId createdAt"]);
    schema.add("Attachment", 0.5, &[issue, ("preview", Text(2000, 30_000)), created], &["issueId"]);
    let notification = [issue, ("userId", member), ("seen", Number(2)), created];
    schema.add("Notification", 15.0, &notification, &["userId seen createdAt"]);
    let activity = [issue, ("actorId", member), ("change", Text(30, 200)), created];
    schema.add("Activity", 15.0, &activity, &["issueId createdAt"]);
    schema.pad_to(28);
}

fn preamble(orm: &mut Orm) -> Result<()> {
    orm.run("", "PRAGMA foreign_keys = ON", &[])?;
    orm.probe("SELECT sqlite_version()");
    orm.run("", "SELECT 1", &[]).map(drop)
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    let user = orm.find("Session", "token", token)?.first("userId")?;
    orm.among("User", "id", &[user])?.first("id")
}

fn home(orm: &mut Orm, user: &Value) -> Result<Home> {
    let memberships = orm.among("Membership", "userId", std::slice::from_ref(user))?;
    let teams = orm.among("Organization", "id", &memberships.all("organizationId"))?;
    let team = orm.usual(&teams.all("id"))?;
    let projects = orm.select("Project", "WHERE @organizationId = ? ORDER BY @createdAt DESC", &[team])?;
    let place = orm.usual(&projects.all("id"))?;
    let items = list(orm, &place, 0)?;
    let unread =
        "SELECT COUNT(*) FROM (SELECT @id FROM #Notification WHERE (@userId = ? AND @seen = ?)) AS `sub`";
    orm.run("Notification", unread, &[user.clone(), 0.into()])?;
    Ok(Home { place, items })
}

fn list(orm: &mut Orm, project: &Value, offset: u64) -> Result<Vec<Value>> {
    let newest = "WHERE @projectId = ? ORDER BY @createdAt DESC LIMIT ? OFFSET ?";
    let issues = orm.select("Issue", newest, &[project.clone(), 20.into(), offset.into()])?;
    let ids = issues.all("id");
    orm.among("User", "id", &issues.all("assigneeId"))?;
    let links = orm.among("IssueLabel", "issueId", &ids)?;
    orm.among("Label", "id", &links.all("labelId"))?;
    let counts = format!(
        "SELECT COUNT(*), @issueId FROM #Comment WHERE @issueId IN ({}) GROUP BY @issueId",
        marks(&ids)
    );
    orm.run("Comment", &counts, &ids)?;
    Ok(ids)
}

fn item(orm: &mut Orm, issue: &Value) -> Result<()> {
    let found = orm.find("Issue", "id", issue)?;
    orm.among("Project", "id", &found.all("projectId"))?;
    let oldest = "WHERE @issueId = ? ORDER BY @createdAt ASC LIMIT ?";
    let comments = orm.select("Comment", oldest, &[issue.clone(), 30.into()])?;
    orm.among("User", "id", &[found.all("assigneeId"), comments.all("authorId")].concat())?;
    orm.among("Attachment", "issueId", &found.all("id"))?;
    orm.select("Activity", oldest, &[issue.clone(), 30.into()]).map(drop)
}

fn other_page(orm: &mut Orm, user: &Value, home: &Home) -> Result<()> {
    if orm.rng.bool() {
        return list(orm, &home.place, 20).map(drop);
    }
    let unread = "WHERE (@userId = ? AND @seen = ?) ORDER BY @createdAt DESC LIMIT ?";
    let inbox = orm.select("Notification", unread, &[user.clone(), 0.into(), 10.into()])?;
    let issues = orm.among("Issue", "id", &inbox.all("issueId"))?;
    orm.among("Project", "id", &issues.all("projectId")).map(drop)
}

fn write(orm: &mut Orm, user: &Value, place: &Value, item: &Value) -> Result<()> {
    orm.find("Project", "id", place)?;
    let issue = match orm.rng.bool() {
        true => orm.insert("Issue", &[("projectId", place), ("assigneeId", user)])?,
        false => item.clone(),
    };
    orm.insert("Comment", &[("issueId", &issue), ("authorId", user)])?;
    let revise = "UPDATE #Issue SET `status` = ?, `revision` = (@revision + ?) WHERE @id = ?";
    orm.run("Issue", revise, &["started".into(), 1.into(), issue.clone()])?;
    orm.insert("Activity", &[("issueId", &issue), ("actorId", user)])?;
    orm.insert("Notification", &[("issueId", &issue), ("userId", user)]).map(drop)
}
