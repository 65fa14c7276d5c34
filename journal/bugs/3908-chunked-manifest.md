# 3908: a server without `Content-Length` was unusable

- **Found by** the model tester of operators' situations.
- **Symptom.** Behind a proxy that sends whole files in chunks, the node stayed at height 0.
- **Cause.** `object_store` requires that header.
- **Fix.** The connector takes the length from `Content-Range`, and repeats a request for a whole file as one for a range that covers it. Buffering the body was rejected, since it would take up to 2 MiB for each request outside the budget.
- **Test.** `server_may_send_every_body_in_chunks`.
- **Cost.** A second request for each manifest and catalog, on such servers only.
