//! What each step in a database's life asks of the catalog. The nodes do none of their own work.

use tidewell_core::{DatabaseId, Handle, HeadRef, ObjectRef, Position, SegmentId, Term};
use tidewell_wire::Call;
use tidewell_wire::catalog::{
    Answer, Change, Command, Commands, Placement, Premises, ReadPins, ReadRows, Route, Switch,
};
use tidewell_wire::fleet::Role;
use tidewell_wire::row::{Member, Owner, Process, Row, Segment, Usage};

use crate::fleet::{Fleet, INCARNATION, Node};

/// A prime, so that stepping by it visits every row before any comes again.
const STRIDE: u64 = 1_000_003;
const PAGE_COUNT: u32 = 1 << 20;
pub const USAGE: Usage = Usage {
    awake_ms: 30_000,
    bytes_sent: 2000,
    active_us: 5000,
    cpu_us: 900,
    wakes: 1,
    commits: 1,
    bytes_written: 200,
    rows_read: 10,
    rows_written: 1,
    requests: 2,
    errors: 0,
};

fn row_name(row: u64) -> String {
    format!("customer-database-{row}")
}

/// The name of the row whose turn this is.
pub fn scattered_name(turn: u64, rows: u64) -> String {
    row_name(turn * STRIDE % rows)
}

fn head(database: DatabaseId, position: Position) -> HeadRef {
    let key = format!("db/{database}/1-{:016x}", rand::random::<u64>());
    let object = ObjectRef { key, length: 1 << 20, checksum: rand::random() };
    HeadRef {
        object,
        position,
        floor: Position(0),
        page_count: PAGE_COUNT,
        stored_bytes: 3 << 30,
        due: None,
        signposts: None,
        hot_set: None,
    }
}

impl Node {
    pub async fn insist<T, C: Call<Reply = Answer<T>>>(&self, call: &C) -> T {
        loop {
            match self.catalog.call(call).await {
                Ok(answer) => return answer,
                Err(_) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
            }
        }
    }

    /// A command may be refused because it was sent twice, so its sender goes by the row.
    pub async fn command(&self, command: Command) -> Row {
        self.insist(&command).await.row.expect("the row exists")
    }

    async fn switch(&self, row: &Row, change: Change) -> Row {
        let command = Command::Switch(Box::new(Switch { database: row.id, term: row.term, change }));
        self.insist(&Commands(vec![command])).await.remove(0).row.expect("the row exists")
    }

    fn as_owner(&self) -> Owner {
        let process = Process { node: self.info.name.clone(), incarnation: INCARNATION };
        Owner { process, claim: rand::random(), taking_over: false }
    }

    pub async fn create(&self, row: u64) {
        let id = DatabaseId::random();
        let row = Row { head: Some(head(id, Position(0))), ..Row::new(id, row_name(row)) };
        self.command(Command::Create { row: Box::new(row), branch_of: None }).await;
    }

    pub async fn route(&self, name: &str) -> Placement {
        let route = Route { name: name.into(), replica: false, gateway: Some(self.info.name.clone()) };
        self.insist(&route).await.expect("the row exists")
    }

    /// With one commit, or none.
    pub async fn suspend(&self, row: &Row, has_written: bool) -> Row {
        let open = row.open_segment().expect("it is awake");
        let end = if has_written { open.first } else { open.first.previous() }.max(row.uploaded());
        self.switch(row, Change::Suspend { replaces: open.id, end, page_count: PAGE_COUNT, usage: USAGE })
            .await
    }

    pub async fn upload(&self, row: &Row) -> Row {
        let (database, generation) = (row.id, row.generation);
        let premises = Premises::new(&row.settings, &self.insist(&ReadPins(database)).await);
        let (replaces, head) = (row.head.clone().map(|it| it.object), head(database, row.position));
        self.command(Command::SwapHead { database, generation, replaces, head, premises }).await
    }
}

impl Fleet {
    /// Switches to a segment on three running log nodes. If two share a zone, the third is its anchor.
    async fn open(
        &self,
        compute: &Node,
        row: &Row,
        term: Term,
        change: impl FnOnce(Segment) -> Change,
    ) -> Row {
        let logs = Vec::from_iter(self.running(Role::Log).take(3));
        let members = [0, 1, 2].map(|at| Member {
            node: logs[at].info.name.clone(),
            handle: Handle::random(),
            disk: logs[at].info.disk,
            incarnation: INCARNATION,
        });
        // The old segment has one commit.
        let first = row.open_segment().map_or(row.position, |open| open.first).next();
        let segment =
            Segment { id: SegmentId::random(), term, first, end: None, members, copies: Vec::new() };
        let switch = Box::new(Switch { database: row.id, term: row.term, change: change(segment) });
        let command = match logs[0].zone == logs[2].zone {
            true => Command::AnchoredSwitch(switch, vec![logs[1].info.name.clone()]),
            false => Command::Switch(switch),
        };
        match row.owner {
            None => compute.insist(&Commands(vec![command])).await.remove(0).row.expect("the row exists"),
            Some(_) => compute.command(command).await,
        }
    }

    pub async fn wake(&self, Placement { row, compute, page_server, .. }: Placement) -> Row {
        let compute = self.node(&compute);
        let wake = |segment| Change::Wake { owner: compute.as_owner(), segment, page_server };
        self.open(compute, &row, row.next_term(), wake).await
    }

    pub async fn roll_over(&self, compute: &Node, row: &Row) -> Row {
        let replaces = row.open_segment().expect("it is awake").id;
        self.open(compute, row, row.term, |segment| Change::Roll { replaces, segment }).await
    }

    /// Gives the row as it was last seen, which shows whether another came first.
    pub async fn take_over(&self, compute: &Node, row: &Row) -> Row {
        let owner = compute.as_owner();
        let raise = Command::RaiseTerm { database: row.id, term: row.term, owner: owner.clone() };
        let raised = compute.command(raise).await;
        if raised.owner.as_ref().is_none_or(|it| it.claim != owner.claim) {
            return raised;
        }
        let row = compute.insist(&ReadRows(vec![row.id])).await.remove(0).expect("the row exists");
        self.roll_over(compute, &row).await
    }
}
