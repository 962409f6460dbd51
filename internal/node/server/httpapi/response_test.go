package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestUnknownOutcomeCausesNoRepeatByDriver(t *testing.T) {
	for _, c := range []struct {
		code               errcode.Code
		isRepeatedByDriver bool
		expectedStatus     int
	}{
		{errcode.UnknownStatusOfInsert, true, http.StatusConflict},
		{errcode.UnknownStatusOfInsert, false, http.StatusServiceUnavailable},
		{errcode.TableIsReadOnly, true, http.StatusServiceUnavailable},
	} {
		recorder := httptest.NewRecorder()
		r := response{writer: recorder, controller: http.NewResponseController(recorder), isRepeatedByDriver: c.isRepeatedByDriver}
		if r.fail(errcode.New(c.code, "insert")); recorder.Code != c.expectedStatus {
			t.Errorf("%+v: status %d", c, recorder.Code)
		}
	}
}

func TestOnlyLastChunkEndsBetweenBlocks(t *testing.T) {
	// 23 divides 2,047, so the last byte of a segment and 89 blocks fill the buffer of net/http.
	const blockBytes, segmentBytes, segmentCount = 23, 23 * 1000, 3
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		r := response{writer: w, controller: http.NewResponseController(w), needsChunks: true, exceptionTag: "-"}
		for range segmentCount {
			_, _ = r.Write(make([]byte, segmentBytes)) // The client detects a failure.
		}
		_ = r.finish()
	}))
	defer server.Close()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	reader := bufio.NewReader(connection)
	for line := ""; line != "\r\n"; {
		line, err = reader.ReadString('\n')
		require.NoError(t, err)
	}
	for offset := 0; offset < segmentCount*segmentBytes; {
		if offset > 0 && offset%blockBytes != blockBytes-1 {
			t.Errorf("a chunk ends at offset %d, expected one byte before the end of a block", offset)
		}
		var chunkBytes int
		_, err = fmt.Fscanf(reader, "%x\n", &chunkBytes)
		require.NoError(t, err)
		_, err = reader.Discard(chunkBytes + len("\r\n"))
		require.NoError(t, err)
		offset += chunkBytes
	}
}
