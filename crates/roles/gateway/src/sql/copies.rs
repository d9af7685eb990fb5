//! The endpoints of local copies and feeds, which `api::sync` serves.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Info,
    Export {
        generation: u32,
    },
    Frames {
        generation: u32,
        first: u32,
        end: u32,
    },
    PullUpdates,
    /// The feed of changed rows.
    Changes,
    /// The same in Electric's protocol.
    Shape,
    /// libSQL's older protocol, which a client tries if `/info` fails.
    Grpc,
}

impl Endpoint {
    pub fn parse<'a>(mut segments: impl Iterator<Item = &'a str>) -> Option<Self> {
        let name = segments.next()?;
        if name == "v1" {
            return segments.eq(["shape"]).then_some(Self::Shape);
        }
        let mut number = || segments.next()?.parse().ok();
        let endpoint = match name {
            "info" => Self::Info,
            "export" => Self::Export { generation: number()? },
            "changes" => Self::Changes,
            "pull-updates" => Self::PullUpdates,
            // A push may go on with a baton.
            "sync" => return Some(Self::Frames { generation: number()?, first: number()?, end: number()? }),
            "wal_log.ReplicationLog" | "proxy.Proxy" => return Some(Self::Grpc),
            _ => return None,
        };
        segments.next().is_none().then_some(endpoint)
    }
}
