# CRASH-16: the windows of decompressors were outside the memory limit

**Found by** an independent test of the fix of [CRASH-05](CRASH-05.md). 33 open zstd uploads of 13 KB, or 336 brotli uploads of 52 bytes, took a node of 2 GiB past 4 GiB.

**Cause.** An insert was charged for the output of its decoder, and not for the window, which lives until the upload ends.

**Fix.** The window that each zstd frame, brotli stream or brotli page of Parquet declares is reserved before the decoder reads it, and so are the buffers of each LZ4 frame.
The first reservation waits while the insert holds nothing else, so it cannot deadlock. zstd decoders with a window above 2 MiB are not pooled.
A first version accepted a truncated frame header, because the decoder treats `io.ErrUnexpectedEOF` from its source as the end there.

**Cost.** Fewer compressed uploads decode at once. The others wait for up to 10 s more, and then get a retryable refusal. Not timed.

**Later LZ4 frames** at first counted only by their output, although a short frame can declare blocks of 4 MiB. The reader now follows the block headers to each frame, as for zstd
(`TestBuffersOfLaterLZ4FrameAreReserved`). A legacy or skippable frame reserves the maximum of 16 MiB for the rest of the body.

**Tests.** `TestWindowOfEachStreamIsReserved`, `TestWindowOfBrotliPagesIsReservedOnce` and `TestWindowsWaitForMemoryWithoutDeadlock`.
