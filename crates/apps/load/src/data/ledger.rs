//! Small databases for writers. Every transaction adds one to an account's balance, so at the end the
//! balances must add up to the acknowledged commits, plus at most those whose outcome was unknown.
//! The SQL is what SQLite and PostgreSQL share.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, bail, ensure};

use crate::{
    client::{Answer, Session, Statement, Value},
    pace::{mix, zipf},
};

const BLOB_BYTES: usize = 20_000;
const BLOBS_PER_COMMIT: u64 = 5;
pub const BULK_COMMIT_BYTES: f64 = BLOB_BYTES as f64 * BLOBS_PER_COMMIT as f64;
const PAY: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = ?1";
const NAME: &str = "SELECT name FROM accounts WHERE id = ?1";
const BALANCE: &str = "SELECT balance FROM accounts WHERE id = ?1";
const PLACE: &str = "INSERT INTO orders (number, account) VALUES (?1, ?2)";
const PLACE_FOR_ID: &str = "INSERT INTO orders (number, account) VALUES (?1, ?2) RETURNING id";
const SELL: &str = "UPDATE stock SET sold = sold + 1 WHERE id = ?1";
const SELL_FOR_COUNT: &str = "UPDATE stock SET sold = sold + 1 WHERE id = ?1 RETURNING sold";
const LIST: &str = "INSERT INTO lines (number, product) VALUES (?1, ?2)";
const RECORD: &str = "INSERT INTO payments (number, account) VALUES (?1, ?2)";
const DEBIT: &str = "UPDATE accounts SET balance = balance - 1 WHERE id = ?1";
const CREDIT: &str = "UPDATE accounts SET balance = balance + 2 WHERE id = ?1";
const NAME_PREFIX: &str = "An account holder with a name and a postal address of the usual length, number ";

/// A cart holds its busiest product for longer if that sorts first. So the systems that one run compares get the same keys.
static CART_SALT: LazyLock<u64> = LazyLock::new(|| fastrand::u64(..));

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Work {
    /// A one-row UPDATE
    Update,
    /// The same, with keys drawn evenly instead of by Zipf's law
    EvenUpdate,
    /// Five statements in one batch
    Order,
    /// The order, a statement at a time
    Stepwise,
    /// The same with even keys, but it reads the balance that it changes, and is told its order's id
    Checkout,
    /// The stepwise order, but it is told how many of its product have been sold, as Prisma's updates are
    Returning,
    /// The stepwise order, but one in ten is sent as a batch
    Mixed,
    /// The returning order, with one to four lines
    Cart,
    /// Orders, checkouts, payments, transfers and lone updates, on busy accounts and five busy products
    Shop,
    /// 100 KB of incompressible rows
    Bulk,
    /// One row by its key
    Read,
}

impl Work {
    pub fn has_orders(self) -> bool {
        !matches!(self, Self::Update | Self::EvenUpdate | Self::Bulk | Self::Read)
    }
}

pub struct Ledger {
    accounts: u64,
    work: Work,
    /// Makes the busy keys differ between databases.
    salt: u64,
    acknowledged: AtomicU64,
    unknown: AtomicU64,
    conflicts: AtomicU64,
    /// The sums of what committed checkouts were told.
    balances: AtomicU64,
    ids: AtomicU64,
    /// The orders and the lines that were acknowledged.
    orders: AtomicU64,
    lines: AtomicU64,
}

/// What an ORM's program calls a statement.
pub fn name_of(sql: &str) -> Option<&'static str> {
    Some(match sql {
        NAME => "name",
        BALANCE => "balance",
        PLACE => "place",
        PLACE_FOR_ID => "place_for_id",
        LIST => "list",
        RECORD => "record",
        SELL => "sell",
        SELL_FOR_COUNT => "sell_for_count",
        PAY => "pay",
        DEBIT => "debit",
        CREDIT => "credit",
        _ => return None,
    })
}

fn blob(seed: u64) -> Value {
    let mut bytes = vec![0; BLOB_BYTES];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    Value::Blob(bytes)
}

impl Ledger {
    pub fn new(accounts: u64, work: Work) -> Self {
        let (acknowledged, unknown, conflicts, balances, ids, orders, lines) = Default::default();
        Self {
            accounts,
            work,
            salt: if work == Work::Cart { *CART_SALT } else { fastrand::u64(..) },
            acknowledged,
            unknown,
            conflicts,
            balances,
            ids,
            orders,
            lines,
        }
    }

    /// How many tries have failed on a conflict.
    pub fn conflicts(&self) -> u64 {
        self.conflicts.load(Relaxed)
    }

    pub async fn create(&self, session: &mut impl Session) -> Result<()> {
        let filled = |table: &str, text: &str| {
            format!(
                "INSERT INTO {table} WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) \
                 SELECT i, 0, '{text}' || i FROM n WHERE true ON CONFLICT DO NOTHING",
                self.accounts
            )
        };
        let table = |definition: &str| format!("CREATE TABLE IF NOT EXISTS {definition}");
        let mut script = vec![
            table("accounts (id INTEGER PRIMARY KEY, balance BIGINT NOT NULL, name TEXT NOT NULL)"),
            filled("accounts", NAME_PREFIX),
        ];
        match self.work {
            Work::Update | Work::EvenUpdate | Work::Read => {}
            Work::Bulk => script.push(table("files (id INTEGER PRIMARY KEY, seed BIGINT, data BLOB)")),
            _ => script.extend([
                table("payments (id INTEGER PRIMARY KEY, number BIGINT, account BIGINT)"),
                table("stock (id INTEGER PRIMARY KEY, sold BIGINT NOT NULL, name TEXT NOT NULL)"),
                filled("stock", "Product "),
                table("orders (id INTEGER PRIMARY KEY, number BIGINT, account BIGINT)"),
                "CREATE INDEX IF NOT EXISTS orders_by_account ON orders (account)".into(),
                table("lines (id INTEGER PRIMARY KEY, number BIGINT, product BIGINT)"),
                "CREATE INDEX IF NOT EXISTS lines_by_number ON lines (number)".into(),
            ]),
        }
        session
            .run(&script.into_iter().map(|sql| Statement::new(sql, [])).collect::<Vec<_>>())
            .await
            .map(drop)
    }

    fn draw_key(&self) -> u64 {
        if matches!(self.work, Work::EvenUpdate | Work::Bulk | Work::Checkout) {
            return fastrand::u64(1..=self.accounts);
        }
        mix(zipf(&mut fastrand::Rng::new(), self.accounts) ^ self.salt) % self.accounts + 1
    }

    fn order(&self, account: u64, [read, place, sell]: [&'static str; 3], lines: usize) -> Vec<Statement> {
        let number = fastrand::u64(..1 << 62);
        let product = |_| match self.work {
            Work::Shop if fastrand::u8(..10) < 3 => fastrand::u64(1..=self.accounts.min(5)),
            Work::Shop => fastrand::u64(1..=self.accounts),
            _ => self.draw_key(),
        };
        // In order, as a program does that has met deadlocks.
        let mut products = Vec::from_iter((0..lines).map(product));
        products.sort_unstable();
        let mut statements = vec![
            Statement::new(read, [account.into()]),
            Statement::new(place, [number.into(), account.into()]),
        ];
        statements.extend(products.iter().map(|&it| Statement::new(LIST, [number.into(), it.into()])));
        // The contended rows come last, so that a server with row locks holds them briefly.
        statements.extend(products.iter().map(|&it| Statement::new(sell, [it.into()])));
        statements.push(Statement::new(PAY, [account.into()]));
        statements
    }

    /// Does the ledger's kind of work once, and checks the answer.
    pub async fn work(&self, session: &mut impl Session) -> Result<Answer> {
        let account = self.draw_key();
        let by_account = |sql| Statement::new(sql, [account.into()]);
        let statements = match self.work {
            Work::Update | Work::EvenUpdate => vec![by_account(PAY)],
            Work::Read => vec![by_account(NAME)],
            Work::Bulk => (0..BLOBS_PER_COMMIT)
                .map(|_| fastrand::u64(..1 << 62))
                .map(|seed| {
                    Statement::new(
                        "INSERT INTO files (seed, data) VALUES (?1, ?2)",
                        [seed.into(), blob(seed)],
                    )
                })
                .chain([by_account(PAY)])
                .collect(),
            Work::Order | Work::Stepwise | Work::Mixed => self.order(account, [NAME, PLACE, SELL], 1),
            Work::Checkout => self.order(account, [BALANCE, PLACE_FOR_ID, SELL], 1),
            Work::Returning => self.order(account, [NAME, PLACE, SELL_FOR_COUNT], 1),
            Work::Cart => self.order(account, [NAME, PLACE_FOR_ID, SELL_FOR_COUNT], fastrand::usize(1..=4)),
            Work::Shop => match fastrand::u8(..20) {
                0..7 => self.order(account, [NAME, PLACE, SELL], 1),
                7..12 => self.order(account, [BALANCE, PLACE_FOR_ID, SELL], 1),
                12..15 => {
                    let record = Statement::new(RECORD, [fastrand::u64(..1 << 62).into(), account.into()]);
                    vec![by_account(BALANCE), by_account(PAY), record]
                }
                15..18 => {
                    let credit = Statement::new(CREDIT, [self.draw_key().into()]);
                    vec![by_account(BALANCE), by_account(DEBIT), credit]
                }
                _ => vec![by_account(PAY)],
            },
        };
        let is_stepwise = match self.work {
            Work::Stepwise | Work::Checkout | Work::Returning | Work::Cart => true,
            Work::Mixed => fastrand::u8(..10) > 0,
            Work::Shop => statements.len() > 1,
            _ => false,
        };
        let answer = if is_stepwise {
            session.run_stepwise(&statements).await?
        } else {
            session.run(&statements).await?
        };
        if self.work != Work::Read {
            self.acknowledged.fetch_add(1, Relaxed);
            self.unknown.fetch_add(answer.unknown_attempts, Relaxed);
            self.conflicts.fetch_add(answer.conflicts, Relaxed);
        }
        for (index, statement) in statements.iter().enumerate() {
            match &*statement.sql {
                PLACE | PLACE_FOR_ID => _ = self.orders.fetch_add(1, Relaxed),
                LIST => _ = self.lines.fetch_add(1, Relaxed),
                _ => {}
            }
            match &*statement.sql {
                BALANCE => _ = self.balances.fetch_add(answer.number(index)?, Relaxed),
                PLACE_FOR_ID => _ = self.ids.fetch_add(answer.number(index)?, Relaxed),
                NAME => answer.expect_rows(index, &[vec![Value::Text(format!("{NAME_PREFIX}{account}"))]])?,
                _ => answer.expect_changed(index, 1)?,
            }
        }
        Ok(answer)
    }

    /// Reads the orders after this id, as a program does that polls for new ones. Gives their count and the last id.
    pub async fn poll_orders(session: &mut impl Session, after: u64) -> Result<(u64, u64)> {
        let sql = "SELECT count(*), CAST(coalesce(max(id), 0) AS BIGINT) FROM orders WHERE id > ?1";
        match session.run(&[Statement::new(sql, [after.into()])]).await?.outcomes[0].rows.concat()[..] {
            [Value::Integer(count), Value::Integer(last)] => Ok((count as u64, after.max(last as u64))),
            ref other => bail!("wrong answer: got {other:?}, expected two integers"),
        }
    }

    pub fn sum_of_balances() -> Statement {
        Statement::new("SELECT CAST(sum(balance) AS BIGINT) FROM accounts", [])
    }

    /// Checks that checkouts were told what a serial run would tell: each account's balances from zero up, once each,
    /// and the ids that their orders have.
    pub async fn audit_reads(&self, session: &mut impl Session) -> Result<()> {
        if self.work != Work::Checkout || self.unknown.load(Relaxed) > 0 {
            return Ok(());
        }
        for (sum, table, told) in
            [("balance * (balance - 1) / 2", "accounts", &self.balances), ("id", "orders", &self.ids)]
        {
            let sql = format!("SELECT CAST(sum({sum}) AS BIGINT) FROM {table}");
            let (stored, told) =
                (session.run(&[Statement::new(sql, [])]).await?.number(0)?, told.load(Relaxed));
            ensure!(
                stored == told,
                "no serial run explains it: {sum} adds up to {stored}, and clients were told {told}"
            );
        }
        Ok(())
    }

    /// Checks that every acknowledged commit is there, and whole.
    pub async fn audit(&self, session: &mut impl Session) -> Result<()> {
        let (acknowledged, unknown) = (self.acknowledged.load(Relaxed), self.unknown.load(Relaxed));
        let commits = session.run(&[Self::sum_of_balances()]).await?.number(0)?;
        ensure!(
            (acknowledged..=acknowledged + unknown).contains(&commits),
            "it holds {commits} commits, but {acknowledged} were acknowledged and {unknown} more are in doubt"
        );
        let parts = match self.work {
            Work::Update | Work::EvenUpdate | Work::Read => vec![],
            Work::Bulk => vec![("count(*) FROM files", commits * BLOBS_PER_COMMIT)],
            Work::Order | Work::Stepwise | Work::Checkout | Work::Returning | Work::Mixed => {
                ["count(*) FROM orders", "count(*) FROM lines", "CAST(sum(sold) AS BIGINT) FROM stock"]
                    .map(|part| (part, commits))
                    .into()
            }
            Work::Cart | Work::Shop if unknown > 0 => vec![],
            Work::Cart | Work::Shop => vec![
                ("count(*) FROM orders", self.orders.load(Relaxed)),
                ("count(*) FROM lines", self.lines.load(Relaxed)),
                ("CAST(sum(sold) AS BIGINT) FROM stock", self.lines.load(Relaxed)),
            ],
        };
        for (part, expected) in parts {
            let found = session.run(&[Statement::new(format!("SELECT {part}"), [])]).await?.number(0)?;
            ensure!(found == expected, "a commit is partial: {part} is {found}, expected {expected}");
        }
        if self.work == Work::Bulk && commits > 0 {
            for _ in 0..20 {
                let id = fastrand::u64(1..=commits * BLOBS_PER_COMMIT);
                let select =
                    |column| Statement::new(format!("SELECT {column} FROM files WHERE id = ?1"), [id.into()]);
                let seed = session.run(&[select("seed")]).await?.number(0)?;
                session.run(&[select("data")]).await?.expect_rows(0, &[vec![blob(seed)]])?;
            }
        }
        Ok(())
    }
}
