# gzip JSON: the inflater, a kernel for members, and recycled vectors

## Problem

An insert of 10,000 rows of gzip JSON cost 0.94x of 76083bc, against an aim of 0.5x. Inflating was 38% of the nodes' time, and parsing 18%.
[The cost of each way in](ways-in.md) has the totals. The figures here are from a shared Zen 5, in alternating runs of `go test ./internal/format -bench`.

## The inflater

`klauspost/compress` decodes one symbol at a time from an `io.ByteReader`. Ours reads the buffer of its source, eight bytes at a time.

| `BenchmarkGzip`, MB/s of output | Library | Ours |
| --- | ---: | ---: |
| JSON, from the two usual encoders | 396, 356 | 1,298, 1,134 |
| CSV | 212, 182 | 716, 561 |
| Native | 321, 365 | 922, 992 |

- **An entry of the table holds up to three literals.** Digits have codes of about four bits, and are most of the literals. The table grows by doubling,
  and each step writes only the sequences of exactly that length, so building takes a tenth of the time.
- **There are no second-level tables.** A code of over 12 bits is rare by construction. The assembly returns to Go for it, and for the end of a block,
  an error and the ends of the buffers. So it has one exit, and the Go loop is both the portable version and the only place that reports errors.
- **The whole state between symbols is a bit offset.** A header that the buffer cuts is parsed again.
- The library still parses the headers of gzip and zlib.

The limit is the chain from one lookup to the next, about 7 cycles for literals and 16 for a match, and the unpredictable choice between the two.
Two variants were within the noise of five runs: tables of 11 and 8 bits instead of 12 and 10, and three literal entries for each refill.
A decoder without that branch was estimated at the same cost, and was not built. The speed of the portable loop was not measured on arm64.

`FuzzInflate` compares results and consumed bytes with `compress/flate`, also with one byte in each read. `FuzzInflateKernel` runs the assembly beside inaccessible pages.

## Members of a JSON object

[Keys were already predicted](format-decoding.md). A kernel now compares the key as one vector, converts up to 20 digits without a branch on their count, and copies
strings 32 bytes at a time. It stops before any other member, which the Go code decodes, and then continues.

| `BenchmarkRead`, million rows/s | Go | With the kernel |
| --- | --- | --- |
| JSONEachRow | 2.18, 2.61, 2.22 | 3.47, 4.48, 3.80 |

The time and the float of each row, which stay in Go, are now about two fifths of the parsing. CSV has no such kernel, because its cells pass without one.

## Vectors that were never recycled

The profile had 0.7 ms of allocation in the decoder, which I took for a cold pool. The heap profile showed 3.2 MB of new vectors for every insert.
A batch grew its row capacity fourfold, so 10,000 rows reserved 32,768. The insert keeps a batch for release only if the reservation is within 1.5 times its rows,
so it dropped the batch. That held for most sizes of all text formats and of `RowBinary`.

The capacity now grows by a quarter. An insert allocates 4.6 MB in a new process and 2.0 MB later, where it allocated 8.8 MB in a new one.
