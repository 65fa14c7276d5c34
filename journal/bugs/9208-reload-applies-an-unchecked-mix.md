# 9208: a reload applies a mix of keys that nothing has checked

**Found by** the model tester of the operator's tools, on real processes.

**Symptom.** One edit moved `api_address` to loopback and removed the tokens. After the reload, the API still listened on `0.0.0.0`, and answered anyone.
An edit that removed `fleet_key_file` and `members_only` made the node refuse every peer.

**Cause.** The checks saw the new file, but the keys that need a restart keep their old values.

**Fix.** The reload also checks that mix. It fails if the mix is invalid, or has a warning that neither the old nor the new config has.

**Cost.** Such an edit needs a restart, and until then every reload fails.

**Test.** `reload_is_refused_if_it_is_unsafe_or_invalid_without_the_keys_that_need_a_restart`.
