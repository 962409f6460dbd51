package native

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"

	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/version"
)

func newPacketReader(data []byte) *packetReader {
	return &packetReader{reader: bufio.NewReaderSize(bytes.NewReader(data), 16)}
}

// encodeQuery returns a Query packet without its type.
func encodeQuery(revision int) []byte {
	var buffer proto.Buffer
	proto.Query{
		ID: "id", Body: "SELECT {a:String} FROM system.one", Compression: proto.CompressionEnabled,
		Info:       proto.ClientInfo{Query: proto.ClientQueryInitial, Interface: proto.InterfaceTCP, ClientName: "test", Patch: 300},
		Settings:   []proto.Setting{{Key: "limit", Value: "1"}},
		Parameters: []proto.Parameter{{Key: "a", Value: `'it\'s'`}},
	}.EncodeAware(&buffer, revision)
	return buffer.Buf[1:]
}

func TestReadQueryAtEachRevision(t *testing.T) {
	for revision := minimumRevision; revision <= version.ProtocolRevision; revision++ {
		expected := queryPacket{id: "id", text: "SELECT {a:String} FROM system.one", isCompressed: true, settings: []assignment{{"limit", "1"}}}
		if revision >= revisionParameters {
			expected.parameters = []assignment{{"a", "it's"}}
		}
		data := encodeQuery(revision)
		if actual, err := newPacketReader(data).readQuery(revision); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("revision %d: %+v and error %v, expected %+v", revision, actual, err, expected)
		}
		for length := range data {
			if _, err := newPacketReader(data[:length]).readQuery(revision); err == nil {
				t.Errorf("revision %d: a prefix of %d bytes was accepted", revision, length)
			}
		}
	}
}

func FuzzPackets(f *testing.F) {
	var hello proto.Buffer
	proto.ClientHello{Name: "test", ProtocolVersion: version.ProtocolRevision, User: "default"}.Encode(&hello)
	for _, seed := range [][]byte{hello.Buf, encodeQuery(version.ProtocolRevision), []byte("GET / HTTP/1.1\r\n"), {0, 0xff, 0xff, 0xff, 0xff, 0x7f}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, helloErr := newPacketReader(data).readHello()
		query, queryErr := newPacketReader(data).readQuery(version.ProtocolRevision)
		if errcode.Is(helloErr, errcode.StdException) || errcode.Is(queryErr, errcode.StdException) || len(query.text) > len(data) {
			t.Fatalf("errors %v and %v, and a text of %d bytes from %d", helloErr, queryErr, len(query.text), len(data))
		}
	})
}
