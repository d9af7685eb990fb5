//! Commands under a [`Guard`].

use crate::catalog::Command;
use crate::guard::Guard;

impl Guard {
    pub fn over(&self, command: Command) -> Command {
        Command::Guarded { guard: self.clone().into(), command: command.into() }
    }
}

impl Command {
    /// Without its guard. Whatever sorts commands by kind must go by this.
    pub fn bare(&self) -> &Self {
        if let Self::Guarded { command, .. } = self { command.bare() } else { self }
    }

    pub fn bare_mut(&mut self) -> &mut Self {
        if let Self::Guarded { command, .. } = self { command.bare_mut() } else { self }
    }
}
