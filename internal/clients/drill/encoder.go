package drill

import (
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
)

// encoder builds the bodies of inserts. It reuses its buffers, so it allocates nothing after the first.
type encoder struct {
	generator         *workload.Generator
	plain, compressed []byte
}

func newEncoder(seed uint64) *encoder { return &encoder{generator: workload.NewGenerator(seed)} }

// encode returns batch in the Native format, in LZ4 frames. The next call overwrites the result.
func (e *encoder) encode(batch workload.Batch) []byte {
	e.plain = nativeblock.Append(e.plain[:0], workload.EventFields, e.generator.Generate(batch), nativeblock.Options{})
	e.compressed = compress.AppendFrames(e.compressed[:0], e.plain, compress.LZ4)
	return e.compressed
}
