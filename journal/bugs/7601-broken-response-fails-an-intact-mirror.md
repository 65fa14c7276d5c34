# 7601: a response that broke off failed the check of an intact mirror

**Found by** the model tester of the operator's tools, as a lead.

**Symptom.** `verify --mirror` failed if a web server without ETags closed a connection during a response.

**Cause.** `object_store` resumes a response only if it has an ETag.

**Fix.** Such a read is tried 10 times. `export` shares that reader.

**Test.** `response_that_breaks_off_is_no_damage`.
