//! A mirror's URL. It is only parsed, never opened.

#![no_main]

use chainsync_fuzz::write_seeds;
use chainsync_mirror::Location;

const SEEDS: [&str; 3] = [
    "file:///srv/mirror",
    "https://name:secret@example.com:8443/chain",
    "s3://bucket/prefix?region=a&endpoint=http://127.0.0.1:1",
];

libfuzzer_sys::fuzz_target!(
    init: write_seeds("mirror_url", SEEDS.map(Vec::from)),
    |input: &[u8]| check_input(input)
);

fn check_input(input: &[u8]) {
    let Ok(location) = String::from_utf8_lossy(input).parse::<Location>() else { return };
    let text = location.to_string();
    assert!(text.parse::<Location>().is_ok(), "{text} does not parse");
    location.join(&"packs/a.pack".into());
}
