# Start-up time of a command

## Problem

Scripts run `custody` many times, and the time from `custody resync` to protection includes the command's own start.
In the first run by hand, a query of an empty cluster took 1.5 to 1.8 s.

All figures are measured on Temurin 25 and a 32-vCPU AMD EPYC VM that was shared, at a load average of 35 to 75.
Wall times are therefore noisy and high; CPU time is the steadier figure. Variants ran alternately, and each cell is the
median with the range.

## JVM options

`group list` on a 3+3 cluster with one group, 5 runs each:

| Variant | Wall s | CPU s |
|---|---|---|
| Default | 1.31 (1.20-2.49) | 2.56 |
| Serial collector alone | 1.15 (1.15-2.14) | 2.54 |
| C1 only (`TieredStopAtLevel=1`) alone | 1.12 (0.96-1.99) | 1.68 |
| Both (**chosen**) | 1.40 (0.91-1.66) | 1.58 |
| Both, with an AOT cache trained on `--help` | 1.40 (1.05-1.60) | 1.70 |
| Both, with an AOT cache trained on the same command | 0.88 (0.72-1.12) | 1.29 |

The wall time of the first five is within the noise. The worry that C1 would lose on large inputs was wrong. With 4,000
groups and 30,000 disks, 3 runs each:

| Command | Default wall s | Default CPU s | Chosen wall s | Chosen CPU s |
|---|---|---|---|---|
| `group list` | 1.93 (1.86-2.63) | 4.49 | 1.35 (1.35-2.12) | 2.18 |
| `group apply`, nothing changed | 5.30 (4.65-5.37) | 10.71 | 4.11 (3.84-5.10) | 4.40 |

`backup export`, `bench`, `demo` and `node run` keep the optimizing compiler, because they move data.

## AOT cache: not adopted

The expectation was 0.2 to 0.3 s per command. The best case saved about a third of the wall time and a fifth of the CPU
time. All 171 picocli classes still loaded from their jar (the JVM reported one as "unlinked" and skipped it), and 112
hidden classes were still generated at run time. That best case also needs a running cluster to train on, which a build
does not have; the training that a build can do (`--help`) gained nothing. Creating a cache took 7 s and 27 MB, and each
rebuild invalidates it. A packaged distribution could train one against a local cluster.

## Class archive and compile thresholds: adopted

A second look, with `group list` on 4,000 groups, at a load average of 55 to 85, 3 alternating runs each:

| Variant | Wall s | CPU s |
|---|---|---|
| The options above | 1.98 (1.87-2.16) | 3.11 |
| Five times higher C1 thresholds alone | 1.90 (1.64-2.20) | 2.54 |
| A dynamic class archive alone | 1.46 (1.17-1.89) | 2.27 |
| Both (**chosen**) | 1.61 (1.27-1.78) | 1.98 |

In another set of 5 runs an AOT cache took 2.65 CPU s, the dynamic archive 2.36 and neither 3.0. The AOT cache with the
thresholds, two compiler threads and no code cache flushing took 1.73. The archive was chosen because the JVM creates and
renews it by itself, from a real command, and needs no training step. Writing it adds about 2 s, so only `group list`
does so, and never a `resync`. If that first `group list` fails early, the archive holds few classes until the jars
change. picocli's classes stay outside the AOT cache, and it takes about 0.3 s before a command starts.

## Less serial work: adopted

A class-loading log of `group list` with 4,000 groups, under load, gave 0.35 s to picocli's model of the nine `group` subcommands and
0.23 s to Jackson's first use, one after the other, of 1.5 s. `Main` now registers only the named subcommand, and two threads prepare
Jackson meanwhile. On an idle 8-vCPU machine, in two sets of 7 alternating runs:

| Variant | Wall s | Wall s, second set |
|---|---|---|
| Before | 0.86 (0.78-1.00) | 0.91 (0.81-1.20) |
| Both changes, not measured separately | 0.77 (0.69-0.82) | 0.78 (0.70-0.84) |

## HTTP client

One GET from a fresh JVM, 5 runs each:

| Client | Wall s | CPU s |
|---|---|---|
| `HttpURLConnection` (**chosen**) | 0.15 (0.11-0.16) | 0.14 |
| `java.net.http.HttpClient`, closed before the exit | 0.63 (0.53-0.79) | 0.88 |
| The same, not closed | 1.03 (0.82-1.04) | 0.89 |

`HttpURLConnection` also applies its read timeout to every read of a response body, which an export needs to leave a
frozen node.

## Not measured by itself

`Main` registers only the named top-level command with picocli. It did so from the first version.
