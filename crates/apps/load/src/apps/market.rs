//! The sellers' side of a marketplace in Django's manner: dense integer keys, joins for single relations, and a count
//! before each list. Customers are scattered over a large table.

use anyhow::Result;

use super::{
    Application, Home,
    orm::{Orm, marks},
    table::{Choice::*, Key, Kind::*, MEMBERSHIPS, Schema, TEAMS, USERS},
};
use crate::client::Value;

pub const APPLICATION: Application = Application {
    name: "market",
    key: Key::Serial,
    text_times: true,
    spelling: ("", '"'),
    keeps_stream: true,
    bytes_a_user: 73_000,
    items: "shop_order",
    scanned: ("shop_order", "note"),
    tables,
    preamble,
    sign_in,
    home,
    item,
    other_page,
    write,
};

fn tables(schema: &mut Schema) {
    let created = ("created_at", Created);
    let user =
        [("email", Email), ("password", Text(88, 89)), ("first_name", Text(4, 20)), ("date_joined", Created)];
    schema.add("auth_user", 1.0, &user, &["email"]);
    let session = [
        ("session_key", Token),
        ("user_id", Refers(USERS, Cycle)),
        ("session_data", Text(220, 900)),
        created,
    ];
    schema.add("django_session", 2.0, &session, &["session_key", "created_at"]);
    schema.add("shop_store", 0.2, &[("slug", Token), ("about", Text(50, 3000)), created], &["slug"]);
    let store = ("store_id", Refers(TEAMS, Cycle));
    let staff = [store, ("user_id", Refers(USERS, Shuffle)), ("role", OneOf(&["owner", "clerk"]))];
    assert_eq!(schema.add("shop_staff", 1.3, &staff, &["user_id", "store_id"]), MEMBERSHIPS);
    let product = [
        store,
        ("sku", Token),
        ("price", Number(50_000)),
        ("stock", Number(500)),
        ("description", Text(200, 9000)),
        created,
    ];
    let products = schema.add("shop_product", 5.0, &product, &["sku", "store_id created_at"]);
    let customer = [("email", Email), ("name", Text(8, 40)), ("address", Text(60, 200)), created];
    let customers = schema.add("shop_customer", 12.0, &customer, &["email"]);
    let order = [
        ("store_id", Refers(TEAMS, Skewed)),
        ("customer_id", Refers(customers, Recent)),
        ("reference", Token),
        ("status", OneOf(&["new", "paid", "shipped", "shipped", "shipped"])),
        ("total", Number(200_000)),
        ("note", Text(40, 900)),
        created,
    ];
    let indexes = ["reference", "customer_id", "store_id created_at", "store_id status created_at"];
    let orders = schema.add("shop_order", 40.0, &order, &indexes);
    let (order, product) = (("order_id", Refers(orders, InStep)), ("product_id", Refers(products, OfTeam)));
    let line = [order, product, ("quantity", Number(5)), ("title", Text(20, 100))];
    schema.add("shop_orderline", 90.0, &line, &["order_id", "product_id"]);
    let payment = [order, ("provider_id", Token), ("receipt", Text(100, 600)), created];
    schema.add("shop_payment", 35.0, &payment, &["order_id", "provider_id"]);
    let event = [
        ("order_id", Refers(orders, Recent)),
        ("user_id", Refers(USERS, Member)),
        ("message", Text(20, 200)),
        created,
    ];
    schema.add("shop_orderevent", 40.0, &event, &["order_id created_at", "user_id"]);
    let review =
        [("product_id", Refers(products, Any)), ("stars", Number(6)), ("body", Text(30, 1000)), created];
    schema.add("shop_review", 8.0, &review, &["product_id created_at"]);
    schema.pad_to(54);
}

fn preamble(orm: &mut Orm) -> Result<()> {
    orm.run("", "PRAGMA foreign_keys = ON", &[])?;
    orm.run("", "PRAGMA legacy_alter_table = OFF", &[])?;
    orm.run("", r#"SELECT JSON('{"a": "b"}')"#, &[]).map(drop)
}

fn sign_in(orm: &mut Orm, token: &Value) -> Result<Value> {
    let live = "WHERE (@created_at > ? AND @session_key = ?) LIMIT 21";
    let user = orm
        .select("django_session", live, &["2020-01-01 00:00:00".into(), token.clone()])?
        .first("user_id")?;
    orm.select("auth_user", "WHERE @id = ? LIMIT 21", &[user])?.first("id")
}

fn home(orm: &mut Orm, user: &Value) -> Result<Home> {
    orm.select("feature_flags", "ORDER BY @key ASC", &[])?;
    let staff = orm.joined(
        "shop_staff",
        ("store_id", "shop_store"),
        "WHERE @user_id = ?",
        std::slice::from_ref(user),
    )?;
    let place = orm.usual(&staff.all("store_id"))?;
    let waiting = r#"SELECT COUNT(*) AS "__count" FROM #shop_order WHERE (@status = ? AND @store_id = ?)"#;
    orm.run("shop_order", waiting, &["new".into(), place.clone()])?;
    Ok(Home { items: list(orm, &place, 0)?, place })
}

fn list(orm: &mut Orm, store: &Value, offset: u64) -> Result<Vec<Value>> {
    let store = std::slice::from_ref(store);
    orm.run("shop_order", r#"SELECT COUNT(*) AS "__count" FROM #shop_order WHERE @store_id = ?"#, store)?;
    let newest = format!("WHERE @store_id = ? ORDER BY @created_at DESC LIMIT 15 OFFSET {offset}");
    let ids = orm.joined("shop_order", ("customer_id", "shop_customer"), &newest, store)?.all("id");
    let lines = orm.among("shop_orderline", "order_id", &ids)?;
    let products = lines.all("product_id");
    let prices =
        format!("SELECT @id, @sku, @price, @stock FROM #shop_product WHERE @id IN ({})", marks(&products));
    orm.run("shop_product", &prices, &products)?;
    orm.among("shop_payment", "order_id", &ids)?;
    Ok(ids)
}

fn item(orm: &mut Orm, order: &Value) -> Result<()> {
    let order = std::slice::from_ref(order);
    let found =
        orm.joined("shop_order", ("customer_id", "shop_customer"), "WHERE @id = ? LIMIT 21", order)?;
    orm.joined("shop_orderline", ("product_id", "shop_product"), "WHERE @order_id = ?", order)?;
    orm.select("shop_payment", "WHERE @order_id = ?", order)?;
    let history = "WHERE @order_id = ? ORDER BY @created_at DESC";
    orm.joined("shop_orderevent", ("user_id", "auth_user"), history, order)?;
    orm.select("shop_order", "WHERE @customer_id = ? ORDER BY @id DESC LIMIT 5", &found.all("customer_id"))
        .map(drop)
}

fn other_page(orm: &mut Orm, _: &Value, home: &Home) -> Result<()> {
    if orm.rng.bool() {
        return list(orm, &home.place, 15).map(drop);
    }
    let newest = "WHERE @store_id = ? ORDER BY @created_at DESC LIMIT 10";
    let ids = orm.select("shop_product", newest, std::slice::from_ref(&home.place))?.all("id");
    let stars = "SELECT @product_id, COUNT(@id), SUM(@stars) FROM #shop_review WHERE @product_id";
    orm.run("shop_review", &format!("{stars} IN ({}) GROUP BY 1", marks(&ids)), &ids).map(drop)
}

fn write(orm: &mut Orm, user: &Value, place: &Value, item: &Value) -> Result<()> {
    let order = match orm.rng.bool() {
        true => {
            let newest = "WHERE @store_id = ? ORDER BY @created_at DESC LIMIT 1";
            let product = orm.select("shop_product", newest, std::slice::from_ref(place))?.first("id")?;
            let order = orm.insert("shop_order", &[("store_id", place)])?;
            orm.insert_many("shop_orderline", 2, &[("order_id", &order), ("product_id", &product)])?;
            orm.run(
                "shop_product",
                r#"UPDATE #shop_product SET "stock" = (@stock - 1) WHERE @id = ?"#,
                &[product],
            )?;
            order
        }
        false => orm.find("shop_order", "id", item)?.first("id")?,
    };
    orm.insert("shop_payment", &[("order_id", &order)])?;
    orm.run(
        "shop_order",
        r#"UPDATE #shop_order SET "status" = ? WHERE @id = ?"#,
        &["paid".into(), order.clone()],
    )?;
    orm.insert("shop_orderevent", &[("order_id", &order), ("user_id", user)]).map(drop)
}
