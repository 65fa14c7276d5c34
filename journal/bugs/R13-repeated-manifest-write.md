# R13, R14: conditional writes of the manifest

**Found by** the model review of the outside libraries. If S3 stored the manifest and answered 503, the export failed with "another export is writing". A server that ignores the conditions went unnoticed.

**Cause.** The client's retry met its own write, and nothing tested the conditions.

**Fix.** After a refusal, the export reads the manifest, and goes on if it is the one that it sent. Each export to a bucket first requires two writes of `export.lock` with false conditions to fail. The client's retry timeout now exceeds its request timeout, so a part that times out is retried; that has no test.

**Cost.** Two or three small requests for each export.

**Tests.** `export_survives_lost_replies_and_refuses_a_server_that_ignores_conditions`.
