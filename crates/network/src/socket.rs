//! The creation and options of sockets.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpSocket, TcpStream};

/// All peers can connect at once, with every traffic class.
const LISTEN_BACKLOG: i32 = 4096;

/// All peers probe a slow node at once, and the replies that it needs must not be lost among their
/// packets. The system may reduce this size.
const GOSSIP_BUFFER_SIZE: usize = 2 << 20;

/// Ends a connection whose data stays unacknowledged. It covers failures that the membership
/// protocol does not see, such as a firewall that forgets one connection.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_DATA_TIMEOUT: Duration = Duration::from_secs(30);

/// Limits the unsent bytes in the kernel, where a small frame cannot overtake a large one.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;

/// The TCP listener and UDP socket of a node, on one address and port.
pub struct NetworkSockets {
    pub(crate) listener: TcpListener,
    pub(crate) gossip_socket: UdpSocket,
}

impl NetworkSockets {
    /// Binds both sockets to `address`. Its IP address is also the source of outgoing connections.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        let listener = TcpListener::from(socket);
        let gossip_socket = UdpSocket::bind(listener.local_addr()?)?;
        gossip_socket.set_nonblocking(true)?;
        SockRef::from(&gossip_socket).set_recv_buffer_size(GOSSIP_BUFFER_SIZE)?;
        Ok(Self { listener, gossip_socket })
    }

    /// Returns the bound address, with the port that the system chose for port 0.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

pub(crate) async fn connect_from(source: IpAddr, destination: SocketAddr) -> io::Result<TcpStream> {
    let socket = if destination.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if !source.is_unspecified() {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    let stream = socket.connect(destination).await?;
    configure_stream(&stream)?;
    Ok(stream)
}

/// Opens a connection and resets it, so that it leaves no socket in `TIME_WAIT`.
pub(crate) async fn probe_listener(source: IpAddr, destination: SocketAddr) -> io::Result<()> {
    SockRef::from(&connect_from(source, destination).await?).set_linger(Some(Duration::ZERO))
}

pub(crate) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));
    socket.set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(5)))?;
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_DATA_TIMEOUT))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    }
    Ok(())
}

/// Makes the threads of the current runtime poll `stream`, instead of those that accepted it.
pub(crate) fn move_to_current_runtime(stream: &mut TcpStream) -> io::Result<()> {
    *stream = TcpStream::from_std(SockRef::from(&*stream).try_clone()?.into())?;
    Ok(())
}

/// Tells whether a failure to connect is caused by the peer or the link, and not by this node.
pub(crate) fn is_link_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
    matches!(error.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable)
}
