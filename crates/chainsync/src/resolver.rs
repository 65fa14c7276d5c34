//! Looks up host names.

use std::fmt::Debug;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use chainsync_core::Event;

use crate::input::InputSender;
use crate::lookup_queue::submit_lookup;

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

/// Passes the answer for `name` to `inputs`.
pub(crate) fn start_lookup(resolver: Arc<dyn Resolver>, name: String, inputs: InputSender) {
    let host = chainsync_core::split_scheme(&name).1.to_owned();
    let report = move |result: io::Result<_>| {
        let result = result.map_err(|error| error.to_string());
        inputs.send(Event::Resolved { name, result });
    };
    let report_answer = report.clone();
    if let Err(error) = submit_lookup(move || report_answer(resolver.resolve_name(&host))) {
        report(Err(error));
    }
}
