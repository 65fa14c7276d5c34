# Header sync: shared skeleton segments and an anchored-only main log

## Problem

Two million headers are 500 MB. Fetched in series at 100 ms they take 100 s; fetched from all 50
peers they take 25 GB. A third of the peers may offer invented chains, memory must not grow with the
chain, and the same code has to run on Bitcoin, which has no skeletons and no request by height.

## Options

The first three were rejected on paper, for the reasons given; only the last was built.

| Option | Why it lost or won |
| --- | --- |
| One master peer's skeleton, segments filled by anybody | A liar as master wastes a round for all, and 16 liars take 16 rounds. A peer that lacks a segment cannot be told from one that withholds it |
| Keep only the best chain, and fetch a loser again if it wins later | A fast liar that anchors first makes a slow honest peer send its headers twice: 40 s for a peer that is just adequately fast, against a promise of 30 s |
| One tree node per reply, with all bytes in one log | Following the tip adds a node per block, and a liar adds one per header. Serving and recovery need a height index anyway |
| **A skeleton from every peer; a branch per fork; the winner copied into a flat main log** | Identical skeletons make identical segments, so sharing needs no election and blame is exact. Memory is proportional to the number of peers. Costs writing the headers twice: 1 GB against 2 TB |

Skeletons cost 16 KB per peer for each 524,288 headers.

## Details that the promises forced

- **A chain must reach the last checkpoint.** "Contradicts no checkpoint" is true of any short cheap
  chain, so with checkpoints alone it would be committed.
- **The first request is 64 headers, and later ones are sized to 0.5 s.** A whole segment takes 8 s
  at 30 kB/s, and a slow honest proof would miss its 2 s reply timeout.
- **Locators are dense above the peer's pin.** Otherwise a slow honest peer repeats up to 1,023 known
  headers before it reaches the fork, earns nothing for them, and loses its hold.
- **The proof deadline is fixed.** A rolling "would overtake within 20 s" lets a liar's deficit decay
  exponentially and hold commits for 20 s times the logarithm of the deficit.
- **The pace may be a third of what is needed.** The early pace includes round trips and slow start.
  Cutting off an honest proof commits a forged block; tolerating a liar costs bounded time.
