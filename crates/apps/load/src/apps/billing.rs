//! Invoicing in TypeORM's manner: random UUID keys, a list's ids before its rows, and a save that reads its row back.

use anyhow::Result;

use super::{
    Application, Home,
    orm::{Orm, marks},
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "billing",
    key: Key::Uuid,
    text_times: true,
    spelling: ("", '"'),
    keeps_stream: true,
    bytes_a_user: 58_000,
    items: "invoice",
    scanned: ("audit", "change"),
    tables,
    preamble,
    sign_in,
    home,
    item,
    other_page,
    write,
};

fn tables(schema: &mut Schema) {
    let created = ("createdAt", Created);
    let user = [("email", Email), ("password", Text(60, 61)), ("name", Text(8, 30)), created];
    schema.add("user", 1.0, &user, &["email"]);
    let token = [("hash", Token), ("userId", Refers(USERS, Cycle)), ("scope", Text(20, 80)), created];
    schema.add("access_token", 2.0, &token, &["hash", "userId"]);
    schema.add("company", 0.25, &[("vat", Token), ("address", Text(60, 400)), created], &["vat"]);
    let company = ("companyId", Refers(TEAMS, Cycle));
    let grant = [company, ("userId", Refers(USERS, Shuffle)), ("role", OneOf(&["owner", "clerk"]))];
    assert_eq!(schema.add("company_user", 1.2, &grant, &["userId companyId", "companyId"]), MEMBERSHIPS);
    let client =
        [company, ("email", Email), ("address", Text(60, 500)), ("balance", Number(90_000)), created];
    let clients = schema.add("client", 4.0, &client, &["companyId createdAt"]);
    let article = [company, ("name", Text(10, 80)), ("price", Number(50_000))];
    let articles = schema.add("article", 3.0, &article, &["companyId"]);
    let invoice = [
        company,
        ("clientId", Refers(clients, OfTeam)),
        ("number", Token),
        ("status", OneOf(&["draft", "sent", "sent", "paid"])),
        ("terms", Text(40, 1200)),
        created,
    ];
    let invoices =
        schema.add("invoice", 15.0, &invoice, &["number", "clientId", "companyId status createdAt"]);
    let invoice = ("invoiceId", Refers(invoices, InStep));
    let line =
        [invoice, ("articleId", Refers(articles, OfTeam)), ("text", Text(20, 300)), ("sum", Number(9000))];
    schema.add("invoice_line", 45.0, &line, &["invoiceId", "articleId"]);
    schema.add("payment", 10.0, &[invoice, ("reference", Token), created], &["invoiceId", "reference"]);
    let audit = [
        ("invoiceId", Refers(invoices, Recent)),
        ("userId", Refers(USERS, Member)),
        ("change", Text(80, 900)),
        created,
    ];
    schema.add("audit", 30.0, &audit, &["invoiceId createdAt", "userId createdAt"]);
    schema.pad_to(34);
}

fn preamble(orm: &mut Orm) -> Result<()> {
    orm.run("", "PRAGMA foreign_keys = ON", &[]).map(drop)
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    let user = orm.find("access_token", "hash", token)?.first("userId")?;
    orm.find("user", "id", &user)?.first("id")
}

fn home(orm: &mut Orm, user: &Value) -> Result<Home> {
    let grants = orm.select("company_user", "WHERE @userId = ?", std::slice::from_ref(user))?;
    let place = orm.usual(&grants.all("companyId"))?;
    orm.find("company", "id", &place)?;
    let items = list(orm, &place, "sent")?;
    let by_status = "SELECT @status, COUNT(1) FROM #invoice WHERE @companyId = ? GROUP BY @status";
    orm.run("invoice", by_status, std::slice::from_ref(&place))?;
    Ok(Home { place, items })
}

fn list(orm: &mut Orm, company: &Value, status: &str) -> Result<Vec<Value>> {
    let newest = "SELECT DISTINCT @id, @createdAt FROM #invoice WHERE @companyId = ? AND @status = ? \
        ORDER BY @createdAt DESC LIMIT 15";
    let ids = orm.run("invoice", newest, &[company.clone(), status.into()])?.all("id");
    orm.joined("invoice", ("clientId", "client"), &format!("WHERE @id IN ({})", marks(&ids)), &ids)?;
    let sums = format!(
        "SELECT @invoiceId, SUM(@sum) FROM #invoice_line WHERE @invoiceId IN ({}) GROUP BY 1",
        marks(&ids)
    );
    orm.run("invoice_line", &sums, &ids)?;
    orm.among("payment", "invoiceId", &ids)?;
    Ok(ids)
}

fn item(orm: &mut Orm, invoice: &Value) -> Result<()> {
    let invoice = std::slice::from_ref(invoice);
    orm.joined("invoice", ("clientId", "client"), "WHERE @id = ?", invoice)?;
    orm.joined("invoice_line", ("articleId", "article"), "WHERE @invoiceId = ?", invoice)?;
    orm.joined("audit", ("userId", "user"), "WHERE @invoiceId = ? ORDER BY @createdAt", invoice).map(drop)
}

fn other_page(orm: &mut Orm, _: &Value, home: &Home) -> Result<()> {
    if orm.rng.bool() {
        return list(orm, &home.place, "paid").map(drop);
    }
    let newest = "WHERE @companyId = ? ORDER BY @createdAt DESC LIMIT 20";
    orm.select("client", newest, std::slice::from_ref(&home.place)).map(drop)
}

fn write(orm: &mut Orm, user: &Value, place: &Value, item: &Value) -> Result<()> {
    let client = orm.find("invoice", "id", item)?.first("clientId")?;
    let invoice = orm.insert("invoice", &[("companyId", place), ("clientId", &client)])?;
    orm.find("invoice", "id", &invoice)?;
    orm.insert_many("invoice_line", 3, &[("invoiceId", &invoice)])?;
    orm.run("client", r#"UPDATE #client SET "balance" = @balance + ? WHERE @id = ?"#, &[120.into(), client])?;
    orm.insert("audit", &[("invoiceId", &invoice), ("userId", user)]).map(drop)
}
