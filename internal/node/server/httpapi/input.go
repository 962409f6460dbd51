package httpapi

import (
	"cmp"
	"io"
	"net/http"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/server/dataformat"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// readStatement parses the URL parameter query, continued by the body. text ends with the part of the data
// of an INSERT that has been read.
func (x *statement) readStatement() (parsed sql.Statement, text string, err error) {
	text = x.parameters.query
	if x.request.Method != http.MethodPost || x.request.ContentLength == 0 {
		return x.parseText(text)
	}
	if strings.HasPrefix(x.request.Header.Get("Content-Type"), "multipart/form-data") {
		return nil, "", errcode.New(errcode.NotImplemented, "multipart/form-data (external tables) is not supported")
	}
	if text != "" {
		if parsed = x.parsePrefix(text); hasData(parsed) {
			if err := sql.CheckDataBeforeStream(parsed.(*sql.Insert), text); err != nil {
				return nil, "", err
			}
			if data := text[parsed.(*sql.Insert).DataOffset:]; strings.TrimSpace(data) == "" {
				text = strings.TrimSuffix(text, data) // The indentation that ends a multi-line string is no row.
			} else if !strings.HasSuffix(data, "\n") {
				text += "\n"
			}
			return parsed, text, nil
		}
		text += "\n"
	}
	x.isReadingText = true
	if err := x.openData(); err != nil {
		return nil, "", err
	}
	source := &textReader{reader: x.data, memory: x.textMemory}
	defer func() { x.isReadingText, x.textBytes = false, source.sizeBytes }()
	for _, prefixBytes := range []int{firstPrefixBytes, sql.MaximumLength + firstPrefixBytes} {
		more, err := io.ReadAll(io.LimitReader(source, int64(prefixBytes)))
		if err != nil {
			return nil, "", err
		}
		if text += string(more); len(more) < prefixBytes {
			break
		}
		// If data follows, the end of the prefix has cut neither the name of the format nor its line break.
		if parsed = x.parsePrefix(text); hasData(parsed) && parsed.(*sql.Insert).DataOffset < len(text)-1 {
			return parsed, text, nil
		}
	}
	if len(text) > sql.MaximumLength+firstPrefixBytes {
		return nil, "", errcode.New(errcode.SyntaxError, "the statement is longer than %d bytes", sql.MaximumLength)
	}
	return x.parseText(text)
}

func (x *statement) parseText(text string) (sql.Statement, string, error) {
	if strings.TrimSpace(text) == "" {
		return nil, "", errcode.New(errcode.SyntaxError, "empty query: send a statement in the body or in the URL parameter query")
	}
	if engine.IsQuery(text) {
		x.releaseInput() // The query can wait for its start, and must not hold the memory of inserts meanwhile.
		parsed, err := x.config.Engine.ParseQuery(x.request.Context(), &x.session, text)
		return parsed, text, err
	}
	parsed, err := sql.ParseWithParameters(text, x.session.Parameters)
	if err != nil {
		return nil, "", err
	}
	return parsed, text, nil
}

// parsePrefix returns nil for a query, which is parsed only once, and for an invalid or incomplete statement.
func (x *statement) parsePrefix(text string) (parsed sql.Statement) {
	if !engine.IsQuery(text) {
		parsed, _ = sql.ParseWithParameters(text, x.session.Parameters)
	}
	return parsed
}

// hasData reports whether parsed is an INSERT that is complete up to its data.
func hasData(parsed sql.Statement) bool {
	insert, ok := parsed.(*sql.Insert)
	return ok && insert.Select == nil && insert.Format != ""
}

// admit waits for admission once, and routes the body through it. insert is nil before the statement is known.
func (x *statement) admit(insert *ingest.Insert) (err error) {
	if x.admission != nil {
		return nil
	}
	ctx := x.request.Context()
	x.admission, err = x.config.Ingest.Admit(ctx, ingest.AdmissionRequest{
		Connection: &getConnectionState(ctx).history,
		Insert:     insert, AllowsRelay: true,
		SizeBytes: x.request.ContentLength,
		Priority:  cmp.Or(x.settings.Priority, x.session.Settings.Priority),
	})
	if err == nil {
		x.source = x.admission.NewReader(&x.body)
	}
	return err
}

// Read reads the body as it was sent.
func (x *statement) Read(buffer []byte) (int, error) {
	count, err := x.source.Read(buffer)
	if x.isReadingText && x.admission != nil && x.admission.MayBeRelayed() {
		x.compressedPrefix.Write(buffer[:count])
	}
	return count, err
}

// openData sets x.data once. A decompressor takes megabytes, so a compressed body waits for admission
// even before its statement is known.
func (x *statement) openData() (err error) {
	if x.data != nil {
		return nil
	}
	encoding := x.request.Header.Get("Content-Encoding")
	if encoding != "" || x.parameters.decompress {
		if err := x.admit(nil); err != nil {
			return err
		}
	}
	x.data, err = dataformat.OpenBody(x, encoding, x.parameters.decompress, x.admission)
	return err
}

func (x *statement) releaseInput() {
	x.data.Close()
	if x.recorder != nil {
		x.recorder.Release()
	}
	if x.admission != nil {
		x.admission.Release()
	}
}
