# OTHER-471: A small node refused a valid zstd or Brotli body with code 117

**Found by** a model that wrote none of the code, on real processes with `memory_mib = 256`.

**Cause.** The choice of the lane ignored the decompressor's window. With it, the insert exceeded the limit of the live lane, which was reported as a row that is too large.

**Fix.** An insert moves to the bulk lane before it exceeds that limit by itself.

**Test.** `TestSmallestNodeAcceptsLargeDecoderWindow`.
