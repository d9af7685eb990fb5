//! A statement, as the model writes it and a client sends it.

#[derive(Clone, Debug)]
pub struct Statement {
    pub sql: String,
    pub arguments: Vec<u64>,
}

impl Statement {
    pub fn new(sql: &str) -> Self {
        Self::with(sql, [])
    }

    pub fn with<const N: usize>(sql: &str, arguments: [u64; N]) -> Self {
        Self { sql: sql.into(), arguments: arguments.into() }
    }
}
