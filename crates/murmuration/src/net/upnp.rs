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
/// Routers list one or two services.
const MOST_SERVICES: usize = 4;
/// A peer that stops waits this long for its router to close a port.
const CLOSING: Duration = Duration::from_secs(1);

/// Why a router did not do as it was asked.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The port is forwarded to another address.
    Taken,
    /// It takes no lease but one of zero, which lasts until the port is closed.
    OnlyPermanent,
    Other,
}

/// A router's service for forwarding ports.
#[derive(Clone)]
pub(crate) struct Gateway {
    addr: SocketAddr,
    path: String,
    service: &'static str,
    deadline: Instant,
}

impl Gateway {
    /// Asks at `routers` from the interface of `own`, and gives the services of the first answer that leads to any.
    pub fn find(own: IpAddr, routers: SocketAddrV4) -> Vec<Self> {
        Self::search(own, routers).unwrap_or_default()
    }

    fn search(own: IpAddr, routers: SocketAddrV4) -> Option<Vec<Self>> {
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
            let services = Self::described_by(&answer, from, start + PATIENCE);
            if services.as_ref().is_some_and(|it| !it.is_empty()) {
                return services;
            }
        }
    }

    /// Only a machine on the local network is followed, and only to itself.
    fn described_by(answer: &str, from: SocketAddr, deadline: Instant) -> Option<Vec<Self>> {
        Scope::of(from).filter(|&scope| scope != Scope::Public)?;
        let (addr, path) = locate(header(answer, "location")?, from.ip())?;
        let request = format!("GET /{path} HTTP/1.1\r\nHost: {addr}\r\nConnection: close\r\n\r\n");
        let description = exchange(addr, &request, deadline.min(Instant::now() + SEARCH))?.ok()?;
        let base = text_of(&description, "URLBase").and_then(|url| locate(url, addr.ip()));
        let (mut service, mut url) = (None, None);
        let services = tags(&description).filter_map(|(name, text)| {
            match name {
                "service" => (service, url) = (None, None),
                "serviceType" => service = SERVICES.into_iter().find(|&it| it == text),
                "controlURL" => url = Some(text),
                _ => {}
            }
            service.zip(url).inspect(|_| (service, url) = (None, None))
        });
        let gateways = services.filter_map(|(service, url)| {
            let (addr, path) = if url.starts_with("http://") {
                locate(url, addr.ip())?
            } else {
                (base.map_or(addr, |(addr, _)| addr), path_of(url)?)
            };
            Some(Self { addr, path: path.into(), service, deadline })
        });
        Some(gateways.take(MOST_SERVICES).collect())
    }

    /// The router's address on its other side.
    pub fn outside_address(&self) -> Option<IpAddr> {
        self.ask("GetExternalIPAddress", &[], "NewExternalIPAddress")?.parse().ok()
    }

    /// Whether it says that its line is up.
    pub fn is_connected(&self) -> bool {
        self.ask("GetStatusInfo", &[], "NewConnectionStatus").is_some_and(|it| it == "Connected")
    }

    /// What was given as the label of a UDP port that it forwards.
    pub fn label_of(&self, port: u16) -> Option<String> {
        self.ask("GetSpecificPortMappingEntry", &naming(&port), "NewPortMappingDescription")
    }

    /// Asks it to stop forwarding a UDP port.
    pub fn close(&self, port: u16) {
        let router = Self { deadline: Instant::now() + CLOSING, ..self.clone() };
        if router.call("DeletePortMapping", &naming(&port)).is_err() {
            crate::logging::warn!(
                port,
                "the router did not close a UDP port; close it in the router's settings"
            );
        }
    }

    /// Asks it to forward a UDP `port` to `own`.
    pub fn forward(
        &self,
        port: u16,
        own: SocketAddr,
        lease: Duration,
        label: &str,
    ) -> Result<(), Refusal> {
        let arguments: [Argument<'_>; _] = [
            ("InternalPort", &own.port()),
            ("InternalClient", &own.ip()),
            ("Enabled", &1),
            ("PortMappingDescription", &label),
            ("LeaseDuration", &lease.as_secs()),
        ];
        self.call("AddPortMapping", &[&naming(&port), &arguments[..]].concat()).map(drop)
    }

    fn ask(&self, action: &str, arguments: &[Argument<'_>], field: &str) -> Option<String> {
        text_of(&self.call(action, arguments).ok()?, field).map(Into::into)
    }

    fn call(&self, action: &str, arguments: &[Argument<'_>]) -> Result<String, Refusal> {
        let Self { addr, path, service, deadline } = self;
        let tagged = |(name, value): &Argument<'_>| format!("<New{name}>{value}</New{name}>");
        let arguments = String::from_iter(arguments.iter().map(tagged));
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
        let answer = exchange(*addr, &request, *deadline).ok_or(Refusal::Other)?;
        answer.map_err(|fault| match text_of(&fault, "errorCode") {
            Some("718") => Refusal::Taken,
            Some("725") => Refusal::OnlyPermanent,
            _ => Refusal::Other,
        })
    }
}

type Argument<'a> = (&'a str, &'a dyn std::fmt::Display);

/// The arguments that say which outside port a request is about.
fn naming(port: &u16) -> [Argument<'_>; 3] {
    [("RemoteHost", &""), ("ExternalPort", port), ("Protocol", &"UDP")]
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

pub(super) fn text_of<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    tags(xml).find(|&(its, _)| its == name).map(|(_, text)| text)
}

/// Sends an HTTP request. Returns the body of a success or of a failure, if the answer keeps to the limits.
fn exchange(addr: SocketAddr, request: &str, deadline: Instant) -> Option<Result<String, String>> {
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
                let body = String::from_utf8_lossy(&body).into_owned();
                return Some(if answer.get(9..12) == Some(b"200") { Ok(body) } else { Err(body) });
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
pub(super) mod tests {
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    const HERE: Ipv4Addr = Ipv4Addr::LOCALHOST;
    pub const OK: &str = "HTTP/1.1 200 OK\r\n\r\n";
    const DESCRIPTION: &str = "<root><service><serviceType>other</serviceType><controlURL>/no</controlURL>\
        </service><service><controlURL>/ctl</controlURL>\n<serviceType>\
        urn:schemas-upnp-org:service:WANIPConnection:1</serviceType></service></root>";

    /// Where to search so that one machine answers. That says that it is at `host`, and has `serve` answer each request.
    pub fn serve(
        host: &'static str,
        serve: impl Fn(&str, &mut TcpStream) -> std::io::Result<()> + Send + 'static,
    ) -> SocketAddrV4 {
        let (udp, web) =
            (UdpSocket::bind((HERE, 0)).unwrap(), TcpListener::bind((host, 0)).unwrap());
        let (routers, addr) = (udp.local_addr().unwrap().port(), web.local_addr().unwrap());
        thread::spawn(move || {
            let answer = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{addr}/root.xml\r\n\r\n");
            while let Ok((_, from)) = udp.recv_from(&mut [0; 999]) {
                udp.send_to(answer.as_bytes(), from).unwrap();
            }
        });
        thread::spawn(move || {
            for mut stream in web.incoming().flatten() {
                let mut request = [0; 2000];
                let bytes = stream.read(&mut request).unwrap();
                _ = serve(&String::from_utf8_lossy(&request[..bytes]), &mut stream);
            }
        });
        SocketAddrV4::new(HERE, routers)
    }

    fn find(
        host: &'static str,
        answer: fn(&str, &mut TcpStream) -> std::io::Result<()>,
    ) -> Option<Gateway> {
        Gateway::find(HERE.into(), serve(host, answer)).pop()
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
        let forwards = |port| router.forward(port, (HERE, 7).into(), SEARCH, "").is_ok();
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
