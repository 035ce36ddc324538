//! Version 3.0 of PostgreSQL's wire protocol.
//!
//! `pgwire` supplies the message codecs and SCRAM. The message loop is here, because it decides
//! when an implicit transaction commits and what can interrupt a statement.

mod connection;
mod extended;
mod interruption;
mod prepare;
mod receive_time;
mod results;
mod startup;
mod transport;

pub use connection::Connection;
pub use startup::{Authenticator, Handshake};
