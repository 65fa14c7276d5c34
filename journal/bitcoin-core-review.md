# Comparing the Bitcoin rules and RPC calls with Bitcoin Core

All tests use `litecoind` 0.21. Neither Debian 12 nor conda-forge offered a `bitcoind`, so this is a model's reading, and nothing was run against Bitcoin Core.
The code came from a search index that mixes Bitcoin Core with its forks and names no versions. Only the BIP, the release notes, the pull request and the vendored copies are certainly upstream's.

| Subject | Read | Result |
| --- | --- | --- |
| Retargeting and targets | `CalculateNextWorkRequired` and `DeriveTarget`, and `from_next_work_required` of the `bitcoin` crate | Equal. A negative timespan is clamped like zero. The crate's limit is lower, but has the same compact form |
| Testnet4 | BIP94 | Equal: the 20-minute rule, the base of a retarget, and the 600 s bound |
| Witnesses | `CheckWitnessMalleation` | Equal: the reserved value, the commitment, and no witness without one |
| `submitheader` | Its handler and `AcceptBlockHeader` | Error -25 with `duplicate-invalid` or "Must submit previous header", as the sidecar expects |
| `reconsiderblock` | `ResetBlockFailureFlags` and `CheckBlockIndex` | It clears ancestors and descendants only. Recent code marks every descendant itself, so their other children stay marked |
| The flush | `gettxoutsetinfo` as rust-bitcoinkernel vendors it at `1029f8ed`, four older copies, and pull request 33680 | It flushes before it refuses a height, with or without `coinstatsindex`. Since that request it keeps the coin cache, so flushes should cost less than on `litecoind` |
| Version 31 | Its release notes | No method or field that the sidecar uses is removed |

Two features of version 31 are not handled. `-privatebroadcast` sends only through Tor or I2P. And a parent below the relay fee can travel with its child: the sidecar announces
both, but its `detail` says that the parent pays less than every fee filter.

Not read: the handlers of the other calls, the header pre-sync, and the fallback from the encrypted transport.
