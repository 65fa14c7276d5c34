# What proves each deletion

Bugs 3101, 3104, 3107, 3110 and 3111 took an unknown error or an absence for proof. `IoFault` and `DamageDetector` now classify errors for all modules.

## The ledger

| Option | Judgment |
| --- | --- |
| Name the variants of `lsm_tree::Error` that mean damage | `Unrecoverable` means both a corrupt trailer and a stray file, and a corrupt offset gives a plain `EINVAL` |
| Open the tree once more, and delete it if that fails too | A lasting `EMFILE` or a stray file fails twice |
| Check every table at each start | It reads 5.5 GB for 100 million accounts, against a restart in 2 s |
| **After an error, compare each file with the checksum in the tree's list** | Chosen. It needs no open tree, so `verify` can use it. It reads the library's list format, which a test pins |

Fifteen seconds of `EIO` and a missing file are weaker proof than a wrong checksum. So a damaged state is renamed, and deleted only after its successor's first save.

## Every place that removes, truncates, resets or overwrites

From a search of the node, the store and the mirror crate for removals, renames, truncations, holes and files that are created over others.

| What | Where | Proof |
| --- | --- | --- |
| A pruned segment, its copies, and its reuse as a spare | `segments/pruning.rs` | The durable record's lowest body is above its seal and every index entry for it. An unreadable entry keeps all |
| Holes in a pruned store | `segments/pruning.rs` | The whole index was read, names none of the pages, and is durable. No write refers to the segment |
| Holes in an archive | `segments/reclaiming.rs` | The same. If a committed body has no entry, only segments whose seal is below it |
| The end of a sealed segment; a segment whose allocation failed | `segments.rs` | No extent was given out there |
| A segment above a gap in the numbers | `segments.rs` | Index entries follow the sync of all names, so none names it. If an absent disk makes the gap, it has only bodies that no record counts |
| Any file of an unlisted directory | `segments/directories.rs` | The proofs above, and its `owner` names this data directory |
| A segment of a disk that returns | `segments/inventory.rs` | Its number was given out in the recorded absence, and that segment exists |
| The original of a moved segment; `segment.tmp` | `segments/space.rs` | The copy and its name are synced; the original still exists |
| Headers and keys above the count | `header_log.rs`, `hash_column.rs` | The lower count is durable first, with a chain record if a cut header was unreadable |
| A header or an index entry that is written again; the rest of its unreadable page | `directory.rs` | The new one is verified. The page has failed a read and then a write |
| Index entries, snapshots and executor states above a rewind | `store.rs`, `offline/rewind.rs` | The operator's height, checked on the read-only store. A state of unknown height must be proven damaged |
| A commit slot; an overflow file | `commit.rs`, `overflow_file.rs` | The other one is durable, and is the one that the record names |
| The files of a new store | `recovery.rs` | The directory is empty, or has `commit.new` and no `commit` |
| The files of format 1 | `format_1.rs` | Both slots have the converted record |
| Spools and their list | `spools.rs`, `spool_list.rs` | No proof: an unreadable list drops them. They hold only unproven headers, which peers send again |
| Tables of hashes, pages of ancestors, body checksums | `hash_index/`, `ancestor_index.rs`, `body_checksums.rs` | Derived from the headers and bodies |
| `addresses.json`, `hold.json`, `damage.json`, `snapshot_signatures.json` | `cache_file.rs` | No proof: an unreadable one is ignored and later replaced. Each is a cache |
| `executor.state` | `executor/builtin.rs` | Replaced atomically by a later state. A replay starts only if it is absent, corrupt or unreadable for 15 s |
| The ledger's state; its merged and unlisted tables | `ledger/` | See above; the synced list, whose checksum was verified, does not name them |
| The oldest snapshots; `snapshots/partial` | `snapshot/directory.rs`, `writer.rs` | Two higher ones exist, of which the new one is synced; it was never published |
| `orders.toml` | `cli/orders/stored.rs` | Replaced atomically; a file that does not parse stops the start |
| Configs, keys and anchors | `config/new_file.rs` | Never replaced |
| Saved payments of earlier releases | `payments/migration.rs` | They were read whole, and the log is synced |
| Partial files of an export | `offline/mirror/destination.rs` | The lock is held, and the name is one that `object_store` gives to an unfinished write |

A received snapshot, the payment log and a mirror's packs have their own entries: [snapshot-transfer](snapshot-transfer.md), [payment-log](payment-log.md) and [mirror-export](mirror-export.md).
