# 2230: A Hello whose length is corrupted to 132 bytes is accepted

**Problem.** Release 0.1.0 ends its Hello after the claim, at 132 bytes, so the fields after the claim were optional. A length that was corrupted to 132
excluded both the checksum and the feature bit that announces it. The codec noticed that only if the remaining bytes were already in its buffer. Otherwise it
accepted the peer without any feature, with a claim that no checksum covered, and read the rest of the Hello as a frame. The fuzz target found that the result
depended on the fragmentation, and skipped the case.

**Wrong guesses.** The case was listed as a ban of an honest peer, and 132 as the length of release 0.4.0. A connection without checksums never bans, and
releases 0.2.0 to 0.4.0 send 144 bytes and the network name.

| Option | Result |
| --- | --- |
| Wait for the bytes after a short Hello | Release 0.1.0 may send none until its first Ping, 4 s later |
| Require every field | Built, and reverted. The protocol's reference allows the short Hello, and scripted peers that follow it could no longer connect |
| Accept it, with the look-ahead | Chosen. Such a connection has no checksums, so it bans nobody, and it ends when the rest of the Hello fails as a frame. The fuzz target asserts that instead of skipping the case |

**Test.** `hello_with_any_other_length_starts_no_connection_with_checksums` in `chainsync-wire`.
