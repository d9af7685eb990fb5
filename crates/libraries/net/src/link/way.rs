//! The connection that a dialed link's bytes take at present.

use std::io;
use std::mem::MaybeUninit;

use socket2::Socket;

/// How a dialer's connection reaches its peer.
pub enum Way {
    /// With a second handle on its socket.
    Direct(Socket),
    Through(String),
}

impl Way {
    pub fn go_between(&self) -> Option<&str> {
        if let Self::Through(address) = self { Some(address) } else { None }
    }

    pub fn has_ended(&self) -> bool {
        let Self::Direct(socket) = self else { return false };
        let peeked = socket.peek(&mut [MaybeUninit::uninit()]);
        peeked.map_or_else(|error| error.kind() != io::ErrorKind::WouldBlock, |bytes| bytes == 0)
    }
}
