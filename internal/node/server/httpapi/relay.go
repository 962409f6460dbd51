package httpapi

import (
	"io"

	"lodestone.example/lodestone.git/internal/node/server/relay"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// relayInsert reads the rest of the body, and offers it to a replica of the shard of insert. If none answers, the next openData
// continues the data where it stood.
func (x *statement) relayInsert(insert *ingest.Insert, formatName, dataPrefix string) (isAnswered bool, err error) {
	x.data.Close()
	x.body.waitsForRest = true
	x.data, x.recorder = nil, relay.NewRecorder(x.compressedPrefix.Bytes(), x.admission.NewReader(&x.body), x.request.ContentLength)
	if err := x.recorder.ReadAll(); err != nil {
		return false, err
	}
	input := relay.Input{
		Format: formatName, ContentEncoding: x.request.Header.Get("Content-Encoding"), HasFrames: x.parameters.decompress,
		DataPrefix: dataPrefix, NeedsStrictHeader: x.needsStrictHeader,
	}
	if x.compressedPrefix.Len() > 0 {
		input.SkippedBytes = x.textBytes
	}
	if x.config.Relay.Send(x.request.Context(), insert, x.admission, &x.session, input, x.recorder.GetBytes()) {
		return true, nil
	}
	x.source = x.recorder.Rewind()
	if err := insert.Attach(x.admission); err != nil {
		return false, err
	}
	if err := x.openData(); err != nil {
		return false, err
	}
	_, err = io.CopyN(io.Discard, x.data, int64(input.SkippedBytes))
	return false, err
}
