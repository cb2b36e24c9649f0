//! Holds the daemon to `docs/openapi.yaml`.

use std::sync::LazyLock;

use serde_json::Value;
use ureq::http::HeaderMap;

use crate::harness::{Answer, World};

const TEXT: &str = include_str!("../../../../docs/openapi.yaml");
static DOCUMENT: LazyLock<Value> = LazyLock::new(|| serde_norway::from_str(TEXT).unwrap());

/// Stricter than a client would be: a field that the description lacks is an error too.
fn validate(pointer: &str, value: &Value) -> Result<(), String> {
    thread_local! {
        static COMPILED: std::cell::RefCell<(boon::Compiler, boon::Schemas)> = {
            let mut compiler = boon::Compiler::new();
            compiler.add_resource("urn:api", DOCUMENT.clone()).unwrap();
            (compiler, boon::Schemas::new()).into()
        };
    }
    COMPILED.with_borrow_mut(|(compiler, schemas)| {
        let fragment = pointer.replace('{', "%7B").replace('}', "%7D");
        let closed = serde_json::json!({ "$ref": format!("urn:api#{fragment}"), "unevaluatedProperties": false });
        let name = format!("urn:closed:{}", hex::encode(pointer));
        compiler.add_resource(&name, closed).unwrap();
        let schema = compiler.compile(&name, schemas).unwrap();
        schemas.validate(value, schema).map_err(|error| format!("{value}: {error:#}"))
    })
}

/// Parses `text` as the named schema.
pub fn parse(schema: &str, text: &str) -> Value {
    let value = serde_json::from_str(text).unwrap();
    validate(&format!("/components/schemas/{schema}"), &value).unwrap();
    value
}

fn escaped(key: &str) -> String {
    key.replace('/', "~1")
}

/// Where the description has the operation for a request line.
fn operation(line: &str) -> Option<String> {
    let (method, target) = line.split_once(' ').unwrap();
    let path = target.split('?').next().unwrap();
    let matches = |template: &&String| match template.split_once('{') {
        Some((prefix, _)) => path.starts_with(prefix),
        None => path == *template,
    };
    let template = DOCUMENT["paths"].as_object().unwrap().keys().find(matches)?;
    let pointer = format!("/paths/{}/{}", escaped(template), method.to_lowercase());
    DOCUMENT.pointer(&pointer).map(|_| pointer)
}

/// Checks the status, headers and content type, and gives the place of the body's schema.
pub fn check_head(line: &str, status: u16, headers: &HeaderMap) -> Option<String> {
    let Some(operation) = operation(line) else {
        assert!(
            line.starts_with("OPTIONS") || matches!(status, 404 | 405),
            "{line} is not described"
        );
        return (status >= 400).then(|| "/components/schemas/Error".into());
    };
    let mut pointer = format!("{operation}/responses/{status}");
    let listed =
        DOCUMENT.pointer(&pointer).unwrap_or_else(|| panic!("{line} may not answer {status}"));
    if let Some(reference) = listed["$ref"].as_str() {
        pointer = reference[1..].to_owned();
    }
    let response = DOCUMENT.pointer(&pointer).unwrap();
    for (name, header) in response["headers"].as_object().into_iter().flatten() {
        assert!(header["required"] != true || headers.contains_key(name), "{line} lacks {name}");
    }
    let content_type = headers.get("content-type").map(|value| value.to_str().unwrap());
    assert_eq!(content_type.is_some(), response["content"].is_object(), "{line}");
    let content_type = content_type?.split(';').next().unwrap();
    assert!(response["content"][content_type].is_object(), "{line} may not answer {content_type}");
    (content_type == "application/json")
        .then(|| format!("{pointer}/content/application~1json/schema"))
}

pub fn check_answer(line: &str, answer: &Answer) {
    if let Some(schema) = check_head(line, answer.status, &answer.headers) {
        validate(&schema, &answer.json()).unwrap();
    }
}

#[test]
fn every_described_operation_is_served_and_guarded() {
    let world = World::new();
    let peer = world.found("a");
    assert_eq!(peer.get("/openapi.yaml").body, TEXT.as_bytes());
    for (template, item) in DOCUMENT["paths"].as_object().unwrap() {
        let path =
            template.split_once('{').map_or(template.clone(), |(prefix, _)| format!("{prefix}1"));
        for method in ["get", "post", "put", "delete"] {
            let line = format!("{} {path}", method.to_uppercase());
            let answer = peer.call(&line, &[], b"");
            assert_eq!(answer.status == 405, item[method].is_null(), "{line}");
            if answer.status == 405 {
                continue;
            }
            let expected = if path == "/healthz" { 200 } else { 401 };
            assert_eq!(peer.call(&line, &[("authorization", "")], b"").status, expected, "{line}");
            assert_eq!(peer.call(&line, &[("host", "rebound.example")], b"").status, 403, "{line}");
        }
    }
    peer.get("/v2/status").is_error(404, "not_found", "/openapi.yaml");
}

#[test]
fn the_check_catches_a_missing_a_mistyped_and_an_undescribed_field() {
    let check = |text| validate("/components/schemas/Cursor", &serde_json::from_str(text).unwrap());
    assert!(check(r#"{"name": "a", "position": 1, "place": "1", "generation": 0}"#).is_ok());
    assert!(check(r#"{"name": "a", "place": "1", "generation": 0}"#).is_err());
    assert!(check(r#"{"name": "a", "position": "1", "place": "1", "generation": 0}"#).is_err());
    assert!(
        check(r#"{"name": "a", "position": 1, "place": "1", "generation": 0, "extra": 1}"#)
            .is_err()
    );
}
