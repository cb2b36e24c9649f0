//! Proof of the world's invite, given twice.
//!
//! A knock and its answer each carry a *code* over the knock's nonce and the key being dialled.
//! Checking one takes one hash, so a stranger is turned away with no handshake and no state. An
//! eavesdropper can copy a knock, and gets as far as the badge.
//!
//! The *badge* takes the place of a certificate on both sides of TLS 1.3: a public key, and a code
//! over that key. TLS proves that the sender holds the key, so a copied badge is useless.

use std::sync::Arc;

use murmuration_core::{Identity, PeerId, Signature};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureAlgorithm,
    SignatureScheme,
};

use crate::net::shared::SharedFounding;

/// The name and version of all that is sent on a link. It is part of every code, so that another
/// version is refused as promptly as another world.
const PROTOCOL: &[u8] = b"murmuration/11";

/// The number in [`PROTOCOL`].
pub fn own_version() -> u32 {
    let number = PROTOCOL.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    String::from_utf8_lossy(number).parse().expect("the protocol's name ends with a number")
}

/// The versions that a peer which refuses a knock is asked for. Their knocks differ only in the codes.
pub fn other_versions() -> [u32; 3] {
    [own_version() - 2, own_version() - 1, own_version() + 1]
}

/// What tells one knock from another.
pub type Nonce = [u8; 8];
/// The first bytes of a hash that is keyed by the invite.
pub type Code = [u8; 8];

/// What a knock asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Reach(PeerId),
    UseRelay,
}

/// The secret that all members share.
#[derive(Clone, Copy)]
pub struct Invite(pub [u8; 32]);

impl Invite {
    fn code(&self, parts: &[&[u8]]) -> blake3::Hash {
        self.code_of(PROTOCOL, parts)
    }

    fn code_of(&self, protocol: &[u8], parts: &[&[u8]]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        parts.iter().fold(hasher.update(protocol), |hasher, part| hasher.update(part)).finalize()
    }

    /// The codes for a knock and for its answer.
    pub fn codes(&self, nonce: Nonce, purpose: Purpose) -> (Code, Code) {
        self.codes_of(PROTOCOL, nonce, purpose)
    }

    /// The same in another version.
    pub fn codes_in(&self, version: u32, nonce: Nonce, purpose: Purpose) -> (Code, Code) {
        self.codes_of(format!("murmuration/{version}").as_bytes(), nonce, purpose)
    }

    fn codes_of(&self, protocol: &[u8], nonce: Nonce, purpose: Purpose) -> (Code, Code) {
        let hash = match purpose {
            Purpose::Reach(id) => self.code_of(protocol, &[b"reach", &nonce, &id.0]),
            Purpose::UseRelay => self.code_of(protocol, &[b"relay", &nonce]),
        };
        let (codes, _) = hash.as_bytes().as_chunks();
        (codes[0], codes[1])
    }

    fn badge(&self, id: PeerId) -> CertificateDer<'static> {
        [id.0, self.code(&[b"badge", &id.0]).into()].concat().into()
    }

    /// The key on a badge, if a member made the badge.
    pub fn holder(&self, badge: &[u8]) -> Result<PeerId, Error> {
        match badge.split_first_chunk() {
            Some((&key, code)) if self.code(&[b"badge", &key]) == *code => Ok(PeerId(key)),
            _ => Err(CertificateError::UnknownIssuer.into()),
        }
    }

    /// The TLS settings for dialling and for answering.
    pub fn tls(
        self,
        identity: Identity,
        founding: SharedFounding,
    ) -> (rustls::ClientConfig, rustls::ServerConfig) {
        let mut shown = vec![self.badge(identity.id())];
        shown.extend(identity.certificate().map(|certificate| certificate.encode().into()));
        let own = CertifiedKey::new(shown, Arc::new(OwnKey(identity)));
        let own = Arc::new(Shown { own, founding });
        #[allow(deprecated, reason = "post-quantum key shares would double a handshake's packets")]
        let mut provider = rustls::crypto::ring::default_provider();
        // Its first choice is P-384, which takes most of a handshake's time. The peers' keys are of this curve too.
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);
        let versions = [&rustls::version::TLS13];

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions)
            .expect("ring supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
            .with_client_cert_resolver(own.clone());
        client.alpn_protocols = vec![PROTOCOL.to_vec()];
        client.enable_sni = false;
        client.resumption = rustls::client::Resumption::disabled();

        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions)
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(Arc::new(self))
            .with_cert_resolver(own);
        server.alpn_protocols = vec![PROTOCOL.to_vec()];
        server.send_tls13_tickets = 0;
        (client, server)
    }
}

/// What this peer shows in a handshake. A newcomer may learn its world's founding while it runs.
#[derive(Debug)]
struct Shown {
    own: CertifiedKey,
    founding: SharedFounding,
}

impl Shown {
    fn now(&self) -> Option<Arc<CertifiedKey>> {
        let mut own = self.own.clone();
        own.cert.extend(self.founding.get().map(|founding| founding.0.to_vec().into()));
        Some(Arc::new(own))
    }
}

impl rustls::client::ResolvesClientCert for Shown {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.now()
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl rustls::server::ResolvesServerCert for Shown {
    fn resolve(&self, _: rustls::server::ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.now()
    }
}

impl std::fmt::Debug for Invite {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Invite")
    }
}

/// The methods that rustls wants alike of the two sides' verifiers.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(CertificateError::BadSignature.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            badge: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let holder = self.holder(badge)?;
            match signed.signature().as_chunks() {
                (&[r, s], []) if holder.signed(message, &Signature([r, s])) => {
                    Ok(HandshakeSignatureValid::assertion())
                }
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Invite {
    /// That the holder is the one dialled is checked when the connection opens.
    fn verify_server_cert(
        &self,
        badge: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.holder(badge).map(|_| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for Invite {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        badge: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.holder(badge).map(|_| ClientCertVerified::assertion())
    }

    signature_checks!();
}

/// Signs handshakes with the peer's key. What TLS signs starts with 64 spaces, and so cannot be
/// taken for anything that the core signs.
#[derive(Clone, Debug)]
struct OwnKey(Identity);

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).0.concat())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}
