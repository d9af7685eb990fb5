//! Courses in Sequelize's manner: random UUID keys, and relations that are loaded a row at a time.
//!
//! It is kept aside for final figures.

use anyhow::Result;

use super::{
    Application, Home,
    orm::{Orm, marks},
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "school",
    key: Key::Uuid,
    text_times: true,
    spelling: ("", '`'),
    keeps_stream: true,
    bytes_a_user: 39_500,
    items: "Assignments",
    scanned: ("Submissions", "answer"),
    tables,
    preamble,
    sign_in,
    home,
    item,
    other_page,
    write,
};

fn tables(schema: &mut Schema) {
    let (created, member) = (("createdAt", Created), ("UserId", Refers(USERS, Member)));
    schema.add(
        "Users",
        1.0,
        &[("email", Email), ("name", Text(8, 30)), ("bio", Text(20, 600)), created],
        &["email"],
    );
    let session = [("sid", Token), ("UserId", Refers(USERS, Cycle)), ("data", Text(120, 400)), created];
    schema.add("Sessions", 2.0, &session, &["sid"]);
    let course = [("code", Token), ("syllabus", Text(200, 5000)), ("handedIn", Number(500)), created];
    schema.add("Courses", 0.15, &course, &["code"]);
    let course = ("CourseId", Refers(TEAMS, Cycle));
    let enrolment = [course, ("UserId", Refers(USERS, Shuffle)), ("progress", Number(100)), created];
    assert_eq!(schema.add("Enrolments", 3.0, &enrolment, &["UserId", "CourseId"]), MEMBERSHIPS);
    let units = schema.add("Units", 0.9, &[course, ("title", Text(10, 80)), created], &["CourseId"]);
    let assignment = [("UnitId", Refers(units, Cycle)), ("brief", Text(100, 3000)), created];
    let assignments = schema.add("Assignments", 2.7, &assignment, &["UnitId"]);
    let submission =
        [("AssignmentId", Refers(assignments, Any)), member, ("answer", Text(100, 2500)), created];
    let submissions =
        schema.add("Submissions", 15.0, &submission, &["AssignmentId UserId", "UserId createdAt"]);
    let grade =
        [("SubmissionId", Refers(submissions, InStep)), ("points", Number(100)), ("remark", Text(10, 500))];
    schema.add("Grades", 12.0, &grade, &["SubmissionId"]);
    schema.add("Notices", 2.0, &[course, member, ("body", Text(60, 1500)), created], &["CourseId createdAt"]);
    schema.add("Events", 25.0, &[course, member, ("verb", Text(10, 90)), created], &["UserId createdAt"]);
    schema.pad_to(30);
}

fn preamble(orm: &mut Orm) -> Result<()> {
    orm.run("", "PRAGMA FOREIGN_KEYS=ON", &[])?;
    orm.run("", "SELECT 1+1 AS result", &[]).map(drop)
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    let user = orm.find("Sessions", "sid", token)?.first("UserId")?;
    orm.find("Users", "id", &user)?.first("id")
}

fn home(orm: &mut Orm, user: &Value) -> Result<Home> {
    let own = std::slice::from_ref(user);
    let courses = orm.select("Enrolments", "WHERE @UserId = ?", own)?.all("CourseId");
    for course in &courses {
        orm.find("Courses", "id", course)?;
    }
    let place = orm.usual(&courses)?;
    let units =
        orm.select("Units", "WHERE @CourseId = ? ORDER BY @createdAt", std::slice::from_ref(&place))?;
    let items = orm.among("Assignments", "UnitId", &units.all("id"))?.all("id");
    let counts = format!(
        "SELECT @AssignmentId, count(*) FROM #Submissions WHERE @AssignmentId IN ({}) GROUP BY @AssignmentId",
        marks(&items)
    );
    orm.run("Submissions", &counts, &items)?;
    let newest = "WHERE @CourseId = ? ORDER BY @createdAt DESC LIMIT 5";
    orm.joined("Notices", ("UserId", "Users"), newest, std::slice::from_ref(&place))?;
    Ok(Home { place, items })
}

fn item(orm: &mut Orm, assignment: &Value) -> Result<()> {
    let unit = orm.find("Assignments", "id", assignment)?.first("UnitId")?;
    orm.find("Units", "id", &unit)?;
    let submissions =
        orm.select("Submissions", "WHERE @AssignmentId = ?", std::slice::from_ref(assignment))?;
    orm.among("Grades", "SubmissionId", &submissions.all("id")).map(drop)
}

fn other_page(orm: &mut Orm, user: &Value, _: &Home) -> Result<()> {
    let newest = "WHERE @UserId = ? ORDER BY @createdAt DESC LIMIT 10";
    let submissions = orm.select("Submissions", newest, std::slice::from_ref(user))?;
    orm.among("Grades", "SubmissionId", &submissions.all("id")).map(drop)
}

fn write(orm: &mut Orm, user: &Value, place: &Value, item: &Value) -> Result<()> {
    let earlier = "SELECT count(*) FROM #Submissions WHERE @AssignmentId = ? AND @UserId = ?";
    orm.run("Submissions", earlier, &[item.clone(), user.clone()])?;
    let submission = orm.insert("Submissions", &[("AssignmentId", item), ("UserId", user)])?;
    orm.insert("Grades", &[("SubmissionId", &submission)])?;
    let progress = "UPDATE #Enrolments SET `progress` = @progress + 1 WHERE @UserId = ? AND @CourseId = ?";
    orm.run("Enrolments", progress, &[user.clone(), place.clone()])?;
    orm.insert("Events", &[("CourseId", place), ("UserId", user)]).map(drop)
}
