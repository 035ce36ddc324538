//! The time at which the kernel has received the last data of a socket.

use std::os::fd::RawFd;
use std::time::Duration;

/// Returns the time since the TCP socket `descriptor` has received data.
#[cfg(target_os = "linux")]
pub fn measure_input_age(descriptor: RawFd) -> Option<Duration> {
    // SAFETY: all fields of `tcp_info` are integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let buffer = (&raw mut info).cast();
    // SAFETY: the call writes at most `length` bytes to `buffer`, which is the size of `info`.
    let result = unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &raw mut length)
    };
    (result == 0).then(|| Duration::from_millis(info.tcpi_last_data_recv.into()))
}

/// Only Linux reports that time.
#[cfg(not(target_os = "linux"))]
pub fn measure_input_age(_descriptor: RawFd) -> Option<Duration> {
    None
}
