use std::collections::BTreeMap;
use std::io::Write;

use super::*;
use crate::net::upnp::tests::{OK, serve};
use crate::net::upnp::text_of;

const OWN: &str = "127.0.0.1:7700";

/// A router with two services, of which only the second can have a line.
#[derive(Default)]
struct Router {
    outside: &'static str,
    is_connected: bool,
    only_permanent: bool,
    /// The client and the label of each open port.
    ports: BTreeMap<u16, (String, String)>,
}

impl Router {
    fn answer(&mut self, request: &str) -> Result<String, u16> {
        let service = |name, path| {
            format!(
                "<service><serviceType>urn:schemas-upnp-org:service:{name}:1</serviceType><controlURL>{path}</controlURL></service>"
            )
        };
        let asks = |action| request.contains(&format!("#{action}\""));
        let argument = |name| text_of(request, name).unwrap().to_owned();
        let port = || argument("NewExternalPort").parse().unwrap();
        if request.starts_with("GET") {
            Ok(service("WANIPConnection", "/idle") + &service("WANPPPConnection", "/wan"))
        } else if request.starts_with("POST /idle") {
            Ok("<NewExternalIPAddress></NewExternalIPAddress>".into())
        } else if asks("GetExternalIPAddress") {
            Ok(format!("<NewExternalIPAddress>{}<", self.outside))
        } else if asks("GetStatusInfo") {
            Ok(format!(
                "<NewConnectionStatus>{}<",
                if self.is_connected { "Connected" } else { "Disconnected" }
            ))
        } else if asks("GetSpecificPortMappingEntry") {
            Ok(format!("<NewPortMappingDescription>{}<", self.ports[&port()].1))
        } else if asks("DeletePortMapping") {
            self.ports.remove(&port()).map(|_| String::new()).ok_or(714)
        } else if self.only_permanent && argument("NewLeaseDuration") != "0" {
            Err(725)
        } else {
            let wanted = (argument("NewInternalClient"), argument("NewPortMappingDescription"));
            let is_its = self.ports.entry(port()).or_insert(wanted.clone()).0 == wanted.0;
            is_its.then(String::new).ok_or(718)
        }
    }
}

struct Home {
    router: Arc<Mutex<Router>>,
    routers: SocketAddrV4,
    dir: tempfile::TempDir,
}

impl Home {
    fn new() -> Self {
        let router = Arc::new(Mutex::new(Router { outside: "203.0.113.9", ..Router::default() }));
        let served = router.clone();
        let routers =
            serve("127.0.0.1", move |request, stream| match lock(&served).answer(request) {
                Ok(body) => write!(stream, "{OK}{body}"),
                Err(code) => write!(stream, "HTTP/1.1 500 No\r\n\r\n<errorCode>{code}</errorCode>"),
            });
        Self { router, routers, dir: tempfile::tempdir().unwrap() }
    }

    fn start_host(&self, leases: Leases) -> Forwarder {
        let host = Forwarder::for_host(PeerId([7; 32]), self.dir.path().join("ports"), leases);
        Forwarder { routers: self.routers, ..host.unwrap() }
    }

    fn open_ports(&self) -> Vec<u16> {
        lock(&self.router).ports.keys().copied().collect()
    }
}

fn ask(forwarder: &mut Forwarder) -> Result<u16, Reach> {
    forwarder.ask(OWN.parse().unwrap()).map(|addr| addr.port())
}

#[test]
fn an_idle_service_is_passed_over_and_a_line_that_is_down_is_no_double_nat() {
    let home = Home::new();
    let mut host = home.start_host(Leases::new());
    assert_eq!(ask(&mut host), Ok(7700));
    for (outside, is_connected, reach) in [
        ("", false, Reach::RouterOffline),
        ("0.0.0.0", false, Reach::RouterOffline),
        ("", true, Reach::DoubleNat),
        ("100.64.0.4", true, Reach::DoubleNat),
    ] {
        *lock(&home.router) = Router { outside, is_connected, ..Router::default() };
        assert_eq!(ask(&mut host), Err(reach));
    }
}

#[test]
fn every_port_that_a_ticket_may_name_is_asked_for_in_every_run() {
    let home = Home::new();
    lock(&home.router).ports.insert(7700, ("192.168.1.3".into(), "a neighbour's".into()));
    let other = ask(&mut home.start_host(Leases::new())).unwrap();
    let mut second_run = home.start_host(Leases::new());
    assert_eq!((ask(&mut second_run), home.open_ports()), (Ok(other), vec![7700, other]));
    for mut run in [second_run, home.start_host(Leases::new())] {
        lock(&home.router).ports.clear();
        assert_eq!((ask(&mut run), home.open_ports()), (Ok(7700), vec![7700, other]));
    }
}

#[test]
fn a_permanent_lease_is_taken_by_a_host_alone_and_ends_when_that_stops() {
    let (home, leases) = (Home::new(), Leases::new());
    lock(&home.router).only_permanent = true;
    let mut guest = Forwarder { routers: home.routers, ..Forwarder::for_guest() };
    assert_eq!(ask(&mut guest), Err(Reach::RouterRefused));
    let mut host = home.start_host(leases.clone());
    assert_eq!((ask(&mut host), home.open_ports()), (Ok(7700), vec![7700]));
    leases.close();
    assert_eq!((ask(&mut host), home.open_ports()), (Err(Reach::RouterRefused), vec![]));
}

#[test]
fn a_host_takes_its_port_back_from_the_address_that_it_had_before() {
    let home = Home::new();
    let mut host = home.start_host(Leases::new());
    lock(&home.router).ports.insert(7700, ("192.168.1.2".into(), host.label.clone()));
    assert_eq!(ask(&mut host), Ok(7700));
    assert_eq!(lock(&home.router).ports[&7700].0, "127.0.0.1");
}
