//! Hand-built stage graphs on in-process clusters.

mod exchange;
mod faults;
mod fixture;
mod gate;

mod relays;
mod scan;
