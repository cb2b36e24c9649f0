//! Just enough of UPnP to have a home router forward one port.
//!
//! Any machine on the local network can pose as the router. So every answer has a limit on its size and
//! on its time, and is scanned once from end to end: no tree is built, and nothing recurses.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use super::scope::Scope;

/// Where routers listen for searches.
pub(crate) const ROUTERS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(239, 255, 255, 250), 1900);
/// A router answers at once or never, and a host's start waits this long for it.
const SEARCH: Duration = Duration::from_secs(2);
/// All that is said to routers in one go ends within this.
const PATIENCE: Duration = Duration::from_secs(5);
/// A router's description of itself takes a few kilobytes.
const MAX_ANSWER_BYTES: usize = 64 << 10;
const SERVICES: [&str; 3] = [
    "urn:schemas-upnp-org:service:WANIPConnection:1",
    "urn:schemas-upnp-org:service:WANIPConnection:2",
    "urn:schemas-upnp-org:service:WANPPPConnection:1",
];

/// A router's service for forwarding ports.
pub(crate) struct Gateway {
    addr: SocketAddr,
    path: String,
    service: &'static str,
    deadline: Instant,
}

impl Gateway {
    /// Asks at `routers` from the interface of `own`, and takes the first answer that leads to such a service.
    pub fn find(own: IpAddr, routers: SocketAddrV4) -> Option<Self> {
        let (start, socket) = (Instant::now(), UdpSocket::bind((own, 0)).ok()?);
        let search = format!(
            "M-SEARCH * HTTP/1.1\r\nHost: {ROUTERS}\r\nMan: \"ssdp:discover\"\r\nMX: 1\r\n\
             ST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\n\r\n"
        );
        socket.send_to(search.as_bytes(), routers).ok()?;
        let mut packet = [0; 1500];
        loop {
            socket.set_read_timeout(Some(time_until(start + SEARCH)?)).ok()?;
            let Ok((bytes, from)) = socket.recv_from(&mut packet) else { continue };
            let answer = String::from_utf8_lossy(&packet[..bytes]);
            if let Some(gateway) = Self::described_by(&answer, from, start + PATIENCE) {
                return Some(gateway);
            }
        }
    }

    /// Only a machine on the local network is followed, and only to itself.
    fn described_by(answer: &str, from: SocketAddr, deadline: Instant) -> Option<Self> {
        Scope::of(from).filter(|&scope| scope != Scope::Public)?;
        let (addr, path) = locate(header(answer, "location")?, from.ip())?;
        let request = format!("GET /{path} HTTP/1.1\r\nHost: {addr}\r\nConnection: close\r\n\r\n");
        let description = exchange(addr, &request, deadline.min(Instant::now() + SEARCH))?;
        let base = text_of(&description, "URLBase").and_then(|url| locate(url, addr.ip()));
        let (mut service, mut url) = (None, None);
        let (service, url) = tags(&description).find_map(|(name, text)| {
            match name {
                "service" => (service, url) = (None, None),
                "serviceType" => service = SERVICES.into_iter().find(|&it| it == text),
                "controlURL" => url = Some(text),
                _ => {}
            }
            service.zip(url)
        })?;
        let (addr, path) = if url.starts_with("http://") {
            locate(url, addr.ip())?
        } else {
            (base.map_or(addr, |(addr, _)| addr), path_of(url)?)
        };
        Some(Self { addr, path: path.into(), service, deadline })
    }

    /// The router's address on its other side.
    pub fn outside_address(&self) -> Option<IpAddr> {
        text_of(&self.call("GetExternalIPAddress", &[])?, "NewExternalIPAddress")?.parse().ok()
    }

    /// Whether the router agrees to forward a UDP `port` to `own`.
    pub fn forwards(&self, port: u16, own: SocketAddr, lease: Duration) -> bool {
        let arguments: [(&str, &dyn std::fmt::Display); 8] = [
            ("RemoteHost", &""),
            ("ExternalPort", &port),
            ("Protocol", &"UDP"),
            ("InternalPort", &own.port()),
            ("InternalClient", &own.ip()),
            ("Enabled", &1),
            ("PortMappingDescription", &"Murmuration"),
            ("LeaseDuration", &lease.as_secs()),
        ];
        let arguments = arguments.map(|(name, value)| format!("<New{name}>{value}</New{name}>"));
        self.call("AddPortMapping", &arguments).is_some()
    }

    fn call(&self, action: &str, arguments: &[String]) -> Option<String> {
        let (Self { addr, path, service, deadline }, arguments) = (self, arguments.concat());
        let body = format!(
            "<?xml version=\"1.0\"?>\n<s:Envelope xmlns:s=\"http://schemas.xmlsoap.org/soap/envelope/\" \
             s:encodingStyle=\"http://schemas.xmlsoap.org/soap/encoding/\"><s:Body>\
             <u:{action} xmlns:u=\"{service}\">{arguments}</u:{action}></s:Body></s:Envelope>"
        );
        let request = format!(
            "POST /{path} HTTP/1.1\r\nHost: {addr}\r\nConnection: close\r\nContent-Length: {}\r\n\
             Content-Type: text/xml; charset=\"utf-8\"\r\nSOAPAction: \"{service}#{action}\"\r\n\r\n{body}",
            body.len()
        );
        exchange(*addr, &request, *deadline)
    }
}

fn time_until(deadline: Instant) -> Option<Duration> {
    deadline.checked_duration_since(Instant::now()).filter(|left| !left.is_zero())
}

/// The address and the path of a URL, if it is on this `machine`.
fn locate(url: &str, machine: IpAddr) -> Option<(SocketAddr, &str)> {
    let rest = url.strip_prefix("http://")?;
    let (host, path) = rest.split_once('/').unwrap_or((rest, ""));
    let addr = host.parse().ok().or_else(|| Some(SocketAddr::new(host.parse().ok()?, 80)))?;
    Some((addr, path_of(path)?)).filter(|_| addr.ip() == machine)
}

/// A path without its first slash, if it can go into a request as it is.
fn path_of(text: &str) -> Option<&str> {
    text.bytes().all(|it| it.is_ascii_graphic()).then(|| text.strip_prefix('/').unwrap_or(text))
}

fn header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    let mut fields = head.lines().filter_map(|line| line.split_once(':'));
    fields.find(|(its, _)| its.eq_ignore_ascii_case(name)).map(|(_, value)| value.trim())
}

/// Each opening tag's name, without its namespace, and the text that follows it.
fn tags(xml: &str) -> impl Iterator<Item = (&str, &str)> {
    xml.split('<').filter(|piece| !piece.starts_with('/')).filter_map(|piece| {
        let (tag, text) = piece.split_once('>')?;
        Some((tag.split_whitespace().next()?.rsplit(':').next()?, text.trim()))
    })
}

fn text_of<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    tags(xml).find(|&(its, _)| its == name).map(|(_, text)| text)
}

/// Sends an HTTP request. Returns the body of the answer, if that is a success and keeps to the limits.
fn exchange(addr: SocketAddr, request: &str, deadline: Instant) -> Option<String> {
    let mut stream = TcpStream::connect_timeout(&addr, time_until(deadline)?).ok()?;
    stream.set_write_timeout(Some(time_until(deadline)?)).ok()?;
    stream.write_all(request.as_bytes()).ok()?;
    let (mut answer, mut piece) = (Vec::new(), [0; 4096]);
    while answer.len() <= MAX_ANSWER_BYTES {
        stream.set_read_timeout(Some(time_until(deadline)?)).ok()?;
        let bytes = stream.read(&mut piece).ok()?;
        answer.extend_from_slice(&piece[..bytes]);
        match body_of(&answer, bytes == 0) {
            Some(body) => {
                let is_success = answer.get(9..12) == Some(b"200");
                return is_success.then(|| String::from_utf8_lossy(&body).into_owned());
            }
            None if bytes == 0 => break,
            None => {}
        }
    }
    None
}

/// An answer's body, once all of it is here. Some routers keep the connection open after that.
fn body_of(answer: &[u8], is_closed: bool) -> Option<Vec<u8>> {
    let (head, mut rest) = split_at(answer, b"\r\n\r\n")?;
    let head = String::from_utf8_lossy(head);
    if header(&head, "transfer-encoding").is_none_or(|it| !it.eq_ignore_ascii_case("chunked")) {
        let length = header(&head, "content-length").and_then(|it| it.parse().ok());
        return rest.get(..length.or(is_closed.then_some(rest.len()))?).map(<[u8]>::to_vec);
    }
    let mut body = Vec::new();
    loop {
        let (size, after) = split_at(rest, b"\r\n")?;
        let size = str::from_utf8(size).ok()?.split(';').next()?.trim();
        let (chunk, after) = after.split_at_checked(usize::from_str_radix(size, 16).ok()?)?;
        if chunk.is_empty() {
            return Some(body);
        }
        body.extend_from_slice(chunk);
        rest = after.strip_prefix(b"\r\n")?;
    }
}

fn split_at<'a>(bytes: &'a [u8], mark: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    let at = bytes.windows(mark.len()).position(|it| it == mark)?;
    Some((&bytes[..at], &bytes[at + mark.len()..]))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    const HERE: Ipv4Addr = Ipv4Addr::LOCALHOST;
    const OK: &str = "HTTP/1.1 200 OK\r\n\r\n";
    const DESCRIPTION: &str = "<root><service><serviceType>other</serviceType><controlURL>/no</controlURL>\
        </service><service><controlURL>/ctl</controlURL>\n<serviceType>\
        urn:schemas-upnp-org:service:WANIPConnection:1</serviceType></service></root>";

    /// Searches where one machine answers. That says that it is at `host`, and has `serve` answer each request.
    fn find(
        host: &'static str,
        serve: fn(&str, &mut TcpStream) -> std::io::Result<()>,
    ) -> Option<Gateway> {
        let (udp, web) =
            (UdpSocket::bind((HERE, 0)).unwrap(), TcpListener::bind((host, 0)).unwrap());
        let (routers, addr) = (udp.local_addr().unwrap().port(), web.local_addr().unwrap());
        thread::spawn(move || {
            let answer = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{addr}/root.xml\r\n\r\n");
            udp.send_to(answer.as_bytes(), udp.recv_from(&mut [0; 999]).unwrap().1).unwrap();
            for mut stream in web.incoming().flatten() {
                let mut request = [0; 2000];
                let bytes = stream.read(&mut request).unwrap();
                _ = serve(&String::from_utf8_lossy(&request[..bytes]), &mut stream);
            }
        });
        Gateway::find(HERE.into(), SocketAddrV4::new(HERE, routers))
    }

    fn honest(request: &str, stream: &mut TcpStream) -> std::io::Result<()> {
        if request.starts_with("GET /root.xml ") {
            let (first, second) = DESCRIPTION.split_at(0x90);
            write!(
                stream,
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n90\r\n{first}\r\n"
            )?;
            write!(stream, "{:x}\r\n{second}\r\n0\r\n\r\n", second.len())
        } else if !request.starts_with("POST /ctl ") || request.contains("ExternalPort>80<") {
            write!(stream, "HTTP/1.1 500 No\r\nContent-Length: 0\r\n\r\n")
        } else {
            write!(
                stream,
                "{OK}<u:NewExternalIPAddress a=\"b\">203.0.113.9</u:NewExternalIPAddress>"
            )
        }
    }

    #[test]
    fn an_honest_router_gives_its_address_and_a_port() {
        let router = find("127.0.0.1", honest).unwrap();
        assert_eq!(router.outside_address(), Some([203, 0, 113, 9].into()));
        let forwards = |port| router.forwards(port, (HERE, 7).into(), SEARCH);
        assert_eq!([7700, 80].map(forwards), [true, false]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn an_answer_that_names_another_machine_is_not_followed() {
        assert!(find("127.0.0.2", honest).is_none());
    }

    /// A parser that recursed would overflow its stack, which ends the process.
    #[test]
    fn a_description_that_is_nested_very_deeply_does_no_harm() {
        let nested = |_: &str, it: &mut TcpStream| write!(it, "{OK}{}", "<a>".repeat(20_000));
        assert!(find("127.0.0.1", nested).is_none());
    }

    #[test]
    fn an_answer_that_is_too_long_or_never_ends_is_given_up() {
        let long =
            |_: &str, it: &mut TcpStream| write!(it, "{OK}{DESCRIPTION}{}", " ".repeat(1 << 20));
        assert!(find("127.0.0.1", long).is_none());
        let drips = |request: &str, stream: &mut TcpStream| {
            if request.starts_with("GET") {
                return honest(request, stream);
            }
            stream.write_all(OK.as_bytes())?;
            loop {
                stream.write_all(b" ")?;
                thread::sleep(Duration::from_millis(100));
            }
        };
        assert_eq!(find("127.0.0.1", drips).unwrap().outside_address(), None);
    }
}
