//! The demo's page, and the requests behind its buttons.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};

use super::swarm::{Order, Swarm};

/// The swarm, as the page and the demo's main loop share it.
#[derive(Clone)]
pub struct Shared(pub Arc<Mutex<Swarm>>);

impl Shared {
    pub fn lock(&self) -> MutexGuard<'_, Swarm> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// Serves everything under `/SECRET/`, so that no other web page can press the buttons.
pub fn router(swarm: Shared, secret: &str, package: PathBuf) -> Router {
    let at = |path: &str| format!("/{secret}/{path}");
    let file = |kind: &'static str, text: &'static str| get(([(CONTENT_TYPE, kind)], text));
    Router::new()
        .route(&at(""), get(Html(include_str!("page.html"))))
        .route(&at("page.css"), file("text/css", include_str!("page.css")))
        .route(&at("page.js"), file("text/javascript", include_str!("page.js")))
        .route(&at("bid"), get(Html(include_str!("bid.html"))))
        .route(&at("bid.js"), file("text/javascript", include_str!("bid.js")))
        .route(
            &at("client/{name}"),
            get(async move |Path(name): Path<String>| from_package(&package, &name)),
        )
        .route(&at("state"), get(state))
        .route(&at("peers"), post(add))
        .route(&at("peers/{peer}/{order}"), post(order))
        .fallback((StatusCode::NOT_FOUND, "Open the whole address that the demo printed."))
        .with_state(swarm)
}

fn from_package(package: &std::path::Path, name: &str) -> Response {
    let kind =
        match name.split_once('.').filter(|it| it.0.chars().all(|it| it.is_ascii_lowercase())) {
            Some((_, "js")) => "text/javascript",
            Some((_, "wasm")) => "application/wasm",
            _ => return StatusCode::NOT_FOUND.into_response(),
        };
    let bytes = std::fs::read(package.join(name)).map_err(|_| StatusCode::NOT_FOUND);
    ([(CONTENT_TYPE, kind)], bytes).into_response()
}

async fn state(State(swarm): State<Shared>) -> Response {
    Json(&*swarm.lock()).into_response()
}

async fn add(State(swarm): State<Shared>) -> Response {
    answer(swarm.lock().add())
}

async fn order(State(swarm): State<Shared>, Path((peer, order)): Path<(usize, Order)>) -> Response {
    answer(swarm.lock().order(peer, order))
}

fn answer(outcome: anyhow::Result<()>) -> Response {
    match outcome {
        Ok(()) => StatusCode::NO_CONTENT.into_response(),
        Err(error) => (StatusCode::CONFLICT, format!("{error:#}")).into_response(),
    }
}
