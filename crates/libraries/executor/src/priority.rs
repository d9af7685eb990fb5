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

/// From now on this thread has a smaller share of a contested core, and never takes one from a thread that is running.
/// Linux keeps both for each thread, so the rest of the process is as before. A system that refuses costs only latency.
pub fn give_way() {
    let usual = ThreadPriority::Crossplatform(USUAL.try_into().expect("it is on the scale"));
    let batch = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Batch);
    _ = set_thread_priority_and_policy(thread_native_id(), usual, batch);
    _ = getpriority_process(Some(getpid())).and_then(|own| setpriority_process(None, own + NICENESS));
}
