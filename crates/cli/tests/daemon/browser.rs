//! Headless Chromium, driven over WebDriver.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};

use crate::harness::{Process, eventually};

pub struct Browser {
    session: String,
    _driver: Process,
}

impl Browser {
    /// In it, `evil.example` resolves to this machine, as after DNS rebinding, and no other name does.
    pub fn start() -> Self {
        // On a busy machine it can exit before it has a port.
        let (driver, port) = eventually("the driver has a port", || {
            let driver =
                Command::new("chromedriver").arg("--port=0").stdout(Stdio::piped()).spawn();
            let mut driver = Process(driver.unwrap());
            let mut lines =
                BufReader::new(driver.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
            let port = lines.find_map(|line| {
                Some(line.split_once("successfully on port ")?.1.replace('.', ""))
            });
            Some((driver, port?))
        });
        let mut flags = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--hide-scrollbars",
            "--host-resolver-rules=MAP evil.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ];
        // Chromium's sandbox refuses to run as root.
        if Command::new("id").arg("-u").output().unwrap().stdout == b"0\n" {
            flags.push("--no-sandbox");
        }
        let mut browser =
            Self { session: format!("http://127.0.0.1:{port}/session"), _driver: driver };
        let wanted = json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": flags } } } });
        browser.session += &format!("/{}", browser.post("", wanted)["sessionId"].as_str().unwrap());
        browser
    }

    fn post(&self, path: &str, body: Value) -> Value {
        let request =
            ureq::post(format!("{}{path}", self.session)).config().http_status_as_error(false);
        let mut answer = request.proxy(None).build().send(body.to_string()).unwrap();
        let text = answer.body_mut().read_to_string().unwrap();
        assert_eq!(answer.status(), 200, "{path}: {text}");
        serde_json::from_str::<Value>(&text).unwrap()["value"].take()
    }

    fn devtools(&self, command: &str, params: Value) -> Value {
        self.post("/goog/cdp/execute", json!({ "cmd": command, "params": params }))
    }

    pub fn open(&self, url: &str) {
        self.post("/url", json!({ "url": url }));
    }

    /// The value of a JavaScript expression, awaited if it is a promise.
    pub fn eval(&self, expression: &str) -> Value {
        self.post("/execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))
    }

    /// Waits until a visible element that matches `selector` holds `text`.
    #[track_caller]
    pub fn sees(&self, selector: &str, text: &str) {
        let matches = format!("e.checkVisibility() && e.textContent.includes({text:?})");
        let found = format!("[...document.querySelectorAll({selector:?})].some(e => {matches})");
        eventually(&format!("{selector} shows {text:?}"), || {
            (self.eval(&found) == true).then_some(())
        });
    }

    /// Types into the element that matches `selector`, then presses Enter.
    pub fn enter(&self, selector: &str, text: &str) {
        let found = self.post("/element", json!({ "using": "css selector", "value": selector }));
        let element = found.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.post(
            &format!("/element/{element}/value"),
            json!({ "text": format!("{text}\u{e007}") }),
        );
    }

    pub fn imitate(&self, width: u32, colour_scheme: &str) {
        let screen =
            json!({ "width": width, "height": 600, "deviceScaleFactor": 1, "mobile": false });
        self.devtools("Emulation.setDeviceMetricsOverride", screen);
        let scheme = json!({ "name": "prefers-color-scheme", "value": colour_scheme });
        self.devtools("Emulation.setEmulatedMedia", json!({ "features": [scheme] }));
    }

    /// Saves the whole page under `target/tmp`, for people to look at.
    pub fn screenshot(&self, name: &str) {
        let picture =
            self.devtools("Page.captureScreenshot", json!({ "captureBeyondViewport": true }));
        let png = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        std::fs::write(Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}.png")), png)
            .unwrap();
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = ureq::delete(&self.session).config().proxy(None).build().call();
    }
}
