//! A help desk in a query builder's manner: text keys that begin with the time, WITHOUT ROWID tables, joins and
//! subqueries. It is kept aside for final figures, so that nothing is tuned to it.

use anyhow::Result;

use super::{
    Application, Home,
    orm::{Orm, marks},
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "helpdesk",
    key: Key::Ulid,
    text_times: false,
    spelling: ("", '"'),
    keeps_stream: false,
    bytes_a_user: 160_000,
    items: "ticket",
    scanned: ("message", "html"),
    tables,
    preamble,
    sign_in,
    home,
    item,
    other_page,
    write,
};

fn tables(schema: &mut Schema) {
    let (created, agent) = (("created_at", Created), ("agent_id", Refers(USERS, Member)));
    schema.add("agent", 1.0, &[("email", Email), ("signature", Text(20, 300)), created], &["email"]);
    schema.add("login", 2.0, &[("secret", Token), ("agent_id", Refers(USERS, Cycle)), created], &["secret"]);
    schema.add("workspace", 0.125, &[("domain", Token), ("branding", Text(200, 2000)), created], &["domain"]);
    let workspace = ("workspace_id", Refers(TEAMS, Cycle));
    let seat = [workspace, ("agent_id", Refers(USERS, Shuffle)), ("level", Number(3))];
    assert_eq!(schema.add("seat", 1.0, &seat, &["agent_id", "workspace_id"]), MEMBERSHIPS);
    let inboxes =
        schema.add("inbox", 0.25, &[workspace, ("address", Email), created], &["workspace_id", "address"]);
    let contact = [workspace, ("email", Email), ("company", Text(8, 60)), created];
    let contacts = schema.add("contact", 10.0, &contact, &["email", "workspace_id created_at"]);
    let ticket = [
        ("inbox_id", Refers(inboxes, Skewed)),
        ("contact_id", Refers(contacts, OfTeam)),
        agent,
        ("state", OneOf(&["open", "waiting", "closed", "closed"])),
        ("subject", Text(20, 160)),
        created,
    ];
    let tickets =
        schema.add("ticket", 30.0, &ticket, &["inbox_id state created_at", "contact_id", "agent_id state"]);
    let ticket = ("ticket_id", Refers(tickets, Recent));
    let message = [ticket, agent, ("mail_id", Token), ("html", Text(200, 6000)), created];
    schema.add("message", 50.0, &message, &["ticket_id created_at", "mail_id"]);
    let deadline = [("ticket_id", Refers(tickets, InStep)), ("minutes", Number(3000)), created];
    schema.add("deadline", 30.0, &deadline, &["ticket_id"]);
    schema.add(
        "audit",
        40.0,
        &[ticket, agent, ("detail", Text(20, 200)), created],
        &["ticket_id", "agent_id created_at"],
    );
    schema.add(
        "article",
        1.0,
        &[workspace, ("views", Number(9000)), ("body", Text(1000, 25_000))],
        &["workspace_id views"],
    );
    schema.pad_to(33);
}

fn preamble(orm: &mut Orm) -> Result<()> {
    orm.run("", "select 1", &[])?;
    orm.run("", "PRAGMA user_version", &[])?;
    orm.select("migrations", "order by @changed desc limit 1", &[]).map(drop)
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    orm.joined("login", ("agent_id", "agent"), "where @secret = ?", std::slice::from_ref(token))?
        .first("agent_id")
}

fn home(orm: &mut Orm, agent: &Value) -> Result<Home> {
    let seats = orm.joined(
        "seat",
        ("workspace_id", "workspace"),
        "where @agent_id = ?",
        std::slice::from_ref(agent),
    )?;
    let inboxes = orm.among("inbox", "workspace_id", &seats.all("workspace_id"))?.all("id");
    let counts = "select @inbox_id, @state, count(*) from #ticket where @inbox_id";
    orm.run("ticket", &format!("{counts} in ({}) group by @inbox_id, @state", marks(&inboxes)), &inboxes)?;
    let place = orm.usual(&inboxes)?;
    let items = list(orm, &place, "open")?;
    orm.select("audit", "where @agent_id = ? order by @created_at desc limit ?", &[agent.clone(), 5.into()])?;
    Ok(Home { place, items })
}

fn list(orm: &mut Orm, inbox: &Value, state: &str) -> Result<Vec<Value>> {
    let newest = "where (@inbox_id = ? and @state = ?) order by @created_at desc limit ?";
    let tickets =
        orm.joined("ticket", ("contact_id", "contact"), newest, &[inbox.clone(), state.into(), 12.into()])?;
    let ids = tickets.all("id");
    let last = "select substr(@message.html, 1, 100) from #message where @message.ticket_id = @id \
                order by @message.created_at desc limit 1";
    orm.run("ticket", &format!("select @id, ({last}) from #ticket where @id in ({})", marks(&ids)), &ids)?;
    orm.among("deadline", "ticket_id", &ids)?;
    orm.among("agent", "id", &tickets.all("agent_id"))?;
    Ok(ids)
}

fn item(orm: &mut Orm, ticket: &Value) -> Result<()> {
    let ticket = std::slice::from_ref(ticket);
    let found = orm.joined("ticket", ("contact_id", "contact"), "where @id = ?", ticket)?;
    orm.joined(
        "message",
        ("agent_id", "agent"),
        "where @ticket_id = ? order by @created_at limit 20",
        ticket,
    )?;
    orm.select("ticket", "where @contact_id = ? order by @id desc limit 5", &found.all("contact_id"))?;
    orm.among("audit", "ticket_id", ticket).map(drop)
}

fn other_page(orm: &mut Orm, _: &Value, home: &Home) -> Result<()> {
    if orm.rng.bool() {
        return list(orm, &home.place, "waiting").map(drop);
    }
    let workspace = orm.find("inbox", "id", &home.place)?.all("workspace_id");
    orm.select("article", "where @workspace_id = ? order by @views desc limit 5", &workspace).map(drop)
}

fn write(orm: &mut Orm, agent: &Value, place: &Value, item: &Value) -> Result<()> {
    let ticket = match orm.rng.bool() {
        true => {
            orm.insert("ticket", &[("inbox_id", place), ("agent_id", agent), ("state", &"open".into())])?
        }
        false => {
            orm.run(
                "ticket",
                r#"UPDATE #ticket set "state" = ? where @id = ?"#,
                &["waiting".into(), item.clone()],
            )?;
            item.clone()
        }
    };
    orm.among("deadline", "ticket_id", std::slice::from_ref(&ticket))?;
    orm.insert("message", &[("ticket_id", &ticket), ("agent_id", agent)])?;
    orm.insert("audit", &[("ticket_id", &ticket), ("agent_id", agent)]).map(drop)
}
