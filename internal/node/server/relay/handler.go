package relay

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/server/dataformat"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

const packetBufferBytes = 32 << 10

var errDeclined = errors.New("the origin has to run the insert")

// relayedInsert is an insert that another node has received.
type relayedInsert struct {
	*ingest.Insert
	input     Input
	session   engine.Session
	settings  settings.Settings
	admission *ingest.Admission
}

func (r *Relay) handleInsert(ctx context.Context, relayed *request, stream *peer.Stream) error {
	r.loadBytes.Add(relayed.SizeBytes)
	defer r.loadBytes.Add(-relayed.SizeBytes)
	data := &io.LimitedReader{R: stream}
	if relayed.IsImmediate {
		data.N = relayed.SizeBytes
	}
	result, err := r.runInsert(ctx, relayed, stream, data)
	if _, err := io.Copy(io.Discard, data); err != nil { // The origin reads only after it has written everything.
		return err
	}
	return sendOutcome(stream, result, err)
}

// runInsert leaves in data.N the bytes that the origin sends and that were not read.
func (r *Relay) runInsert(ctx context.Context, relayed *request, stream *peer.Stream, data *io.LimitedReader) (ingest.Result, error) {
	insert := r.beginInsert(ctx, relayed)
	if insert == nil {
		return ingest.Result{}, errDeclined
	}
	defer insert.Abort()
	defer insert.JoinInterval()()
	var err error
	insert.admission, err = r.config.Ingest.Admit(ctx, ingest.AdmissionRequest{Insert: insert.Insert, SizeBytes: relayed.SizeBytes})
	if err != nil {
		return ingest.Result{}, err
	}
	defer insert.admission.Release()
	if !relayed.IsImmediate {
		if err := cmp.Or(stream.Send(reply{}), stream.Flush()); err != nil {
			return ingest.Result{}, err
		}
		data.N = relayed.SizeBytes
	}
	if err := insert.load(insert.admission.NewReader(data)); err != nil || data.N > 0 || !insert.HasRows() {
		return ingest.Result{}, errDeclined
	}
	r.costs.recordDecoding(relayed.SizeBytes, insert.admission.GetSlotTime())
	return insert.Commit(ctx)
}

func sendOutcome(stream *peer.Stream, result ingest.Result, err error) error {
	if ingest.IsFinalForRelay(err) {
		return err
	}
	return stream.Send(reply{IsDeclined: err != nil, Result: result})
}

// beginInsert returns nil if this node cannot begin the insert as the origin did.
func (r *Relay) beginInsert(ctx context.Context, relayed *request) *relayedInsert {
	insert := &relayedInsert{input: relayed.Input, session: engine.Session{
		User: relayed.User, Database: relayed.Database, Settings: relayed.Settings, Parameters: relayed.Parameters,
		QueryText: relayed.QueryText, Origin: &relayed.Origin,
	}}
	parsed, err := sql.ParseWithParameters(relayed.QueryText, relayed.Parameters)
	statement, isInsert := parsed.(*sql.Insert)
	if err != nil || !isInsert {
		return nil
	}
	if insert.settings, err = insert.session.GetSettings(statement); err != nil {
		return nil
	}
	if insert.Insert, err = r.config.Engine.BeginInsert(ctx, &insert.session, statement); err != nil {
		return nil
	}
	// The origin has read this version before its last check of the client's connection.
	if table := insert.Table(); table.UUID != relayed.Origin.TableUUID || table.Version != relayed.Origin.TableVersion {
		insert.Abort()
		return nil
	}
	return insert
}

func (i *relayedInsert) load(source io.Reader) error {
	if err := i.Attach(i.admission); err != nil {
		return err
	}
	if i.input.Format == "" {
		return i.loadPackets(bufio.NewReaderSize(source, packetBufferBytes))
	}
	body, err := dataformat.OpenBody(source, i.input.ContentEncoding, i.input.HasFrames, i.admission)
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := io.CopyN(io.Discard, body, int64(i.input.SkippedBytes)); err != nil {
		return err
	}
	data := io.MultiReader(strings.NewReader(i.input.DataPrefix), body)
	return dataformat.Load(i.Insert, i.input.Format, data, i.input.NeedsStrictHeader, &i.session, &i.settings)
}

// loadPackets reads Data packets whose structure the origin has checked, up to the empty one.
func (i *relayedInsert) loadPackets(packets *bufio.Reader) error {
	for rowCount := 0; ; {
		if err := skipPacketHeader(packets); err != nil {
			return err
		}
		fields, block, err := dataformat.ReadBlock(packets, i.input.NativeRevision, i.input.HasFrames, i.admission.ReserveDecompressed, i.admission.ReserveDecoded)
		if err != nil || len(fields) == 0 {
			return err
		}
		precedingRowCount := rowCount
		rowCount += block.RowCount
		if err := dataformat.AppendBlock(i.Insert, fields, block, precedingRowCount, &i.settings); err != nil {
			return err
		}
	}
}

// skipPacketHeader skips the type and the table name of a Data packet.
func skipPacketHeader(packets *bufio.Reader) error {
	if _, err := binary.ReadUvarint(packets); err != nil {
		return err
	}
	nameBytes, err := binary.ReadUvarint(packets)
	if err == nil {
		_, err = packets.Discard(int(nameBytes))
	}
	return err
}
