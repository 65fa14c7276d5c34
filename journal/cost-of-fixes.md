# What the fixes after 0.5.0 cost

**Result.** [One glibc arena](allocator.md) (`46d428c9`) halved the ledger's speed on 32 cores, and [up to eight](#with-up-to-eight-arenas) restored it to 0.87 of its limit, against 0.91. The three other workloads show no clear change.

## Method

Release 0.5.0 (`e8efa084`) and `714e3b77` alternated, three runs each, as release builds with their own testbeds. The machine was an idle VM with 32 AMD EPYC cores,
Linux 6.18, glibc 2.36 and ext4 on a virtio disk. Its host has other tenants: the VM's CPUs waited for the host's for 54, 1 and 2 s in the rounds of 0.5.0, and for 121, 35 and 28 s in the longer rounds of `714e3b77`.

"Default arenas" is the binary of `714e3b77` with a preloaded `mallopt` that ignores `M_ARENA_MAX`. Each such run followed the unchanged one.

```sh
cargo build --release --locked
P=scenarios/performance
sed 's/= 80000/= 20000/;s/ height = 40000/ height = 10000/;s/fork_height = 20000/fork_height = 5000/;s/fork_blocks = 8000/fork_blocks = 2000/;s/= 160000/= 40000/' $P/link_10gbit.toml >short_10gbit.toml
sed 's/^blocks = 200000/blocks = 40000/;s/= 100000/= 20000/;s/= 50000/= 10000/;s/fork_blocks = 20000/fork_blocks = 4000/;s/= 400000/= 80000/' $P/link_25gbit.toml >short_25gbit.toml
sed 's/^blocks = 8000/blocks = 4000/' $P/signed_payments.toml >short_signed.toml
RUN="target/release/chainsync-testbed run --report report.json"
TMPDIR=/var/tmp $RUN short_10gbit.toml --seed 81201      # then 81202 and 81203
TMPDIR=/var/tmp $RUN short_signed.toml --seed 81601
TMPDIR=/var/tmp $RUN $P/empty_blocks.toml --seed 81301
TMPDIR=/dev/shm $RUN short_25gbit.toml --seed 81101      # then 81102 and 81103

# For default arenas, add LD_PRELOAD=$PWD/arenas.so.
cc -shared -fPIC -x c - -o arenas.so -ldl <<'EOF'
#define _GNU_SOURCE
#include <dlfcn.h>
int mallopt(int parameter, int value) {
    return parameter == -8 ? 1 : ((int (*)(int, int))dlsym(RTLD_NEXT, "mallopt"))(parameter, value);
}
EOF
```

## Runs

All reached the tip without a violation. The short forms weigh a hold of 2 to 3 s more than the full scenarios do, so their efficiencies are not comparable with those in [Performance](../docs/performance.md).

| Workload | Build | Efficiency | Time, s | First commit, s | Longest gap, s | CPU s | Peak RSS, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 blocks at 10 Gbit/s, disk | 0.5.0 | 0.795, 0.967, 0.952 | 19.7, 16.6, 16.8 | 0.85, 0.56, 0.40 | 2.3, 2.3, 2.8 | 32.1, 18.4, 19.1 | 1,988, 999, 1,652 |
| | `714e3b77` | 0.965, 0.957, 0.916 | 16.2, 16.7, 17.5 | 0.56, 0.56, 0.64 | 2.3, 2.4, 2.9 | 22.3, 20.4, 18.4 | 979, 1,887, 1,746 |
| 4,000 blocks of signed payments | 0.5.0 | 0.892, 0.977, 0.972 | 11.5, 9.9, 9.9 | 1.19, 0.32, 0.32 | 0.2, 0.7, 0.3 | 313, 281, 288 | 1,793, 2,049, 1,999 |
| | `714e3b77` | **0.381, 0.428, 0.447** | 26.0, 22.6, 21.0 | 0.36, 0.32, 0.33 | 3.2, 2.4, 2.3 | 411, 398, 387 | 1,917, 2,000, 1,967 |
| | Default arenas | 0.885, 0.902, 0.883 | 11.1, 10.6, 10.9 | 0.33, 0.77, 0.32 | 0.5, 0.3, 0.4 | 312, 307, 312 | 2,118, 2,068, 2,100 |
| 40,000 blocks at 25 Gbit/s, tmpfs | 0.5.0 | 0.655, 0.800, 0.792 | 19.4, 16.1, 16.0 | 0.53, 0.68, 0.68 | 4.7, 2.6, 3.0 | 77.9, 53.2, 49.7 | 2,031, 2,028, 2,030 |
| | `714e3b77` | 0.834, 0.846, 0.786 | 15.2, 15.2, 16.1 | 0.40, 0.52, 0.68 | 2.5, 1.9, 2.9 | 56.3, 53.7, 52.3 | 2,012, 2,017, 2,025 |
| | Default arenas | 0.816, 0.922, 0.798 | 15.6, 13.9, 15.9 | 0.44, 0.40, 0.80 | 2.7, 0.4, 2.9 | 56.1, 47.6, 51.1 | 2,033, 1,615, 2,022 |

| `empty_blocks` | Thousand blocks a second | Time, s | First commit, s | Longest gap, s | CPU s | Peak RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 222, 254, 239 | 9.0, 7.9, 8.4 | 0.90, 0.77, 0.77 | 6.9, 6.1, 6.4 | 9.3, 8.1, 8.0 | 753, 874, 792 |
| `714e3b77` | 224, 230, 229 | 8.9, 8.7, 8.7 | 1.05, 0.97, 0.93 | 6.7, 6.7, 6.7 | 9.2, 8.7, 8.6 | 553, 541, 551 |
| Default arenas | 230, 219, 228 | 8.7, 9.2, 8.8 | 0.84, 1.01, 0.84 | 6.7, 7.0, 6.7 | 8.6, 8.2, 8.5 | 866, 735, 738 |

- With default arenas, the ledger's median time is still 10% above that of 0.5.0, within the range of the latter's runs. That was not traced.
- One arena takes 30% off the RSS of `empty_blocks`. Its first commit is 0.2 s later than in 0.5.0. One gap fills most of each run, in both builds, so this workload would hide a small cost for each block.

## The number of arenas

These runs have 2,000 blocks of signed payments and the binary of `714e3b77`, with a preloaded `mallopt` that replaces the value. The settings alternated.

| Setting | Efficiency | Time, s | First commit, s | CPU s | Peak RSS, MB |
| --- | --- | --- | --- | --- | --- |
| 1 arena | 0.487, 0.484, 0.507 | 9.3, 9.1, 8.5 | 0.32, 0.32, 0.32 | 178, 176, 171 | 1,905, 1,897, 1,893 |
| 4 | 0.649, 0.770, 0.808 | 7.0, 5.7, 5.6 | 1.85, 0.40, 0.32 | 157, 146, 145 | 1,803, 1,927, 1,920 |
| 8 | 0.828, 0.798, 0.820 | 5.3, 5.4, 5.0 | 0.32, 0.32, 0.28 | 140, 141, 134 | 1,913, 1,917, 1,829 |
| 16 | 0.816, 0.817, 0.801 | 5.7, 5.2, 5.4 | 0.90, 0.40, 0.84 | 151, 140, 144 | 1,912, 1,925, 1,897 |
| 1, with an `M_TRIM_THRESHOLD` of 1 GiB | 0.476, 0.460, 0.502 | 9.5, 9.2, 8.8 | 0.36, 0.36, 0.36 | 179, 175, 176 | 1,908, 1,942, 1,902 |
| 1, with `GLIBC_TUNABLES=glibc.malloc.tcache_count=4096` | 0.639, 0.718, 0.732 | 7.0, 6.1, 5.8 | 0.36, 0.68, 0.32 | 163, 152, 150 | **4,895, 4,865, 4,836**, above the bound |

Eight arenas are as fast as 16. A larger thread cache helps and a higher trim threshold does not, which suggests contention on the arena's lock for small allocations. No profile was taken.

## With up to eight arenas

Release 0.5.0 and `8d96bc4f` alternated on such a VM, with `short_signed.toml` and seed 81701. A first pair of runs, which warmed the caches, had efficiencies of 0.781 and 0.773.

| | Efficiency | Time, s | CPU s | Peak RSS, GB |
| --- | --- | --- | --- | --- |
| 0.5.0 | 0.910, 0.901, 0.935 | 10.8, 10.9, 10.5 | 311, 309, 307 | 2.01, 2.10, 1.96 |
| `8d96bc4f` | 0.867, 0.871, 0.873 | 11.5, 10.9, 11.0 | 323, 316, 317 | 1.99, 1.86, 2.00 |

## The release

These runs have the full scenarios, on such a VM, in three alternating rounds. [Performance](../docs/performance.md#this-release-against-050) has their results. The seed was 91001, 91002 for `link_25gbit`, and 91011 to 91013 for `link_10gbit`.

| Scenario | Build | CPU s/GB | Of 0.5.0 |
| --- | --- | --- | --- |
| `signed_payments` | `556251e5` | 81.3, 79.5, 81.5 | 76.7, 80.3, 75.0 |
| `long_chain_200b` | `556251e5` | 18.1, 16.0, 14.6 | 14.9, 16.4, 15.2 |
| `large_bodies` | `556251e5` | 2.22, 2.02, 1.71 | 1.98, 2.05, 2.01 |
| `long_chain_2kb` | `556251e5`, one arena | **4.87, 4.61, 5.14** | 3.51, 3.46, 3.10 |
| `long_chain_2kb` | `787cbab0`, four arenas | 3.39, 3.25, 3.07 | 3.72, 3.09, 3.28 |
| `link_25gbit` | `787cbab0` | 1.22, 1.14, 1.16 | 1.24, 1.21, 1.19 |
| `link_10gbit` | `7ccdd108` | 0.86, 0.87, 0.76 | 0.87, 0.76, 0.82 |

With one arena, `long_chain_2kb` had efficiencies of 0.68, 0.78 and 0.61, against 0.83, 0.79 and 0.73, and once passed the RSS bound: [9601](bugs/9601-free-chunks-outside-the-budget.md).
That looked like a regression, but 0.5.0 passed the bound too, in one of its six runs. `long_chain_200b` was not timed again with four arenas.

## Not measured

- Whether 4 or 8 arenas keep the RSS bound at the small budgets of bugs 3705 to 3707.
- The ledger on fewer cores, at 1 Gbit/s, or with 100 million accounts.
- The limit on body writes, the depth at the last executed block and the commit record for each new header, one at a time or on a slow disk.
- The wait for a [majority](majority.md#costs) where there is none. Here 34 of 50 peers are honest, and no first commit waited for it.
