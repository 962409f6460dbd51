package native

import (
	"bufio"
	"encoding/binary"
	"io"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/version"
	"lodestone.example/lodestone.git/internal/sql"
)

// Packet types that the client sends.
const (
	clientHello  = 0
	clientQuery  = 1
	clientData   = 2
	clientCancel = 3
	clientPing   = 4
)

// The protocol revisions that changed the packets.
const (
	minimumRevision             = 54429 // Settings are strings.
	revisionServerSecret        = 54441
	revisionOpenTelemetry       = 54442
	revisionDistributedDepth    = 54448
	revisionQueryStartTime      = 54449
	revisionParallelReplicas    = 54453
	revisionInsertProfileEvents = 54456
	revisionAddendum            = 54458
	revisionParameters          = 54459
)

const (
	maxNameBytes = 4 << 10
	// maxQueryBytes bounds the text of a Query packet, which can include the data of an INSERT.
	maxQueryBytes = 64 << 20
	// maxAssignmentBytes bounds its settings and parameters, which stay in memory while the statement runs.
	maxAssignmentBytes = sql.MaximumLength
	maxAssignmentCount = 10_000
	interfaceTCP       = 1
	settingFlagCustom  = 2
)

// packetReader decodes the fields of packets. After the first failure it returns zero values and keeps the error.
type packetReader struct {
	reader *bufio.Reader
	err    error
	// reserve, if not nil, is called with the length of each string before the string is read.
	reserve func(sizeBytes int) error
}

func (r *packetReader) readNumber() (value uint64) {
	if r.err == nil {
		value, r.err = binary.ReadUvarint(r.reader)
	}
	return value
}

// readString allocates only as the bytes arrive.
func (r *packetReader) readString(maxBytes int) string {
	length := r.readNumber()
	if r.err == nil && length > uint64(maxBytes) {
		r.err = errcode.New(errcode.UnexpectedPacketFromClient, "a packet has a string of %d bytes, and the limit is %d", length, maxBytes)
	}
	if r.err == nil && r.reserve != nil {
		r.err = r.reserve(int(length))
	}
	var value strings.Builder
	for r.err == nil && value.Len() < int(length) {
		var chunk []byte
		chunk, r.err = r.reader.Peek(min(int(length)-value.Len(), r.reader.Size()))
		value.Write(chunk)
		r.skipBytes(len(chunk))
	}
	return value.String()
}

func (r *packetReader) skipBytes(count int) {
	if r.err == nil {
		_, r.err = r.reader.Discard(count)
	}
}

func (r *packetReader) skipNumbers(count int) {
	for range count {
		r.readNumber()
	}
}

func (r *packetReader) skipStrings(count int) {
	for range count {
		r.readString(maxNameBytes)
	}
}

func (r *packetReader) expectNumber(expected uint64, description string) {
	if actual := r.readNumber(); r.err == nil && actual != expected {
		r.err = errcode.New(errcode.UnexpectedPacketFromClient, "%s is %d, expected %d", description, actual, expected)
	}
}

// getError returns the first failure, with a code.
func (r *packetReader) getError() error {
	if r.err == io.EOF { //nolint:errorlint // io.EOF is never wrapped.
		r.err = io.ErrUnexpectedEOF
	}
	if errcode.Is(r.err, errcode.StdException) {
		return errcode.New(errcode.UnexpectedPacketFromClient, "cannot read a packet: %w", r.err)
	}
	return r.err
}

type helloPacket struct {
	revision                 int // The lower of the client's and the server's.
	database, user, password string
	clientName               string
}

func (r *packetReader) readHello() (hello helloPacket, err error) {
	r.expectNumber(clientHello, "this port serves the native protocol, not HTTP; the type of the first packet")
	hello.clientName = r.readString(maxNameBytes)
	r.skipNumbers(2) // Client version.
	hello.revision = int(min(r.readNumber(), version.ProtocolRevision))
	hello.database, hello.user, hello.password = r.readString(maxNameBytes), r.readString(maxNameBytes), r.readString(maxNameBytes)
	if r.err == nil && hello.revision < minimumRevision {
		r.err = errcode.New(errcode.NotImplemented, "protocol revision %d is not supported; the oldest is %d", hello.revision, minimumRevision)
	}
	return hello, r.getError()
}

// assignment is a setting or a query parameter.
type assignment struct {
	name, value string
}

type queryPacket struct {
	id, text             string
	isCompressed         bool // The Data packets of this statement are in checksummed frames, in both directions.
	settings, parameters []assignment
}

// readQuery reads a Query packet after its type.
func (r *packetReader) readQuery(revision int) (query queryPacket, err error) {
	remainingBytes := maxAssignmentBytes
	query.id = r.readString(maxNameBytes)
	r.skipClientInfo(revision)
	query.settings = r.readAssignments(&remainingBytes)
	if revision >= revisionServerSecret {
		r.skipStrings(1)
	}
	r.expectNumber(2, "the processing stage") // 2 asks for the complete result.
	query.isCompressed = r.readNumber() != 0
	query.text = r.readString(maxQueryBytes)
	if revision >= revisionParameters {
		query.parameters = r.readAssignments(&remainingBytes)
	}
	return query, r.getError()
}

func (r *packetReader) skipClientInfo(revision int) {
	if queryKind := r.readNumber(); queryKind == 0 {
		return
	}
	r.skipStrings(3) // Initial user, query ID and address.
	if revision >= revisionQueryStartTime {
		r.skipBytes(8)
	}
	r.expectNumber(interfaceTCP, "the client interface")
	r.skipStrings(3) // Operating system user, host name and client name.
	r.skipNumbers(3) // Client version and revision.
	r.skipStrings(1) // Quota key.
	if revision >= revisionDistributedDepth {
		r.skipNumbers(1)
	}
	r.skipNumbers(1) // Patch version.
	if revision >= revisionOpenTelemetry && r.readNumber() != 0 {
		r.skipBytes(16 + 8) // Trace ID and span ID.
		r.skipStrings(1)    // Trace state.
		r.skipBytes(1)      // Trace flags.
	}
	if revision >= revisionParallelReplicas {
		r.skipNumbers(3)
	}
}

func (r *packetReader) readAssignments(remainingBytes *int) (assignments []assignment) {
	for {
		name := r.readString(min(maxNameBytes, *remainingBytes))
		if name == "" || r.err != nil {
			return assignments
		}
		if len(assignments) == maxAssignmentCount {
			r.err = errcode.New(errcode.UnexpectedPacketFromClient, "a query has more than %d settings or parameters", maxAssignmentCount)
		}
		flags := r.readNumber()
		value := r.readString(*remainingBytes - len(name))
		*remainingBytes -= len(name) + len(value)
		if flags&settingFlagCustom != 0 {
			value = unquoteValue(value)
		}
		assignments = append(assignments, assignment{name, value})
	}
}

// unquoteValue returns the content of a string literal, and any other text unchanged.
func unquoteValue(text string) string {
	if expression, err := sql.ParseExpression(text); err == nil {
		if literal, ok := expression.(*sql.Literal); ok {
			if value, ok := literal.Value.(string); ok {
				return value
			}
		}
	}
	return text
}
