//! Looks up host names.

use std::fmt::Debug;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::{io, thread};

use chainsync_core::Event;

use crate::input::InputSender;

/// Enough for the C library's resolver, and small enough for a thousand lookups at once.
const STACK_LENGTH: usize = 512 * 1024;

/// Turns the host names of peers and DNS seeds into addresses.
pub trait Resolver: Debug + Send + Sync + 'static {
    /// Returns the addresses of `name`, which is `host:port`. May block for any time.
    fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>>;
}

/// The operating system's resolver.
#[derive(Debug)]
pub(crate) struct SystemResolver;

impl Resolver for SystemResolver {
    fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        Ok(name.to_socket_addrs()?.collect())
    }
}

/// Passes the answer for `name` to `inputs`. A lookup cannot be interrupted, so each has its own
/// thread: in a pool, those that block would starve the others.
pub(crate) fn start_lookup(resolver: Arc<dyn Resolver>, name: String, inputs: InputSender) {
    let host = chainsync_core::split_scheme(&name).1.to_owned();
    let report = move |result: io::Result<_>| {
        let result = result.map_err(|error| error.to_string());
        inputs.send(Event::Resolved { name, result });
    };
    let report_answer = report.clone();
    let builder = thread::Builder::new().name("resolver".into()).stack_size(STACK_LENGTH);
    if let Err(error) = builder.spawn(move || report_answer(resolver.resolve_name(&host))) {
        report(Err(error));
    }
}
