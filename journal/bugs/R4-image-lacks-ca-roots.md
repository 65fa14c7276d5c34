# R4: the container image had no CA roots

**Found by** the model review of the outside libraries. With an empty trust store, no `https://` mirror or AWS bucket opened.

**Cause.** Debian's slim image lacks `ca-certificates`.

**Fix.** The image copies the bundle from its build stage.

**Tests.** None: CI builds no image, and this change was not run in one.
