//! Forwards a full node's RPC connections, counts calls, and loses connections on request.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::process::{draw_address, wait_until};

#[derive(Default)]
struct State {
    accepted_count: usize,
    /// Connections with a lower index stay open and carry nothing.
    silent_count: usize,
    flush_count: usize,
    /// A call of this method closes its connection.
    interrupted_method: Option<&'static str>,
    /// From a call of this method on, all traffic is paused.
    pausing_method: Option<&'static str>,
    is_paused: bool,
    /// Whether the pause applies only to the calls of `pausing_method`.
    is_pause_selective: bool,
    /// A method that the proxy answers itself, and its result.
    scripted_call: Option<(&'static str, Value)>,
    /// The last request that it has answered itself.
    scripted_request: String,
    /// Whether the entries of the mempool lack their parents.
    hides_parents: bool,
    /// Each request that contains this text takes `call_delay` longer.
    slow_text: &'static str,
    call_delay: Duration,
}

pub(crate) struct RpcProxy {
    pub(crate) address: SocketAddr,
    state: Arc<Mutex<State>>,
}

fn forward_bytes(mut input: TcpStream, mut output: TcpStream, index: usize, state: &Mutex<State>) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = input.read(&mut buffer) {
        let text = String::from_utf8_lossy(&buffer[..length]);
        if state.lock().interrupted_method.is_some_and(|method| text.contains(method)) {
            break;
        }
        let scripted_call = state.lock().scripted_call.clone();
        if let Some((_, result)) = scripted_call.filter(|it| text.contains(it.0)) {
            state.lock().scripted_request = text.into();
            let body = json!({ "result": result });
            write!(input, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}").ok();
            break;
        }
        let is_pausing = state.lock().pausing_method.is_some_and(|method| text.contains(method));
        state.lock().is_paused |= is_pausing;
        let is_affected = is_pausing || !state.lock().is_pause_selective;
        while is_affected && state.lock().is_paused {
            thread::sleep(Duration::from_millis(10));
        }
        let call_delay = state.lock().call_delay;
        if text.contains(state.lock().slow_text) {
            thread::sleep(call_delay);
        }
        let is_flush = text.contains(r#"["flush"]"#);
        state.lock().flush_count += usize::from(is_flush);
        let edited_text = state.lock().hides_parents.then(|| text.replace("depends", "ignored"));
        if index >= state.lock().silent_count {
            output.write_all(edited_text.as_ref().map_or(&buffer[..length], String::as_bytes)).ok();
        }
    }
    if index >= state.lock().silent_count {
        output.shutdown(Shutdown::Both).ok();
    }
}

impl RpcProxy {
    pub(crate) fn start(target: SocketAddr) -> Self {
        let (listener, state) =
            (TcpListener::bind(draw_address()).unwrap(), Arc::<Mutex<State>>::default());
        let proxy = Self { address: listener.local_addr().unwrap(), state: state.clone() };
        thread::spawn(move || {
            for (index, client) in listener.incoming().flatten().enumerate() {
                state.lock().accepted_count = index + 1;
                let Ok(server) = TcpStream::connect(target) else { continue };
                for (input, output) in [(&client, &server), (&server, &client)] {
                    output.set_nodelay(true).unwrap();
                    let (input, output) = (input.try_clone().unwrap(), output.try_clone().unwrap());
                    let state = state.clone();
                    thread::spawn(move || forward_bytes(input, output, index, &state));
                }
            }
        });
        proxy
    }

    /// Makes the present connections half-open. New ones work.
    pub(crate) fn silence_connections(&self) {
        let state = &mut *self.state.lock();
        state.silent_count = state.accepted_count;
    }

    pub(crate) fn interrupt_calls(&self, method: Option<&'static str>) {
        self.state.lock().interrupted_method = method;
    }

    pub(crate) fn throttle_calls(&self, text: &'static str, delay: Duration) {
        let state = &mut *self.state.lock();
        (state.slow_text, state.call_delay) = (text, delay);
    }

    pub(crate) fn answer_calls(&self, method: &'static str, result: Value) {
        self.state.lock().scripted_call = Some((method, result));
    }

    pub(crate) fn get_scripted_request(&self) -> String {
        self.state.lock().scripted_request.clone()
    }

    pub(crate) fn hide_parents(&self, hides_parents: bool) {
        self.state.lock().hides_parents = hides_parents;
    }

    /// Makes [`RpcProxy::delay_call`] let the calls of other methods pass.
    pub(crate) fn pause_selectively(&self) {
        self.state.lock().is_pause_selective = true;
    }

    /// Runs `action` while the first call of `method` after `trigger` is delayed.
    pub(crate) fn delay_call(
        &self,
        method: &'static str,
        trigger: impl FnOnce(),
        action: impl FnOnce(),
    ) {
        self.state.lock().pausing_method = Some(method);
        trigger();
        wait_until("the call is delayed", || self.state.lock().is_paused);
        action();
        let state = &mut *self.state.lock();
        (state.pausing_method, state.is_paused) = (None, false);
    }

    /// Counts the calls that made the full node flush.
    pub(crate) fn count_flushes(&self) -> usize {
        self.state.lock().flush_count
    }
}
