//! Who goes first where threads share cores.

use rustix::process::{getpid, getpriority_process, setpriority_process};
use thread_priority::{
    NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy, set_thread_priority_and_policy,
    thread_native_id,
};

/// About a third of another thread's share. With much less, a machine that is busy with anything else wakes nothing.
const NICENESS: i32 = 5;
/// Niceness 0, on that library's scale.
const USUAL: u8 = 48;

/// From now on this thread never takes a core from one that is running, but gets its full share of it.
/// Linux keeps that for each thread, so the rest of the process is as before. A system that refuses costs only latency.
pub fn never_preempt() {
    let usual = ThreadPriority::Crossplatform(USUAL.try_into().expect("it is on the scale"));
    let batch = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Batch);
    _ = set_thread_priority_and_policy(thread_native_id(), usual, batch);
}

/// As [`never_preempt`], and with a smaller share. That can't be undone, so it isn't for a thread that serves others.
pub(crate) fn give_way() {
    never_preempt();
    _ = getpriority_process(Some(getpid())).and_then(|own| setpriority_process(None, own + NICENESS));
}
