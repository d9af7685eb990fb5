//! Machines and their processes, and what can be done to them.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;

use crate::context::suspend;
use crate::disk::Disk;
use crate::scheduler::ThreadId;
use crate::{Kernel, kernel};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine(usize);

pub(crate) struct MachineState {
    pub ip: Ipv4Addr,
    /// False from a loss of power until it next starts a process. Meanwhile it doesn't even refuse connections.
    pub is_on: bool,
    pub disk: Option<Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(usize);

pub struct Program {
    /// Gives the exit code. It runs again if the process calls `exec`.
    pub main: Arc<dyn Fn() -> i32 + Send + Sync>,
    /// Takes the place of standard error.
    pub log: Option<File>,
    pub clock_ahead_s: i64,
}

pub(crate) struct ProcessState {
    pub machine: Machine,
    pub program: Arc<Program>,
    pub status: Option<ExitStatus>,
    /// The threads that would run if it weren't paused.
    pub paused: Option<Vec<ThreadId>>,
    pub own_static: i64,
    /// What it has become, by `exec`.
    successor: Option<Process>,
}

impl Machine {
    /// The one that the first process runs on.
    pub const FIRST: Self = Self(0);

    pub fn new(ip: Ipv4Addr) -> Self {
        kernel(|kernel| kernel.add_machine(ip))
    }

    pub fn ip(self) -> Ipv4Addr {
        kernel(|kernel| kernel.machine(self).ip)
    }

    pub fn start(self, program: Program) -> Process {
        kernel(|kernel| kernel.start(self, program))
    }

    /// Has `kill` end its processes, of which their peers get no word, and loses any of what its disk hadn't synced.
    /// Gives how many files were torn.
    pub fn lose_power(self, kill: impl FnOnce()) -> usize {
        kernel(|kernel| kernel.machine_mut(self).is_on = !kernel.config.connections_time_out);
        kill();
        kernel(|kernel| kernel.lose_unsynced(self))
    }
}

impl Process {
    pub(crate) fn index(self) -> usize {
        self.0
    }

    fn with<T>(self, work: impl FnOnce(&mut Kernel, Self) -> T) -> T {
        kernel(|kernel| {
            let last = std::iter::successors(Some(self), |process| kernel.process(*process).successor).last();
            work(kernel, last.unwrap_or(self))
        })
    }

    /// How it ended, if it has.
    pub fn status(self) -> Option<ExitStatus> {
        self.with(|kernel, process| kernel.process(process).status)
    }

    pub fn kill(self, signal: i32) {
        self.with(|kernel, process| kernel.end(process, ExitStatus::from_raw(signal)))
    }

    pub fn pause(self) {
        self.with(|kernel, process| _ = kernel.process_mut(process).paused.get_or_insert_default())
    }

    pub fn resume(self) {
        self.with(|kernel, process| {
            for thread in kernel.process_mut(process).paused.take().into_iter().flatten() {
                kernel.make_ready(thread);
            }
        })
    }
}

/// Ends the calling process, and starts its program again if `is_exec`.
pub(crate) fn exit(code: i32, is_exec: bool) -> ! {
    kernel(|kernel| {
        let process = kernel.caller();
        kernel.end(process, ExitStatus::from_raw(code << 8));
        if is_exec {
            let ProcessState { machine, program, .. } = kernel.process(process);
            kernel.process_mut(process).successor = Some(kernel.start(*machine, program.clone()));
        }
    });
    suspend();
    unreachable!("a process that has ended is never run")
}

impl Kernel {
    pub(crate) fn add_machine(&mut self, ip: Ipv4Addr) -> Machine {
        self.machines.push(MachineState { ip, is_on: true, disk: None });
        Machine(self.machines.len() - 1)
    }

    pub(crate) fn machine(&self, machine: Machine) -> &MachineState {
        &self.machines[machine.0]
    }

    pub(crate) fn machine_mut(&mut self, machine: Machine) -> &mut MachineState {
        &mut self.machines[machine.0]
    }

    pub(crate) fn machine_at(&self, ip: Ipv4Addr) -> Option<Machine> {
        self.machines.iter().position(|machine| machine.ip == ip).map(Machine)
    }

    pub(crate) fn process(&self, process: Process) -> &ProcessState {
        &self.processes[process.0]
    }

    pub(crate) fn process_mut(&mut self, process: Process) -> &mut ProcessState {
        &mut self.processes[process.0]
    }

    pub(crate) fn start(&mut self, machine: Machine, program: impl Into<Arc<Program>>) -> Process {
        let (process, program) = (Process(self.processes.len()), program.into());
        let main = program.main.clone();
        self.processes.push(ProcessState {
            machine,
            program,
            status: None,
            paused: None,
            own_static: 0,
            successor: None,
        });
        self.machine_mut(machine).is_on = true;
        self.release_held();
        self.spawn_thread(process, Box::new(move || exit(main(), false)));
        process
    }

    fn end(&mut self, process: Process, status: ExitStatus) {
        if self.process(process).status.is_none() {
            self.process_mut(process).status = Some(status);
            self.close_descriptors(process);
            self.close_files(process);
        }
    }
}
