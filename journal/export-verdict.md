# What `OK` means for a backup

`export` decided on `OK` from the first body's height and the last snapshot's. A model tester found six situations in which that mirror did not restore, or
had voided the previous backup (3403 to 3407, 3416). None of the code asked whether a node would accept the manifest.

Now `restore_plan` computes how far an empty node gets with a manifest and an anchor. The export calls it before each publication, and refuses a revision that
restores less. The same function gives the last line of `export` and of `verify --mirror`. It shares the core's rules for snapshots and anchors. The quorum of commit
signatures is counted by the function that also limits the export, since the core's needs a header tree.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Judging a manifest | A real restore: it needs the mirror's size in disk and time | A pure function, and a seeded test that compares it with real restores |
| The work rule | Counting it: the verdict would expire after `confirmation_depth` intervals | Only checkpoints and signatures count |
| Checkpoints with signers | Only when needed: a second path, and a later rewind or new keys would void the backup | Always printed. The last line says whether they are needed |
| Other nodes' anchors | The check alone: it knows only the exporter's anchor | Revisions keep the tail, the signatures and the signed snapshot by construction, and the check is a guard |
| The tail between packs | The node's headers with each pack: up to 65 MB more for each 512 MiB | The rest of the published tail, which is empty unless the node lags |
| Evicting a snapshot | When a newer one is listed: after a kill, the only printed checkpoint names an evicted one | After the new checkpoints are printed and synced |
| Testing a backup | A restore without listeners: beside the node, it would drive the same engine or full node, and need as much disk | `verify --mirror`, which opens no port and no store |
| Its trust | The mirror's own tip: a forged mirror would pass | The config's anchor, to which the guide adds the printed checkpoints |

The options were decided by argument.

## The seeded test

Each seed has 8 exports by random nodes: archives and pruned ones, followers, signers and nodes without signers, syncing, behind the mirror, rewound, or with ordered checkpoints.
Four in ten are cut off after a chosen revision. A real node restores after each `OK`, and after each other step with the checkpoints printed so far. CI runs 6 seeds, and 54 further ones passed.

It missed one wrong `OK`, which a directed test then found: the plan counted the tail's work toward `min_chain_work`, but a signer takes no header from a mirror for its work.

## Cost

One run each, on three shared cores, with 900,000 blocks of 1 kB. The new binary had the optimized dev profile and 0.5.0 the release profile, so the times are an upper bound of the cost.

| Step | 0.5.0 | Now |
| --- | --- | --- |
| 300,000 blocks, and a full tail | 1.13 s, 269 MB | 1.42 s, 339 MB |
| 600,000 further blocks | 1.84 s, 399 MB | 2.57 s, 471 MB |
| No new block | 0.08 s, 22 MB | 0.09 s, 22 MB |
| `verify --mirror` of the 1.13 GB | | 1.69 s, 284 MB |

The added memory is the published tail, which stays loaded. Release 0.5.0 restored the new mirror, and the new binary verified that of 0.5.0.
