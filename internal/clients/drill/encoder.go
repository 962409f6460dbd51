package drill

import (
	"sync"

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

// bodyPool has the buffers of requests that have ended, as *[]byte.
var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

// encodeBody returns the encoding of batch in a buffer of bodyPool. The encoder's own buffers, which are four times as large,
// are free while the request waits.
func (w *writer) encodeBody(batch workload.Batch) []byte {
	encoder := w.encoders.Get().(*encoder)
	defer w.encoders.Put(encoder)
	return append((*bodyPool.Get().(*[]byte))[:0], encoder.encode(batch)...)
}
