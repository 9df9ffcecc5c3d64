//! Serves the approvers' page at `/ui`. Its files hold no data; the page calls the API with a token.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::Redirect;
use axum::routing::get;

/// The page runs only its own files, no frame may hold it, and no string can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
     connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
     require-trusted-types-for 'script'; trusted-types 'none'";
const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// The path, the media type and the content of each file.
const FILES: [(&str, &str, &str); 10] = [
    ("/ui", "text/html; charset=utf-8", include_str!("ui/index.html")),
    ("/ui/style.css", "text/css; charset=utf-8", include_str!("ui/style.css")),
    ("/ui/icon.svg", "image/svg+xml", include_str!("ui/icon.svg")),
    ("/ui/api.js", SCRIPT_TYPE, include_str!("ui/api.js")),
    ("/ui/approvals.js", SCRIPT_TYPE, include_str!("ui/approvals.js")),
    ("/ui/audit.js", SCRIPT_TYPE, include_str!("ui/audit.js")),
    ("/ui/digests.js", SCRIPT_TYPE, include_str!("ui/digests.js")),
    ("/ui/dom.js", SCRIPT_TYPE, include_str!("ui/dom.js")),
    ("/ui/keys.js", SCRIPT_TYPE, include_str!("ui/keys.js")),
    ("/ui/main.js", SCRIPT_TYPE, include_str!("ui/main.js")),
];

pub(super) fn create_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let redirect = get(async || Redirect::temporary("/ui"));
    let router = Router::new().route("/", redirect.clone()).route("/ui/", redirect);
    FILES.into_iter().fold(router, |router, (path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            // After an upgrade, a browser must not mix the files of two releases.
            (CACHE_CONTROL, "no-store"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
