# The manual's layout, and where figures stand

**Problem.** At 0.2.0 the manual had about 35,000 words in 21 flat pages. Setting up a signed fleet took four of them. Figures
stood on nine pages and came from more than five commits, and the README defined one efficiency and quoted another.

| Layout | Result |
| --- | --- |
| Flat pages, with a reading order in the README | Not built: `bitcoin.md` and `operations.md` would still mix steps, reference and past runs |
| One operator's page | Not built: the alerts and the stall codes are looked up during an incident, and need their own addresses |
| `guide/`, `reference/` and `contributing/` | Chosen. The guide has only steps and remedies; each rule stands once, in the reference |

The fleet page has a rehearsal on loopback with the same commands as the real steps. `scripts/demo-fleet` was no substitute,
because it hides the commands that the reader must learn.

**Figures.** Keeping each table beside its topic is how they came to be from different commits: each was refreshed only when its
topic changed. `docs/performance.md` now has few enough tables to measure again for each release, one command each. The rest is in
[earlier-figures.md](earlier-figures.md). The tight bound remains a tool for finding a scheduler's faults; it is not published, since
it excuses round trips and a small budget, which an operator waits for all the same.

**Compression.** The published ratio, 0.744, came from 12 blocks. All 1,687 public stale blocks give 0.765, and their ranges of 100,000
heights 0.69 to 0.85. Stale blocks are no uniform sample of the chain's bytes, so the page gives the range.

**Links.** `tools/check_links.py` parses Markdown with `markdown-it-py`, so that links in code blocks do not count. Its first run
found four journal files that code comments named and that did not exist yet.
