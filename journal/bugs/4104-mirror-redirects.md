# 4103, 4104, 3909: a mirror's redirects

- **Found by** the model testers of lying peers (4103, 4104) and of operators' situations (3909).
- **Symptoms.** An S3 endpoint that answered 307 had the AWS session token sent to another host (4104). Redirects through ever new hosts left
  5,246 idle connections, doubled the RSS bound and stopped commits with `EMFILE` (4103). A redirect from HTTP to HTTPS failed with `UnknownIssuer` (3909).
- **Cause.** The client of `object_store` follows redirects to any host. It removes only `Authorization` and cookies, and limits idle connections for each host.
- **Fix.** `chainsync-mirror/src/http_client.rs` builds the client, and `decide_redirect` follows a redirect only within the request's origin. The error for any other names the target, without its query.
- **Rejected.** Following other origins without credentials and without a pool would keep CDN redirects working. But an untrusted mirror could then make the node
  send requests to any address in its network, and each read would pay a TLS handshake.
- **Test.** `redirect_is_followed_only_within_the_origin`.
- **Cost.** A mirror that redirects to another host no longer works under its first URL. `object_store` has no option for redirects, so its settings of the client are applied again here; those of HTTP/2 never had an effect.
