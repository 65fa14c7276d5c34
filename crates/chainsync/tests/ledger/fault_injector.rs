//! Makes reads, writes, syncs and removals of the files in a directory fail.
//!
//! The storage library calls `std::fs`, so this module replaces functions of the C library in the test
//! program.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use parking_lot::Mutex;

static FAULTS: Mutex<Vec<Fault>> = Mutex::new(Vec::new());
static FAULT_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Read,
    /// A write or a sync.
    Write,
    Remove,
}

struct Fault {
    path: PathBuf,
    operation: Operation,
    errno: c_int,
    /// The calls that still succeed.
    skipped_count: u64,
    has_occurred: bool,
}

/// A fault that lasts until it is dropped.
pub(crate) struct InjectedFault(PathBuf);

impl InjectedFault {
    /// After `skipped_count` calls, each `operation` at or below `path` fails with `errno`.
    pub(crate) fn start(
        path: &Path,
        operation: Operation,
        errno: c_int,
        skipped_count: u64,
    ) -> Self {
        let path = path.canonicalize().unwrap();
        FAULTS.lock().push(Fault {
            path: path.clone(),
            operation,
            errno,
            skipped_count,
            has_occurred: false,
        });
        FAULT_COUNT.fetch_add(1, SeqCst);
        Self(path)
    }

    pub(crate) fn has_occurred(&self) -> bool {
        FAULTS.lock().iter().any(|fault| fault.path == self.0 && fault.has_occurred)
    }
}

impl Drop for InjectedFault {
    fn drop(&mut self) {
        FAULTS.lock().retain(|fault| fault.path != self.0);
        FAULT_COUNT.fetch_sub(1, SeqCst);
    }
}

/// Returns whether `operation` on `descriptor` must fail, and then sets `errno`.
pub(crate) fn inject_fault(descriptor: c_int, operation: Operation) -> bool {
    inject_path_fault(|| std::fs::read_link(format!("/proc/self/fd/{descriptor}")).ok(), operation)
}

/// The same for the file at the canonical path that `find_path` returns.
#[expect(unsafe_code, reason = "sets errno")]
fn inject_path_fault(find_path: impl FnOnce() -> Option<PathBuf>, operation: Operation) -> bool {
    if FAULT_COUNT.load(SeqCst) == 0 {
        return false;
    }
    let Some(path) = find_path() else { return false };
    let mut faults = FAULTS.lock();
    let fault =
        faults.iter_mut().find(|it| it.operation == operation && path.starts_with(&it.path));
    let Some(fault) = fault else { return false };
    if let Some(count) = fault.skipped_count.checked_sub(1) {
        fault.skipped_count = count;
        return false;
    }
    fault.has_occurred = true;
    let errno = fault.errno;
    drop(faults);
    // SAFETY: the C library returns the address of this thread's `errno`.
    unsafe { *libc::__errno_location() = errno };
    true
}

macro_rules! replace_function {
    ($name:ident, $number:ident, $operation:ident $(, $offset:ident)?) => {
        #[expect(unsafe_code, reason = "replaces a function of the C library")]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            descriptor: c_int,
            buffer: *mut c_void,
            length: usize
            $(, $offset: i64)?
        ) -> isize {
            if inject_fault(descriptor, Operation::$operation) {
                return -1;
            }
            // SAFETY: the arguments are the caller's, for the same system call.
            unsafe { libc::syscall(libc::$number, descriptor, buffer, length $(, $offset)?) as isize }
        }
    };
}

replace_function!(read, SYS_read, Read);
replace_function!(pread64, SYS_pread64, Read, offset);
replace_function!(write, SYS_write, Write);

#[expect(unsafe_code, reason = "replaces a function of the C library")]
#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    // SAFETY: the caller passes a NUL-terminated string.
    let text = unsafe { CStr::from_ptr(path) };
    if inject_path_fault(|| std::fs::canonicalize(text.to_str().ok()?).ok(), Operation::Remove) {
        return -1;
    }
    // SAFETY: the argument is the caller's, for the equivalent system call.
    unsafe { libc::unlinkat(libc::AT_FDCWD, path, 0) }
}
