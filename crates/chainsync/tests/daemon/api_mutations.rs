//! Seeded mutations of the API's paths, queries and orders.

use std::fs;

use chainsync_core::codec_harness::mutate_bytes;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::fixture::{Archive, Branch, CONFIRMATION_DEPTH, Installation};
use crate::process::{Daemon, create_agent, create_command, expect_success};

const MUTATION_COUNT: usize = 200;

/// Also escapes the bytes that would end the path or the query.
fn escape_bytes(bytes: &[u8]) -> String {
    let escape_byte = |&byte: &u8| match byte.is_ascii_alphanumeric() || b"=&".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02x}"),
    };
    bytes.iter().map(escape_byte).collect()
}

#[test]
fn mutated_requests_get_a_block_of_the_chain_or_a_refusal_and_change_nothing() {
    let branch = Branch::mine(40);
    let (archive, height) = (Archive::start(&branch), 40 - CONFIRMATION_DEPTH);
    let mut installation = Installation::new(&branch, &[&archive]);
    let token_path = installation.get_path("token");
    expect_success(create_command(&["fleet", "token", "--output"]).arg(&token_path));
    let token = fs::read_to_string(&token_path).unwrap().trim().to_owned();
    installation.config.api_admin_token_file = Some(token_path);
    let (agent, authorization) = (create_agent(), format!("Bearer {token}"));
    let daemon = Daemon { token: Some(token), ..Daemon::start(&installation) };
    let expected = daemon.wait_until_synced(height);
    let (mut rng, hash) = (SmallRng::seed_from_u64(1), branch.format_hash(12));
    let format_url = |target: &str| format!("http://{}{target}", daemon.api_address);

    for (prefix, suffix) in [
        ("/blocks?", "from=12&to=14&follow=false"),
        ("/unconfirmed/blocks?", "to=34&from=29"),
        ("/anchor?", "interval=10"),
        ("/blocks/", "0012"),
        ("/blocks/", &hash),
        ("/headers/", &hash),
    ] {
        assert_eq!(daemon.get_response(&format!("{prefix}{suffix}")).status(), 200, "{prefix}");
        for _ in 0..MUTATION_COUNT {
            let suffix = escape_bytes(&mutate_bytes(suffix.as_bytes(), &mut rng));
            let request = agent.get(format_url(&format!("{prefix}{suffix}")));
            let mut reply = request.header("authorization", &authorization).call().unwrap();
            let (status, body) = (reply.status().as_u16(), reply.body_mut().read_to_vec().unwrap());
            assert!(matches!(status, 200 | 400 | 404), "{prefix}{suffix}: {status}");
            if let Some(value) = reply.headers().get("chainsync-block-height") {
                let height = value.to_str().unwrap().parse().unwrap();
                assert_eq!(body, branch.get_body(height), "{suffix}");
                assert_eq!(height, suffix.trim_start_matches("%2b").parse().unwrap_or(12));
            }
        }
    }

    let checkpoint = format!(r#""checkpoint":{{"height":12,"hash":"{hash}"}}"#);
    for order in [
        r#""reload""#.to_owned(),
        format!(r#"{{"add_checkpoint":{{{checkpoint}}}}}"#),
        format!(r#"{{"rewind":{{"height":5,{checkpoint},"revoked_height":0}}}}"#),
        format!(r#"{{"remove_chain_record":{{"tip":"{hash}"}}}}"#),
    ] {
        let post_order = |body: &[u8]| {
            let request = agent.post(format_url("/orders")).content_type("application/json");
            let mut reply = request.header("authorization", &authorization).send(body).unwrap();
            reply.body_mut().read_to_vec().unwrap();
            reply.status().as_u16()
        };
        let body = format!(r#"{{"order":{order},"dry_run":true}}"#);
        assert_eq!(post_order(body.as_bytes()), 200, "{body}");
        for _ in 0..MUTATION_COUNT {
            let body = mutate_bytes(body.as_bytes(), &mut rng);
            let status = post_order(&body);
            assert!(matches!(status, 200 | 400 | 409), "{}: {status}", body.escape_ascii());
        }
    }
    assert_eq!(daemon.wait_until_synced(height).committed_hash, expected.committed_hash);
    assert!(!daemon.process.read_log().contains("accepted an order"));
    daemon.stop();
}
