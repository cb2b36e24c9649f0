//! The certificates with which browsers reach a gateway at a bare IP address.
//!
//! WebTransport takes a certificate by its hash, if that is valid for at most two weeks. A link must outlive any
//! such hash. So each week's certificate follows from the world's [`Pass`], byte for byte, and both ends compute it.
//! It shows only that the far end has the pass, which is all that a client believes of a gateway.
//!
//! The bytes must never change, so they are written out here and not left to a library's next version.

use std::time::Duration;

use murmuration_chain::types::Date;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use sha2::{Digest, Sha256};

use crate::Pass;

const DAY_S: u64 = 24 * 3600;
const WEEK_S: u64 = 7 * DAY_S;
/// A certificate also holds for this long on each side of its week, for clocks that are wrong.
const MARGIN_S: u64 = 3 * DAY_S;

const SEQUENCE: u8 = 0x30;
const BIT_STRING: u8 = 0x03;
const VERSION_3_SERIAL_1: &[u8] = b"\xa0\x03\x02\x01\x02\x02\x01\x01";
const ECDSA_WITH_SHA256: &[u8] = b"\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x02";
const P256_KEY: &[u8] =
    b"\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";
const NAME: &[u8] = b"\x30\x16\x31\x14\x30\x12\x06\x03\x55\x04\x03\x0c\x0bmurmuration";
/// Chromium refuses a certificate with no extension, so this has an alternative name.
const EXTENSIONS: &[u8] =
    b"\xa3\x16\x30\x14\x30\x12\x06\x03\x55\x1d\x11\x04\x0b\x30\x09\x82\x07gateway";

/// The TLS key of all gateways of one world.
pub struct TlsKey(SigningKey);

impl TlsKey {
    /// That of the world with this pass.
    pub fn of(pass: &Pass) -> Self {
        let mut secret = blake3::derive_key("murmuration gateway key", &pass.0);
        secret[0] = secret[0] >> 2 | 0x40;
        Self(SigningKey::from_slice(&secret).expect("it is above zero and under the curve's order"))
    }

    /// The private key, as PKCS #8.
    pub fn pkcs8(&self) -> Vec<u8> {
        let key = p256::SecretKey::from(&self.0).to_pkcs8_der();
        key.expect("a key always encodes").as_bytes().to_vec()
    }

    /// The number of a date's week.
    pub fn week_of(date: Date) -> u64 {
        date.0 / 1000 / WEEK_S
    }

    /// The self-signed certificate of a week, as DER. Its signature is deterministic (RFC 6979).
    pub fn certificate(&self, week: u64) -> Vec<u8> {
        let ends = [(week * WEEK_S).saturating_sub(MARGIN_S), (week + 1) * WEEK_S + MARGIN_S];
        let validity = der(SEQUENCE, &[&time(ends[0]), &time(ends[1])]);
        let point = self.0.verifying_key().to_encoded_point(false);
        let key = der(SEQUENCE, &[P256_KEY, &der(BIT_STRING, &[&[0], point.as_bytes()])]);
        let terms = der(
            SEQUENCE,
            &[VERSION_3_SERIAL_1, ECDSA_WITH_SHA256, NAME, &validity, NAME, &key, EXTENSIONS],
        );
        let signature: DerSignature = self.0.sign(&terms);
        der(SEQUENCE, &[&terms, ECDSA_WITH_SHA256, &der(BIT_STRING, &[&[0], signature.as_bytes()])])
    }

    /// The SHA-256 hashes of the certificates that a gateway may show around a date.
    pub fn hashes(&self, today: Date) -> [[u8; 32]; 3] {
        let week = Self::week_of(today).max(1);
        [week - 1, week, week + 1].map(|it| Sha256::digest(self.certificate(it)).into())
    }
}

fn der(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    let head = match (body.len() as u16).to_be_bytes() {
        [0, low @ ..0x80] => vec![tag, low],
        [0, low] => vec![tag, 0x81, low],
        [high, low] => vec![tag, 0x82, high, low],
    };
    [head, body].concat()
}

/// As RFC 5280 has it: two digits for the year until 2049, and four from then on.
fn time(unix_s: u64) -> Vec<u8> {
    use p256::pkcs8::der::asn1::{GeneralizedTime, UtcTime};
    use p256::pkcs8::der::{DateTime, Encode};
    let date =
        DateTime::from_unix_duration(Duration::from_secs(unix_s)).unwrap_or(DateTime::INFINITY);
    let short = UtcTime::from_date_time(date).and_then(|it| it.to_der());
    short
        .or_else(|_| GeneralizedTime::from_date_time(date).to_der())
        .expect("a date always encodes")
}

#[cfg(test)]
#[test]
fn a_weeks_certificate_is_pinned_and_is_expected_a_week_before_and_after() {
    let (key, day) = (TlsKey::of(&Pass::of(&[7; 32])), |it: u64| Date(it * DAY_S * 1000));
    let hash = key.hashes(day(21_000))[1];
    assert_eq!(
        data_encoding::HEXLOWER.encode(&hash),
        "d2a7c2f14137234edd98518be369df6271396e0252e7d32bad91875f6a2a21d7"
    );
    assert!([20_993, 21_007].iter().all(|&it| key.hashes(day(it)).contains(&hash)));
}
