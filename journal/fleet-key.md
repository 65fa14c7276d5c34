# The fleet key

Importers elected themselves anonymously, so a node could not tell its members from liars, and each defense
against a false importer also hit honest ones. Members now prove a shared secret in the native handshake.

## Protocol

| Option | Result |
| --- | --- |
| An HMAC over both Hello nonces | Proves the key once. A peer that forwards the handshake then owns the connection. Rejected |
| TLS 1.3 with an external pre-shared key | rustls has no external PSKs, so the key would have to become a certificate. TLS also owns the whole stream, and a node of 0.2.0 expects `CSYN` first. Not built |
| Noise `NNpsk0`, from `snow` | Chosen. It fits in frames that 0.2.0 skips, and in the sans-IO codec, so the simulator runs the real handshake |

`psk0` rather than `psk2` lets the listener reject a stranger's offer with a few hashes and no curve operation,
and tells it which of two keys matches. The price is that an offer can be replayed, so the listener counts the dialer
as a member only after its first sealed frame. The dialer's handshake still takes one round trip.

## Encrypt everything, or seal only the control frames

`cargo bench -p chainsync-wire`, both ends on one thread of a loaded machine, fastest of 100 samples:

| Step | Without a key | With a key |
| --- | --- | --- |
| Handshake | 0.9 us | 204 us |
| One `Have` frame | 0.36 us | 1.46 us, and 21 more bytes |
| Encrypting and decrypting a 1 MB body in 64 KiB Noise messages (AES-GCM) | | 1.34 ms |

A member receives each body once and sends it about once, so encrypting bodies adds 1.3 CPU s per GB with this
library, to a native data path that needs 0.6 to 0.8 in all. A faster AES-GCM would lower that, but not the other costs:
a body could no longer go from the shared cache to the socket, nor from the socket into its aligned buffer, without a
second buffer inside the budget. The full design was timed only as this step, not built into the daemon.

What it would buy is nothing that the node needs. Blocks are public, and every header and body is verified whoever sent it.
So only the control frames and the prefix of each payload are sealed. A peer that forwards the bytes can delay them, drop the
connection or corrupt a payload, and its own address is then banned.

## Replacing a key

The first plan closed every member connection on a reload. With 300 nodes and two reloads each, that renews each
connection four times. A connection now remembers its key, and is closed only when that key is removed, or when the peer has
a key that did not match and this node has gained one. That missed two keyless nodes that get their first key one after the
other: each remembered that the other had none, and they stayed strangers. A first key now renews every native connection.

## A wrong guess

The listener first kept the dialer's whole Hello for the Noise prologue. A stranger can make that frame 20 kB long, outside
the connection's reservation, so both ends bind its BLAKE3 hash instead.
