//! URLs, credentials and the clients that they open.

use std::io::{BufRead, BufReader, Read, Write};
use std::sync::mpsc;

use chainsync_mirror::object_store::{ClientOptions, Error, ObjectStoreExt, PutMode, RetryConfig};
use chainsync_mirror::{Location, SeaweedFs};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn parse_location(text: &str) -> Result<Location, String> {
    text.parse::<Location>().map_err(|error| error.to_string())
}

#[test]
fn url_is_printed_without_its_credentials() {
    for (text, expected) in [
        (" HTTPS://name:hunter2@Host.example/a b/\r\n", "https://host.example/a%20b/"),
        ("file:///var/mirror", "file:///var/mirror"),
        ("s3://bucket/a?credentials=anonymous", "s3://bucket/a?credentials=anonymous"),
    ] {
        assert_eq!(format!("{:?}", parse_location(text).unwrap()), expected);
    }
}

#[test]
fn invalid_url_gets_its_cause_and_is_not_quoted() {
    for (text, expected) in [
        ("/var/hunter2", "expected file:///DIRECTORY"),
        ("file://hunter2/mirror", "expected file:///DIRECTORY"),
        ("gs://hunter2", "expected file:///DIRECTORY"),
        ("s3://key:hunter2@bucket", "AWS_ACCESS_KEY_ID"),
        ("s3://bucket?secret=hunter2", "takes only endpoint="),
        ("s3://bucket?endpoint=http://key:hunter2@host", "takes only endpoint="),
        ("https://name:/hunter2@host/chain", "as %2F"),
        ("http://name:12/hunter2@host", "as %2F"),
        ("s3://key:/hunter2@bucket", "as %2F"),
        ("https://host/?token=hunter2", "may have a query"),
    ] {
        let message = parse_location(text).unwrap_err();
        assert!(message.contains(expected) && !message.contains("hunter2"), "{text}: {message}");
    }
}

#[test]
fn random_url_never_shows_its_password_and_its_display_form_parses() {
    let mut rng = SmallRng::seed_from_u64(1);
    let parts = ["host", "/", "?", ":", "#", "%", "é", " ", "9", "&", "..", "region=a", "[", "\\"];
    let mut valid_count = 0;
    for _ in 0..20_000 {
        let mut text = format!("{}://", ["s3", "http", "https", "file"].choose(&mut rng).unwrap());
        text.extend(rng.random_bool(0.5).then_some("name:hunter2@"));
        text.extend((0..rng.random_range(0..6)).map(|_| *parts.choose(&mut rng).unwrap()));
        let result = parse_location(&text);
        assert!(!format!("{result:?}").contains("hunter2"), "{text}");
        if let Ok(location) = result {
            assert!(parse_location(&location.to_string()).is_ok(), "{text}");
            valid_count += 1;
        }
    }
    assert!(valid_count > 1000);
}

#[test]
fn bucket_without_both_keys_is_an_error() {
    let location = parse_location("s3://bucket?endpoint=http://127.0.0.1:1").unwrap();
    let variables = [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", " ")];
    let variables = variables.map(|(name, value)| (name.to_owned(), value.to_owned()));
    let result =
        location.open_with_environment(ClientOptions::new(), RetryConfig::default(), variables);
    assert!(result.unwrap_err().to_string().contains("are not both set"));
}

#[tokio::test]
#[ignore = "needs SeaweedFS"]
async fn bucket_has_ranges_and_conditional_writes() {
    let server = SeaweedFs::start();
    let (store, path) = (server.open_mirror("a/b").store, "file".into());
    let write = |text: &'static str, mode: PutMode| store.put_opts(&path, text.into(), mode.into());
    let version = write("first", PutMode::Create).await.unwrap();
    assert!(matches!(write("other", PutMode::Create).await, Err(Error::AlreadyExists { .. })));
    write("second", PutMode::Update(version.clone().into())).await.unwrap();
    let result = write("other", PutMode::Update(version.into())).await;
    assert!(matches!(result, Err(Error::Precondition { .. })));
    let root = server.open_mirror("").store;
    assert_eq!(root.get_range(&"a/b/file".into(), 1..4).await.unwrap(), "eco");
}

#[tokio::test]
async fn only_the_start_of_an_endless_error_page_is_read() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            write!(stream, "HTTP/1.1 400 Bad Request\r\n\r\n{}", "page ".repeat(2000)).unwrap();
            // The page ends only with the connection.
            stream.read_to_end(&mut Vec::new()).ok();
        }
    });
    for url in [url.clone(), format!("s3://bucket?credentials=anonymous&endpoint={url}")] {
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let location = parse_location(&url).unwrap();
        let mirror = location.open_with_environment(ClientOptions::new(), retry, []).unwrap();
        let message = mirror.format_error(&mirror.store.get(&"file".into()).await.unwrap_err());
        assert!(message.contains("page page"), "{url}: {message}");
    }
}

/// Redirects a request for a path that ends with `file` to `target`, and answers any other.
/// Returns its URL, and the request heads that it has received.
fn start_redirecting_server(target: &str) -> (String, mpsc::Receiver<String>) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let ((sender, receiver), target) = (mpsc::channel(), target.to_owned());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n");
            let status = if head.contains("file HTTP") { "307 Moved" } else { "200 OK" };
            sender.send(head).ok();
            let headers = "Connection: close\r\nContent-Length: 2\r\nETag: 1\r\n\
                           Last-Modified: Tue, 15 Nov 1994 12:45:26 GMT";
            write!(stream, "HTTP/1.1 {status}\r\nLocation: {target}\r\n{headers}\r\n\r\nok").ok();
        }
    });
    (url, receiver)
}

#[tokio::test]
async fn redirect_is_followed_only_within_the_origin() {
    let (other_url, other_requests) = start_redirecting_server("/");
    let https_url = other_url.replace("http", "https");
    for (target, expected) in [
        ("/moved".to_owned(), Ok(())),
        ("/file".to_owned(), Err("redirects more than 10 times".to_owned())),
        (format!("{other_url}/moved?signature=hunter2"), Err(format!(" {other_url}/moved,"))),
        (format!("{https_url}/moved"), Err(format!(" {https_url}/moved,"))),
    ] {
        let (url, _) = start_redirecting_server(&target);
        for url in [url.replace("//", "//user:hunter2@"), format!("s3://bucket?endpoint={url}")] {
            let names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
            let variables = names.map(|name| (name.to_owned(), "dummy".to_owned()));
            let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
            let location = parse_location(&url).unwrap();
            let mirror =
                location.open_with_environment(ClientOptions::new(), retry, variables).unwrap();
            let result = mirror.store.get(&"file".into()).await;
            match (result.map(drop).map_err(|error| mirror.format_error(&error)), &expected) {
                (Ok(()), Ok(())) => {}
                (Err(message), Err(part)) => {
                    assert!(message.contains(part) && !message.contains("hunter2"), "{message}");
                }
                (result, _) => panic!("{url} redirects to {target}: {result:?}"),
            }
        }
    }
    assert_eq!(other_requests.try_recv().ok(), None);
}
