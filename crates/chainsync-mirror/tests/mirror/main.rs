//! Tests of the format and of the clients.

mod format;
mod location;
