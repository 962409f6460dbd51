package drill

import (
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
)

// encoder builds the bodies of inserts. It reuses the buffers of the Native format.
type encoder struct {
	generator         *workload.Generator
	isJSON            bool
	plain, compressed []byte
}

func newEncoder(options Options) *encoder {
	return &encoder{generator: workload.NewGenerator(options.Seed), isJSON: options.Format == FormatJSON}
}

// encode returns batch in Options.Format. The next call overwrites the result.
func (e *encoder) encode(batch workload.Batch) []byte {
	if e.isJSON {
		body, err := format.Encode(FormatJSON, workload.EventFields, e.generator.Generate(batch))
		if err != nil {
			panic(err) // The format exists, and the destination is memory.
		}
		return body
	}
	e.plain = nativeblock.Append(e.plain[:0], workload.EventFields, e.generator.Generate(batch), nativeblock.Options{})
	e.compressed = compress.AppendFrames(e.compressed[:0], e.plain, compress.LZ4)
	return e.compressed
}
