//! The status page: one document with no outside assets and no data of its own.

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, REFERRER_POLICY};
use axum::response::{Html, IntoResponse};

const PAGE: &str = concat!(
    include_str!("../page/page.html"),
    "<style>",
    include_str!("../page/page.css"),
    "</style><script type=\"module\">",
    include_str!("../page/page.js"),
    "</script></html>",
);

/// The page may call this peer and nothing else, and no other page may frame it.
const POLICY: &str = "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; \
                      img-src data:; connect-src 'self'; form-action 'none'; frame-ancestors 'none'";

pub(super) fn page() -> impl IntoResponse {
    let headers = [
        (CONTENT_SECURITY_POLICY, POLICY),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, Html(PAGE))
}
