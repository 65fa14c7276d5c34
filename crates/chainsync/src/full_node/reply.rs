//! Parses the replies of a full node's JSON-RPC interface.

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use hex::{FromHex, FromHexError};
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// Characters of a reply that an error or a reject reason quotes.
const MAX_QUOTED_LENGTH: usize = 200;

/// The reject reason of a block that the full node has marked, for whatever cause.
pub(super) const MARKED_INVALID_REASON: &str = "duplicate-invalid";
/// The body with which a full node refuses a call that it cannot queue.
const FULL_QUEUE_BODY: &[u8] = b"Work queue depth exceeded";
/// Reject reasons that blame the submitted bytes instead of the block.
const MUTATION_REASONS: [&str; 4] =
    ["bad-txnmrklroot", "bad-txns-duplicate", "bad-witness-nonce-size", "bad-witness-merkle-match"];
const CONFLICT_REASONS: [&str; 4] =
    ["txn-mempool-conflict", "insufficient fee", "replacement-", "too many potential replacements"];
const LOW_FEE_REASONS: [&str; 3] =
    ["mempool min fee not met", "mempool full", "min relay fee not met"];

/// Why a call has no result. Each message completes "the full node at ADDRESS".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum RpcError {
    #[error("is unreachable: {0}")]
    Unreachable(String),
    #[error("has not answered {method}: {cause}")]
    Interrupted { method: &'static str, cause: String },
    #[error("is overloaded: its RPC work queue is full; raise its rpcworkqueue or rpcthreads")]
    Overloaded,
    #[error("refuses the credentials; check cookie_file, or rpc_user and rpc_password")]
    Unauthorized,
    #[error("forbids {method}; check its rpcallowip and rpcwhitelist")]
    Forbidden { method: &'static str },
    #[error("answers {method} with error {code}: {message}")]
    Refused { method: &'static str, code: i64, message: String },
    #[error("answers {method} with HTTP status {status} and an unusable body: {cause}")]
    Malformed { method: &'static str, status: u16, cause: String },
}

impl RpcError {
    /// Whether the full node is probably running, so that the next call may succeed.
    pub(super) fn is_transient(&self) -> bool {
        matches!(self, Self::Interrupted { .. } | Self::Overloaded)
    }

    /// Whether a submitted transaction cannot replace one in the mempool that spends the same output.
    pub(super) fn is_mempool_conflict(&self) -> bool {
        matches!(self, Self::Refused { message, .. } if is_conflict_reason(message))
    }

    /// Whether a submitted transaction pays less than this mempool now requires.
    pub(super) fn is_low_fee(&self) -> bool {
        let Self::Refused { message, .. } = self else { return false };
        LOW_FEE_REASONS.iter().any(|reason| message.starts_with(reason))
    }
}

/// Like [`RpcError::is_mempool_conflict`], for the mempool's reject reason.
pub(super) fn is_conflict_reason(text: &str) -> bool {
    CONFLICT_REASONS.iter().any(|reason| text.starts_with(reason))
}

/// Bytes that JSON has as hex.
#[derive(Debug)]
pub(super) struct HexBytes<T>(pub(super) T);

impl<'de, T: FromHex<Error = FromHexError>> Deserialize<'de> for HexBytes<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::from_hex(String::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}

/// A transaction's id, in the byte order of RPC.
pub(super) type RpcId = HexBytes<[u8; 32]>;

impl From<RpcId> for Txid {
    fn from(HexBytes(mut bytes): RpcId) -> Self {
        bytes.reverse();
        Self::from_byte_array(bytes)
    }
}

#[derive(Deserialize)]
struct ErrorObject {
    code: i64,
    message: String,
}

/// Returns the result in the HTTP reply to a call of `method`.
pub(super) fn parse_reply<T: DeserializeOwned>(
    method: &'static str,
    status: u16,
    body: &[u8],
) -> Result<T, RpcError> {
    match status {
        401 => return Err(RpcError::Unauthorized),
        403 => return Err(RpcError::Forbidden { method }),
        // Newer full nodes send 503, and older ones 500.
        500 | 503 if body == FULL_QUEUE_BODY => return Err(RpcError::Overloaded),
        _ => {}
    }
    let build_error =
        |cause: &str| RpcError::Malformed { method, status, cause: quote_text(cause) };
    let convert_error = |error: serde_json::Error| build_error(&error.to_string());
    let mut members: serde_json::Map<String, Value> =
        serde_json::from_slice(body).map_err(convert_error)?;
    if let Some(error) = members.remove("error").filter(|error| !error.is_null()) {
        let ErrorObject { code, message } = serde_json::from_value(error).map_err(convert_error)?;
        return Err(RpcError::Refused { method, code, message: quote_text(&message) });
    }
    // A null result means that a block is accepted, so an absent one must not count as null.
    let result = members.remove("result").filter(|_| status == 200);
    serde_json::from_value(result.ok_or_else(|| build_error("no result"))?).map_err(convert_error)
}

/// Returns a prefix of `text` that is safe in a log line or a terminal.
fn quote_text(text: &str) -> String {
    let replace = |character: char| if character.is_ascii_graphic() { character } else { ' ' };
    text.chars().take(MAX_QUOTED_LENGTH).map(replace).collect()
}

/// What the full node says about a submitted header or block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It knows of no fault. It validates a side branch only once that has the most work.
    NotRejected,
    /// It lacks the parent or has marked it, which a rollback also does.
    NoParent,
    /// The block breaks a consensus rule.
    Invalid(String),
    /// It refuses the block for a reason that may be local or temporary, such as its clock.
    Refused(String),
}

impl Verdict {
    /// Classifies a BIP22 reject reason. An invalid mark is durable, so an unknown reason is only a
    /// refusal. If the full node marks the block itself, its next answer is `duplicate-invalid`.
    pub(super) fn from_reason(reason: Option<&str>) -> Self {
        match reason {
            None | Some("duplicate" | "inconclusive" | "duplicate-inconclusive") => {
                Self::NotRejected
            }
            Some(reason)
                if reason == "bad-prevblk" || reason.starts_with("Must submit previous header") =>
            {
                Self::NoParent
            }
            Some(reason)
                if matches!(reason, MARKED_INVALID_REASON | "time-too-old")
                    || (reason.starts_with("bad-") && !MUTATION_REASONS.contains(&reason)) =>
            {
                Self::Invalid(quote_text(reason))
            }
            Some(reason) => Self::Refused(quote_text(reason)),
        }
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::codec_harness::mutate_bytes;
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;

    use super::super::rpc::{MempoolInfo, PeerInfo, Tip};
    use super::super::transport::RpcInfo;
    use super::*;

    const REPLIES: [&str; 10] = [
        r#"{"result":{"chain":"regtest","blocks":12,"bestblockhash":"5308f9"},"error":null,"id":0}"#,
        r#"{"result":{"success":false,"height":7,"bestblock":"00ab","unspents":[]},"error":null}"#,
        r#"{"result":[{"inbound":false,"version":70016,"subver":"/a/","relaytxes":true,"inflight":[3],"bytesrecv_per_msg":{"block":275}}],"error":null,"id":0}"#,
        r#"{"result":"bad-cb-amount\n\u001b[2J","error":null,"id":0}"#,
        r#"{"result":null,"error":null,"id":0}"#,
        r#"{"result":null,"error":{"code":-28,"message":"Loading\r\nblock index\u2026"},"id":0}"#,
        r#"{"result":{"loaded":true,"size":3,"mempoolminfee":0.00001000},"error":null,"id":0}"#,
        r#"{"result":["5308f9","00ab"],"error":null,"id":0}"#,
        r#"{"result":"02000000000101ab","error":null,"id":0}"#,
        r#"{"result":{"active_commands":[{"method":"getrpcinfo","duration":9}]},"error":null}"#,
    ];

    fn parse_reason(status: u16, body: &str) -> Result<Option<String>, RpcError> {
        parse_reply("submitblock", status, body.as_bytes())
    }

    #[test]
    fn only_an_explicit_null_result_accepts_a_block() {
        assert_eq!(parse_reason(200, REPLIES[4]), Ok(None));
        let nested = format!(r#"{{"result":{}"#, "[".repeat(100_000));
        for (status, body) in [
            (200, "{}"),
            (200, "[null,null]"),
            (200, r#"{"result":7}"#),
            (200, &nested),
            (500, REPLIES[4]),
            (503, "Service Unavailable"),
        ] {
            assert!(
                matches!(parse_reason(status, body), Err(RpcError::Malformed { .. })),
                "{body}"
            );
        }
        assert!(matches!(parse_reason(500, REPLIES[5]), Err(RpcError::Refused { code: -28, .. })));
        for status in [500, 503] {
            assert_eq!(
                parse_reason(status, "Work queue depth exceeded"),
                Err(RpcError::Overloaded)
            );
        }
        assert_eq!(parse_reason(401, ""), Err(RpcError::Unauthorized));
    }

    #[test]
    fn only_a_consensus_failure_is_invalid() {
        let classify = |reason| Verdict::from_reason(Some(reason));
        for reason in ["bad-cb-amount", "bad-txns-inputs-duplicate", "duplicate-invalid"] {
            assert_eq!(classify(reason), Verdict::Invalid(reason.into()));
        }
        for reason in ["time-too-new", "bad-txnmrklroot", "mweb-missing", "prev-blk-not-found", ""]
        {
            assert_eq!(classify(reason), Verdict::Refused(reason.into()));
        }
        assert_eq!(
            ["duplicate", "inconclusive"].map(classify),
            [const { Verdict::NotRejected }; 2]
        );
    }

    #[test]
    fn state_of_the_parent_is_no_verdict_on_a_block() {
        for reason in ["bad-prevblk", "Must submit previous header (00ab) first"] {
            let verdict = Verdict::from_reason(Some(reason));
            assert!(!matches!(verdict, Verdict::Invalid(_) | Verdict::Refused(_)), "{verdict:?}");
        }
    }

    #[test]
    fn mutated_replies_yield_a_result_or_a_short_printable_error() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut accepted_counts = [0; 7];
        for _ in 0..50_000 {
            let body = mutate_bytes(REPLIES.choose(&mut rng).unwrap().as_bytes(), &mut rng);
            let status = *[200, 200, 200, 500].choose(&mut rng).unwrap();
            let describe_verdict =
                |reason: Option<String>| match Verdict::from_reason(reason.as_deref()) {
                    Verdict::NotRejected | Verdict::NoParent => String::new(),
                    Verdict::Invalid(reason) | Verdict::Refused(reason) => reason,
                };
            let results = [
                parse_reply("method", status, &body).map(|_: Tip| String::new()),
                parse_reply("method", status, &body).map(|_: Vec<PeerInfo>| String::new()),
                parse_reply("method", status, &body).map(describe_verdict),
                parse_reply("method", status, &body).map(|_: MempoolInfo| String::new()),
                parse_reply("method", status, &body).map(|_: Vec<String>| String::new()),
                parse_reply("method", status, &body).map(|_: HexBytes<Vec<u8>>| String::new()),
                parse_reply("method", status, &body).map(|_: RpcInfo| String::new()),
            ];
            for (result, accepted_count) in results.into_iter().zip(&mut accepted_counts) {
                if result.is_ok() {
                    let reply: Value = serde_json::from_slice(&body).unwrap();
                    assert!(
                        status == 200 && reply.get("result").is_some() && reply["error"].is_null()
                    );
                    *accepted_count += 1;
                }
                let text = result.unwrap_or_else(|error| error.to_string());
                let is_printable = text.bytes().all(|byte| (b' '..=b'~').contains(&byte));
                assert!(is_printable && text.len() < 2 * MAX_QUOTED_LENGTH, "{text:?}");
            }
        }
        assert!(
            accepted_counts.iter().all(|count| (10..10_000).contains(count)),
            "{accepted_counts:?}"
        );
    }
}
