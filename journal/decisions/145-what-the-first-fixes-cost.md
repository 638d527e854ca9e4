# What the first fixes cost

The fixes added a tag to each table block, a goroutine and a timer to most reads, and checks to record times. Did the main job slow down?

Commits 1ef112a and bd26835 were built without cgo, and ran alternately on a separate 32 vCPU machine:

    ledgerkv bench --local --tls --rate 30000 --duration 15s [--fault leader-kill]

Each cell has the p50 and the p99 in ms, and the nodes' CPU time per handoff in µs. All twelve runs were valid and passed their checks.

| Round | 1ef112a, calm | bd26835, calm | 1ef112a, kills | bd26835, kills |
|---|---|---|---|---|
| 1, on a contended host | 2.80, 7.68, 301 | 2.59, 5.31, 277 | 3.39, 13.25, 295 | 3.41, 30.21, 293 |
| 2 | 2.45, 4.93, 272 | 2.21, 4.16, 263 | 2.62, 6.78, 285 | 2.54, 7.36, 280 |
| 3 | 2.37, 4.51, 268 | 2.42, 4.45, 270 | 2.61, 6.72, 284 | 2.56, 7.04, 281 |

No cost shows in CPU time or in the calm runs. Under leader kills the p99 was higher in every pair, but its median lies within the old build's range.

Commit 1b15435f adds the end marker of the WAL and the hash tree of each table. The same comparison with it had twelve valid runs too:

| Round | 1ef112a, calm | 1b15435f, calm | 1ef112a, kills | 1b15435f, kills |
|---|---|---|---|---|
| 1 | 2.69, 6.50, 300 | 2.46, 4.96, 279 | 2.64, 7.17, 286 | 2.78, 9.92, 296 |
| 2 | 2.38, 4.74, 270 | 2.30, 4.42, 274 | 2.51, 6.30, 279 | 2.64, 6.78, 292 |
| 3 | 2.33, 4.48, 266 | 2.35, 4.51, 275 | 2.67, 7.36, 286 | 2.46, 7.04, 281 |

The median CPU time is 2% higher in both loads. The median p99 lies within the old build's range in both.

This load has a small state, no reads and no archive. So it does not measure the reads' deadlines, each node's read of a chunk before pruning, or the outbox's two further syncs.

Commit ce71c08a adds the congestion meter of the peer streams. Its comparison ran on a contended host, where the virtual CPUs waited 13 to 126 s per pair of loads. All twelve runs exited with status 0.

| Round | 1ef112a, calm | ce71c08a, calm | 1ef112a, kills | ce71c08a, kills |
|---|---|---|---|---|
| 1 | 2.51, 5.18, 293 | 2.42, 179, 276 | 2.61, 10.5, 288 | 2.83, 8.51, 299 |
| 2 | 2.54, 44.5, 274 | 3.28, 130, 291 | 2.93, 21.3, 287 | 3.58, 47.6, 303 |
| 3 | 2.69, 23.7, 278 | 2.65, 48.6, 282 | 3.36, 92.2, 292 | 3.02, 31.2, 298 |

The median CPU time is 2% higher when calm, and 4% under kills. The calm p99 was worse in every pair. The old build's varied ninefold too, so these runs neither establish that cost nor exclude it.

The calm load was therefore repeated with commit 4d89fc9f, on a host where the virtual CPUs waited under 10 s per run. No cost in p99 shows there.

| Round | 1ef112a, calm | 4d89fc9f, calm |
|---|---|---|
| 1 | 2.77, 6.40, 306 | 2.77, 6.75, 289 |
| 2 | 2.62, 6.27, 278 | 2.46, 4.83, 280 |
| 3 | 2.53, 4.99, 276 | 2.53, 4.99, 284 |

Commit 6982fb6a adds the followers' round-trip measurement and the later rules for record times. All twelve runs passed their checks.

| Round | 1ef112a, calm | 6982fb6a, calm | 1ef112a, kills | 6982fb6a, kills |
|---|---|---|---|---|
| 1 | 2.54, 5.95, 296 | 2.32, 4.51, 274 | 3.15, 11.97, 317 | 2.93, 8.57, 304 |
| 2 | 2.40, 4.61, 279 | 2.58, 5.12, 287 | 2.75, 7.26, 291 | 3.01, 10.11, 306 |
| 3 | 2.25, 4.29, 262 | 2.50, 4.93, 281 | 2.88, 7.97, 297 | 2.86, 7.71, 304 |

The median CPU time is 1% higher when calm, and 2% under kills. The median p99 lies within the old build's range in both. The disk receives 9% more bytes per handoff.

Commit 4b761d74 is the product of release 0.2.0. All twelve runs passed their checks.

| Round | 1ef112a, calm | 4b761d74, calm | 1ef112a, kills | 4b761d74, kills |
|---|---|---|---|---|
| 1 | 2.48, 5.70, 290 | 2.67, 6.05, 298 | 2.78, 8.32, 296 | 2.73, 7.93, 300 |
| 2 | 2.37, 4.58, 273 | 2.45, 4.74, 286 | 3.20, 8.70, 321 | 2.58, 7.78, 295 |
| 3 | 2.19, 4.32, 264 | 2.30, 4.45, 272 | 2.53, 6.43, 280 | 2.56, 6.91, 288 |

The median CPU time is 5% higher when calm, and 1% lower under kills. The calm p99 was 3 to 6% higher in every pair, and both medians lie within the old build's range. The disk receives 10% more bytes per handoff when calm, and 11% more under kills.
