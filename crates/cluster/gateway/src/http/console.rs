//! The web console's files. They are built into the program, and the same for everyone.

use axum::{
    Router,
    http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY},
    routing::get,
};

/// Nothing loads from elsewhere, no inline script runs, and no other site may frame the page.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        (concat!("/console/", $name), $kind, include_str!(concat!("../../console/", $name)))
    };
}

/// Each file's path, media type and contents.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    asset!("style.css", "text/css"),
    asset!("address.js", "text/javascript"),
    asset!("api.js", "text/javascript"),
    asset!("brief.js", "text/javascript"),
    asset!("citation.js", "text/javascript"),
    asset!("cluster.js", "text/javascript"),
    asset!("counts.js", "text/javascript"),
    asset!("courts.js", "text/javascript"),
    asset!("dialog.js", "text/javascript"),
    asset!("dom.js", "text/javascript"),
    asset!("filing.js", "text/javascript"),
    asset!("filter.js", "text/javascript"),
    asset!("findings.js", "text/javascript"),
    asset!("freshness.js", "text/javascript"),
    asset!("listing.js", "text/javascript"),
    asset!("main.js", "text/javascript"),
    asset!("marks.js", "text/javascript"),
    asset!("news.js", "text/javascript"),
    asset!("person.js", "text/javascript"),
    asset!("place.js", "text/javascript"),
    asset!("quoting.js", "text/javascript"),
    asset!("receipt.js", "text/javascript"),
    asset!("refusal.js", "text/javascript"),
    asset!("related.js", "text/javascript"),
    asset!("roles.js", "text/javascript"),
    asset!("search.js", "text/javascript"),
    asset!("tab.js", "text/javascript"),
    asset!("watch.js", "text/javascript"),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(path, kind, contents)| {
        let headers =
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (REFERRER_POLICY, "no-referrer")];
        router.route(path, get((headers, contents)))
    })
}
