# Mirrors as peers

**Problem.** A node could get blocks only from another node. A restore, an air-gapped host and a new site need
directories, web servers and buckets as sources, under the same four promises.

## Where a mirror joins

| Option | Verdict |
| --- | --- |
| A downloader that fills the store before the node starts | A second scheduler, with its own handling of forks, budgets and liars. It cannot share work with peers |
| A local server that speaks the native protocol, and a real connection to it | No change in the core, but each byte is copied through a socket, and the server's read-ahead needs memory of its own |
| Several connections for each mirror, one for each stream | The core would take each for a challenger, fetch each skeleton several times, and give the streams runs that are not adjacent |
| **One connection in the driver, which answers the coordinator's commands with ranged reads** | Chosen. Reads fill the buffers that the requests have reserved |

The core keys slots, backoffs, waste and holds by socket address. An enum in its place would have touched about 40 files, so a mirror
gets an address in the discard-only prefix `100::/64` with port 0, which no peer can have and no status shows.

Replies must be reported in order, since the core takes a later one as proof of a skip. Reads run concurrently, and only their reports wait.

## What a mirror confirms

| Option | Verdict |
| --- | --- |
| Nothing | A restore would stop at the last checkpoint, even with fresh work on top |
| Its blocks, only for a node without peers | Members that list each other and one mirror would commit nothing, and so would a node whose peers are down |
| Its blocks, unless a connected peer reports a hold | It fails whenever that peer is down, and any listed liar could stop the mirror |
| **Its last exported block, like the irreversible height of a listed chainsync peer** | Chosen. The work rule and the node's own hold still apply, and the mirror is a challenger like any listed peer |

The exporter adds the headers above its last block, so the work rule can reach that block. It cannot once the backup is older than its
confirmations took to mine. A peer that offers only such a chain looks exactly like a forger, so the node names the checkpoint that it needs.

## Wrong guesses

- **No retries in the adapter**, since the core retries. A server that refused every third request then never completed a job of
  several reads, and 90 blocks took over 30 s. With three short retries for each read, which continue after the last byte, they take 0.5 s.
- **The end of a restore from the connected mirrors alone.** A mirror that was disconnected after 64 headers ended the restore there,
  with the advice to add a checkpoint. The offered height and the unproven claims now outlast the connection.
- **Bans.** Two mirrors with one corrupt body each would both be banned for an hour. A mirror's connection states that it has
  no checksums, so invalid bytes are charged as waste.
