# Figures of a long history and of dealings

These were measured before release 0.2.0.

## Cost of a long history

Without an archive, old segments move to subdirectories `log-shard-*` of the bulk directory, 4,096 to
each. Back them up with their `.manifest` files. They are archived or pruned if you configure that later.

The table shows one idle operator with a peak year: 1,971,000 segments, which have checkpoints but no
blocks. The archived year has only its manifest files. This is the test profile on tmpfs, on a 32-core
machine at a load average of about 70. Start times are the worst of six, CPU time and memory are from
one run of two minutes, and the query is the median of 11. The figures were recorded with commit `53be9eb`.

| History | Start until signing | Until `status` succeeds | CPU time when idle | Memory | A page of changes |
|---|---|---|---|---|---|
| none | 0.8 s | 0.9 s | 4.4% | 63 MB | 2.2 ms |
| one year, archived | 0.8 s | 2.0 s | 4.2% | 70 MB | 3.0 ms |
| one year, local | 1.1 s | 4.3 s | 4.5% | 88 MB | 3.8 ms |

`cargo run --release -p vidalia-storage --example year_benchmark -- DIRECTORY 365 local fill` writes
that history. By calculation, the index of such a year has 22 TB in at most 90 files, and a lookup reads
up to five pages of each. Reading an archived block takes about five requests.

## Cost

Medians, recorded with commit `96453de`, on one core of a shared 32-core AMD EPYC virtual machine at load average 10, where repeats differ by up to 50%. Faulty dealers put all 16 chunks of the measured recipient out of range.

```sh
cargo run --release -p vidalia-dealing --features testing --example dealing_benchmark -- 100
```

| `n` / `t` / faulty dealers | 4 / 3 / 1 | 100 / 67 / 33 | 128 / 86 / 42 |
|---|---|---|---|
| Dealing | 18,209 B | 105,761 B | 131,329 B |
| Create one | 51 ms | 222 ms | 272 ms |
| Verify one | 18 ms | 64 ms | 79 ms |
| Combine `t` dealings | 3 ms | 404 ms | 658 ms |
| Decrypt a share, honest dealers | 14 ms | 199 ms | 256 ms |
| Decrypt, faulty dealers whose dealings verify | 70 ms | 1.8 s | 2.5 s |
| Decrypt, faulty dealers' chunks at the bound `Z` | 177 ms | 4.7 s | 6.3 s |
| Peak memory of the benchmark | 4 MB | 48 MB | 59 MB |
