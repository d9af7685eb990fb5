//! The math functions give what SQLite's give. The fuzz target `functions` compares them with the originals.

use tidewell_hrana::{Stmt, Value};

use crate::host::{Client, TestDb};

#[tokio::test]
async fn they_agree_with_sqlites_at_the_edges() {
    let mut stream = TestDb::new("SELECT 1").await.stream();
    for (call, expected) in [
        ("log(0.5, 8)", Some(-3.0)),
        ("log(2, '8')", Some(3.0)),
        ("log(1, 8)", None),
        ("log(0, 8)", None),
        ("log(2, 0)", None),
        ("log(2, 'x')", None),
        ("ln(0)", None),
        ("acosh(0.5)", None),
        ("atanh(1)", Some(f64::INFINITY)),
        ("acosh(1e308)", Some(709.889355822726)),
        ("asinh(-1.7e308)", Some(-710.4199840737881)),
        // Rust's own methods are off by one in the last bit of these.
        ("asinh(0.359375)", Some(0.3520572170765277)),
        ("acosh(1.109375)", Some(0.4635458332151012)),
        ("atanh(0.265625)", Some(0.27215077648119007)),
    ] {
        let rows = stream.run(Stmt::new(format!("SELECT {call}"))).await.unwrap().rows;
        assert_eq!(rows, [[expected.map_or(Value::Null, Value::Float)]], "{call}");
    }
}
