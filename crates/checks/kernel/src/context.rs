//! What makes a coroutine a thread: its own thread-local storage.
//!
//! Only the C library can lay that storage out, and only for a new thread. So each simulated thread borrows the storage
//! of a real one that sleeps for ever, by putting that thread's pointer in the register through which it is reached.

use std::arch::asm;
use std::cell::{Cell, RefCell};
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use rustix::thread::futex;

use crate::{KERNEL, Kernel};

type Shared = &'static RefCell<Kernel>;

const STACK_BYTES: usize = 8 << 20;
const LENDER_STACK_BYTES: usize = 128 << 10;
const LC_GLOBAL_LOCALE: libc::locale_t = ptr::without_provenance_mut(usize::MAX);

/// Valgrind's processor is known by its lack of the instructions that reach the thread's register.
#[cfg(target_arch = "x86_64")]
static IS_EMULATED: LazyLock<bool> = LazyLock::new(|| std::arch::x86_64::__cpuid_count(7, 0).ebx & 1 == 0);
#[cfg(not(target_arch = "x86_64"))]
static IS_EMULATED: LazyLock<bool> = LazyLock::new(|| false);
static LENDERS_STARTED: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static YIELDER: Cell<*const Yielder<Shared, ()>> = const { Cell::new(ptr::null()) };
}

pub struct Context {
    /// Never dropped unfinished, which would unwind it.
    coroutine: Coroutine<Shared, (), ()>,
    pub lender: libc::pthread_t,
}

impl Context {
    pub fn new(body: impl FnOnce() + 'static) -> Self {
        let stack = DefaultStack::new(STACK_BYTES).expect("there is room for a stack");
        let coroutine = Coroutine::with_stack(stack, |yielder: &Yielder<Shared, ()>, kernel| {
            KERNEL.set(Some(kernel));
            YIELDER.set(yielder);
            // SAFETY: any thread may. It fills the tables that the lender may not have got to yet.
            unsafe { libc::uselocale(LC_GLOBAL_LOCALE) };
            body()
        });
        Self { coroutine, lender: start_lender() }
    }

    /// Runs it until it suspends, and gives false if it has ended instead.
    #[inline(never)]
    pub fn resume(&mut self, kernel: Shared) -> bool {
        let own = thread_pointer();
        // SAFETY: the pointer is at one distance from every thread's handle, and the lender never uses its storage.
        // Nothing here touches a thread-local between the two changes, and the coroutine only ever sees the lender's.
        unsafe {
            set_thread_pointer(
                own.wrapping_sub(libc::pthread_self() as usize).wrapping_add(self.lender as usize),
            );
            let result = self.coroutine.resume(kernel);
            set_thread_pointer(own);
            matches!(result, CoroutineResult::Yield(()))
        }
    }
}

/// Returns to the scheduler, from a simulated thread or from any coroutine of its own.
pub fn suspend() {
    // SAFETY: the yielder lasts as long as the body, which is the only code to see this thread-local.
    unsafe { YIELDER.get().as_ref() }.expect("this is a simulated thread").suspend(());
}

#[expect(clippy::disallowed_methods)]
fn start_lender() -> libc::pthread_t {
    extern "C" fn sleep(_: *mut c_void) -> *mut c_void {
        LENDERS_STARTED.fetch_add(1, SeqCst);
        _ = futex::wake(&LENDERS_STARTED, futex::Flags::PRIVATE, 1);
        loop {
            // Past the C library, which would take this thread for the simulated one.
            _ = futex::wait(&AtomicU32::new(0), futex::Flags::PRIVATE, 0, None);
        }
    }
    let started = LENDERS_STARTED.load(SeqCst);
    let (mut attributes, mut lender) = (MaybeUninit::uninit(), 0);
    // SAFETY: the attributes are initialized before they are used.
    let error = unsafe {
        libc::pthread_attr_init(attributes.as_mut_ptr());
        libc::pthread_attr_setstacksize(attributes.as_mut_ptr(), LENDER_STACK_BYTES);
        libc::pthread_create(&mut lender, attributes.as_ptr(), sleep, ptr::null_mut())
    };
    assert_eq!(error, 0, "a thread can be started");
    // Until it has started, its storage says that the kernel has restartable sequences, which Valgrind's has not.
    while *IS_EMULATED && LENDERS_STARTED.load(SeqCst) == started {
        _ = futex::wait(&LENDERS_STARTED, futex::Flags::PRIVATE, started, None);
    }
    lender
}

fn thread_pointer() -> usize {
    let pointer;
    // SAFETY: it reads a register, or the first word of the storage, which points to itself.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!("mov {}, fs:0", out(reg) pointer);
        #[cfg(target_arch = "aarch64")]
        asm!("mrs {}, tpidr_el0", out(reg) pointer);
    }
    pointer
}

unsafe fn set_thread_pointer(pointer: usize) {
    // SAFETY: the caller's.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        if !*IS_EMULATED {
            asm!("wrfsbase {}", in(reg) pointer);
        } else {
            const ARCH_SET_FS: usize = 0x1002;
            asm!(
                "syscall",
                inout("rax") libc::SYS_arch_prctl => _, in("rdi") ARCH_SET_FS, in("rsi") pointer, out("rcx") _, out("r11") _,
            );
        }
        #[cfg(target_arch = "aarch64")]
        asm!("msr tpidr_el0, {}", in(reg) pointer);
    }
}
