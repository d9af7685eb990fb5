//! Seccomp: the system calls that no node makes, and that would help whoever has captured one.
//!
//! It lists what is refused, since what is needed varies with the C library. A refused call fails, and ends nothing.

use std::collections::BTreeMap;

use libc::c_long;
use seccompiler::SeccompCmpOp::{MaskedEq, Ne};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule, TargetArch,
};

/// The C library has no names for these yet. Their numbers are the same on every architecture.
const FCHMODAT2: c_long = 452;
const SETXATTRAT: c_long = 463;
const REMOVEXATTRAT: c_long = 466;
const FILE_SETATTR: c_long = 469;

#[rustfmt::skip]
const REFUSED: &[c_long] = {
    use libc::*;
    &[
        // Other processes, and programs that are in no file.
        SYS_ptrace, SYS_process_vm_readv, SYS_process_vm_writev, SYS_pidfd_getfd, SYS_kcmp, SYS_memfd_create, SYS_execveat,
        SYS_shmget, SYS_shmat, SYS_msgget, SYS_semget, SYS_mq_open, SYS_add_key, SYS_request_key, SYS_keyctl,
        // What Landlock doesn't judge of files.
        SYS_fchmod, SYS_fchmodat, FCHMODAT2, SYS_fchown, SYS_fchownat, SYS_utimensat, SYS_truncate, SYS_setxattr,
        SYS_lsetxattr, SYS_fsetxattr, SETXATTRAT, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr, REMOVEXATTRAT,
        FILE_SETATTR, SYS_open_by_handle_at, SYS_fanotify_init,
        // Mounts and namespaces.
        SYS_mount, SYS_umount2, SYS_pivot_root, SYS_chroot, SYS_fsopen, SYS_fsconfig, SYS_fsmount, SYS_fspick,
        SYS_move_mount, SYS_open_tree, SYS_mount_setattr, SYS_unshare, SYS_setns,
        // The kernel's widest doors.
        SYS_bpf, SYS_perf_event_open, SYS_userfaultfd, SYS_io_uring_setup, SYS_personality,
        // The machine.
        SYS_init_module, SYS_finit_module, SYS_delete_module, SYS_kexec_load, SYS_kexec_file_load, SYS_reboot, SYS_swapon,
        SYS_swapoff, SYS_acct, SYS_quotactl, SYS_syslog, SYS_sethostname, SYS_setdomainname, SYS_settimeofday,
        SYS_clock_settime, SYS_clock_adjtime, SYS_adjtimex,
        // Its flags are out of a filter's sight. The C library then uses `clone`.
        SYS_clone3,
    ]
};

#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const OLDER_FORMS: &[c_long] = {
    use libc::*;
    &[SYS_fork, SYS_vfork, SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes, SYS_futimesat, SYS_iopl, SYS_ioperm, SYS_modify_ldt]
};
#[cfg(not(target_arch = "x86_64"))]
const OLDER_FORMS: &[c_long] = &[];

/// Gives false if the kernel has no seccomp, or the architecture has no filter.
pub fn limit_calls() -> anyhow::Result<bool> {
    let Ok(architecture) = TargetArch::try_from(std::env::consts::ARCH) else { return Ok(false) };
    let first =
        |operation, value: i32| SeccompCondition::new(0, SeccompCmpArgLen::Dword, operation, value as u64);
    let mut rules = BTreeMap::from_iter(REFUSED.iter().chain(OLDER_FORMS).map(|&call| (call, Vec::new())));
    // Threads, and no processes.
    rules.insert(
        libc::SYS_clone,
        vec![SeccompRule::new(vec![first(MaskedEq(libc::CLONE_THREAD as u64), 0)?])?],
    );
    // The resolver asks over netlink which addresses the machine has.
    let others = [libc::AF_INET, libc::AF_INET6, libc::AF_NETLINK].map(|family| first(Ne, family));
    rules.insert(libc::SYS_socket, vec![SeccompRule::new(others.into_iter().collect::<Result<_, _>>()?)?]);
    if cfg!(target_arch = "x86_64") {
        // The x32 interface reaches the same calls under other numbers.
        let twins = Vec::from_iter(rules.keys().copied().chain(512..548));
        rules.extend(twins.into_iter().map(|call| (call | 0x4000_0000, Vec::new())));
    }
    let refusal = SeccompAction::Errno(libc::ENOSYS as u32);
    let filter: BpfProgram =
        SeccompFilter::new(rules, SeccompAction::Allow, refusal, architecture)?.try_into()?;
    match seccompiler::apply_filter(&filter) {
        Err(seccompiler::Error::Seccomp(error))
            if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EINVAL)) =>
        {
            Ok(false)
        }
        applied => Ok(applied.map(|()| true)?),
    }
}
