//! Applications, for client sessions.
//!
//! Each has a schema (`table`) and a few pages, written against a small `orm`. A database's whole `history` is first
//! played on a `model`, where later statements take their values from earlier answers. The cluster is then sent the
//! same statements, and must give the same answers.

mod accounts;
mod billing;
mod chat;
mod forum;
mod helpdesk;
pub mod history;
mod market;
pub mod model;
pub mod orm;
mod school;
mod table;
mod tracker;

use std::{fs::File, path::Path, sync::Arc};

use anyhow::Result;
use rusqlite::types::Value as SqliteValue;

use self::{
    model::Image,
    orm::{Orm, Spelling, marks},
    table::{Key, Schema},
};
use crate::{
    client::Value,
    data::{fill, stream::Streamed},
};

/// Part of a template's name. Raise it when the rows change, so that no kept template is used with the wrong model.
const VERSION: u32 = 1;
const USERS_MIN: u64 = 50;

#[derive(Clone, Copy, PartialEq, Debug, clap::ValueEnum)]
pub enum App {
    /// In Prisma's manner, with UUID keys
    Tracker,
    /// In Django's manner, with dense integer keys
    Market,
    /// In Rails's manner, with sparse integer keys and long texts
    Forum,
    /// With random keys throughout, and no busy end to any table
    Accounts,
    /// In Drizzle's manner, with UUID keys and joins
    Chat,
    /// In TypeORM's manner, with UUID keys and a list that is filtered by a word
    Billing,
    /// Kept aside for final figures: tune nothing to it
    Helpdesk,
    /// Kept aside too. It has UUID keys
    School,
}

pub struct Application {
    pub name: &'static str,
    key: Key,
    text_times: bool,
    spelling: Spelling,
    /// Whether a session keeps one stream, or opens one for each statement.
    pub keeps_stream: bool,
    /// What a user's share of every table takes in the file, as measured.
    bytes_a_user: u64,
    /// The table that the first page lists.
    items: &'static str,
    /// The table that the nightly job reads, and a column of it that nothing updates.
    scanned: (&'static str, &'static str),
    tables: fn(&mut Schema),
    preamble: fn(&mut Orm) -> Result<()>,
    /// Begins every page. It takes a token, and gives its user.
    sign_in: fn(&mut Orm, &Value) -> Result<Value>,
    home: fn(&mut Orm, &Value) -> Result<Home>,
    item: fn(&mut Orm, &Value) -> Result<()>,
    other_page: fn(&mut Orm, &Value, &Home) -> Result<()>,
    /// A transaction's statements, for a user, a place and an item. One of them inserts a row.
    write: fn(&mut Orm, &Value, &Value, &Value) -> Result<()>,
}

/// What a first page showed.
struct Home {
    /// The project, store or board.
    place: Value,
    /// Its newest items first.
    items: Vec<Value>,
}

/// An application at one size.
pub struct Template {
    pub application: &'static Application,
    pub size_mb: u64,
    /// It differs whenever the contents do.
    pub name: String,
    schema: Arc<Schema>,
    pub image: Arc<Image>,
}

impl Template {
    /// Plans a streamed database. With a folder, SQLite grows a file there instead, unless it has already.
    pub fn new(app: App, size_mb: u64, compressibility: u64, folder: Option<&Path>) -> Result<Self> {
        let application = match app {
            App::Tracker => &tracker::APPLICATION,
            App::Market => &market::APPLICATION,
            App::Forum => &forum::APPLICATION,
            App::Accounts => &accounts::APPLICATION,
            App::Chat => &chat::APPLICATION,
            App::Billing => &billing::APPLICATION,
            App::Helpdesk => &helpdesk::APPLICATION,
            App::School => &school::APPLICATION,
        };
        let users = ((size_mb << 20) / application.bytes_a_user).max(USERS_MIN);
        let mut schema = Schema::new(application.key, application.text_times, users, compressibility);
        (application.tables)(&mut schema);
        let (schema, source) = (Arc::new(schema), if folder.is_some() { "file" } else { "made" });
        let name = format!("{source}-{}-{size_mb}m-c{compressibility}-v{VERSION}", application.name);
        let image = match folder {
            None => Image::Streamed(Arc::new(Streamed::new(&schema.statements(), schema.sources())?)),
            Some(folder) => {
                let path = folder.join(format!("{name}.db"));
                if !path.exists() {
                    std::fs::create_dir_all(folder)?;
                    grow(&schema, &path, size_mb)?;
                }
                Image::File { file: File::open(&path)?, bytes: path.metadata()?.len(), path }
            }
        };
        Ok(Self { application, size_mb, name, schema, image: Arc::new(image) })
    }
}

/// Writes a file whose tables grow together, a little at a time, with their indexes in place.
fn grow(schema: &Schema, path: &Path, size_mb: u64) -> Result<()> {
    fill::new_file(path, fill::HASTE, |connection| {
        connection.execute_batch(&schema.statements().join(";"))?;
        let steps = size_mb * 16;
        for step in 0..steps {
            for (id, table) in schema.tables.iter().enumerate() {
                for row in table.rows * step / steps..table.rows * (step + 1) / steps {
                    let values: Vec<_> = schema.row(id, row).map(Value::from).collect();
                    let sql = format!("INSERT INTO {:?} VALUES ({})", table.name, marks(&values));
                    let values = rusqlite::params_from_iter(values.into_iter().map(SqliteValue::from));
                    connection.prepare_cached(&sql)?.execute(values)?;
                }
            }
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::{history::Calendar, model::Model, *};
    use crate::client::Outcome;

    #[test]
    fn a_streamed_application_is_sound_and_like_the_one_that_sqlite_grows() {
        let folder = tempfile::tempdir().unwrap();
        for &app in App::value_variants() {
            let templates =
                [None, Some(folder.path())].map(|folder| Template::new(app, 12, 4, folder).unwrap());
            let contents = templates.each_ref().map(|template| {
                let mb = template.image.bytes() as f64 / f64::from(1 << 20);
                assert!((10.5..13.5).contains(&mb), "{} has {mb} MiB", template.name);
                assert!((20..=60).contains(&template.schema.tables.len()));
                let model = Model::new(template.image.clone());
                let connection = model.connect().unwrap();
                let rows = |sql: &str| -> Vec<Vec<SqliteValue>> {
                    let mut statement = connection.prepare(sql).unwrap();
                    let columns = statement.column_count();
                    let rows = statement.query_map([], |row| (0..columns).map(|at| row.get(at)).collect());
                    rows.unwrap().map(Result::unwrap).collect()
                };
                assert_eq!(rows("PRAGMA integrity_check"), [[SqliteValue::Text("ok".into())]]);
                assert_eq!(rows("PRAGMA foreign_key_check").len(), 0);
                let tables = template.schema.tables.iter();
                tables.map(|table| rows(&format!("SELECT * FROM {:?}", table.name))).collect::<Vec<_>>()
            });
            assert!(contents[0] == contents[1], "{app:?} differs");
        }
    }

    #[test]
    fn first_pages_have_eight_to_fifteen_statements_that_find_rows() {
        for &app in App::value_variants() {
            let template = Template::new(app, 12, 4, None).unwrap();
            let history = Calendar { earlier_days: 2, scan_share: 0.5, ..Calendar::default() }
                .play(&template, 7)
                .unwrap();
            for session in history.days.iter().flat_map(|day| &day.sessions) {
                let page = &session.pages[0];
                assert!((8..=15).contains(&page.len()), "{app:?} has {}", page.len());
                let empty = page.iter().filter(|step| step.check(&Outcome::default()).is_ok());
                assert!(empty.count() <= 1, "{app:?}");
            }
            let [returning, new] = [3, 4].map(|day| history.days[day].sessions[0].known_share);
            assert!(0.0 < new && new < 1.0 && returning > 0.5, "{app:?}: {returning} and {new}");
        }
    }
}
