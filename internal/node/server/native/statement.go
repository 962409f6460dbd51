package native

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/ClickHouse/ch-go/proto"
	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/server/dataformat"
	"lodestone.example/lodestone.git/internal/node/server/relay"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query"
)

const (
	// flushBytes is the amount of output that is sent without waiting for more.
	flushBytes         = 16 << 10
	maxEmptyBlockBytes = 64
	// maxUnadmittedBytes of strings in a Query packet are read without admission.
	maxUnadmittedBytes = 32 << 10
)

// statement is one Query packet and its exchange. It implements column.BlockWriter for the result.
type statement struct {
	*connection
	query         queryPacket
	admission     *ingest.Admission // Nil until a large Query packet or the data of an INSERT arrives.
	settings      settings.Settings
	fields        []column.Field // Of the blocks that are sent.
	profile       proto.Profile
	progress      proto.Progress // The totals of the statement.
	sentProgress  proto.Progress // The sums of the Progress packets.
	startTime     time.Time
	result        engine.Result
	batchCounts   batchCounts // Of the blocks that are received.
	batchAttempts attemptList // All that were known when batchCounts was last recorded.
	sharedBatch   *sharedBatch
	// receivedBlockCount counts the blocks that have been acknowledged. relayBlocks can make them arrive again.
	receivedBlockCount int
	recorder           *relay.Recorder // Nil unless the insert is to be relayed.
	batchKey           *batchKey       // Nil unless unconfirmedBatches tracks the insert.
	// blockBuffer holds a block before compression.
	blockBuffer []byte
	outputSlot  query.OutputSlot
}

// runQuery handles a Query packet. If it returns nil, it has appended EndOfStream.
func (c *connection) runQuery() error {
	s := &statement{connection: c, startTime: time.Now()}
	defer s.releaseAdmission()
	if err := s.readQuery(); err != nil {
		return protocolError{err}
	}
	if err := s.skipEmptyData(); err != nil {
		return err
	}
	user, err := c.server.config.Authenticator.Authenticate(c.ctx, c.socket.RemoteAddr().String(), c.session.User.Name, c.password)
	if err != nil {
		return protocolError{err}
	}
	c.session.User = user
	if err := s.run(); errors.Is(err, errCancelled) {
		proto.ServerCodeEndOfStream.Encode(&c.output)
		return nil
	} else if err != nil {
		return err
	}
	if s.profile.Blocks > 0 {
		s.profile.EncodeAware(&c.output, c.revision)
	}
	s.appendProgress()
	proto.ServerCodeEndOfStream.Encode(&c.output)
	return nil
}

// readQuery reads the Query packet. A large one waits for admission, and counts as insert memory.
func (s *statement) readQuery() (err error) {
	packetBytes := 0
	s.packets.reserve = func(sizeBytes int) error {
		if packetBytes += sizeBytes; packetBytes <= maxUnadmittedBytes {
			return nil
		}
		return s.admit(nil, int64(packetBytes), false)
	}
	s.query, err = s.packets.readQuery(s.revision)
	s.packets.reserve, s.input.source = nil, s.socket
	return err
}

// skipEmptyData reads the Data packet that follows every Query packet. It can lack an admission, so it must be small.
func (s *statement) skipEmptyData() error {
	limited := &io.LimitedReader{R: s.socket, N: readBufferBytes}
	s.input.source = limited
	fields, _, err := s.readData()
	s.input.source = s.socket
	if len(fields) > 0 || err != nil && limited.N == 0 {
		return protocolError{errExternalTable}
	}
	return err
}

var errExternalTable = errcode.New(errcode.NotImplemented, "external tables are not supported")

// reserveFrame bounds the memory of the compressed frames of a Data packet.
func (s *statement) reserveFrame(sizeBytes int) error {
	if s.admission != nil {
		return s.admission.ReserveDecompressed(sizeBytes)
	}
	if sizeBytes > maxEmptyBlockBytes {
		return errExternalTable
	}
	return nil
}

func (s *statement) run() (err error) {
	session := s.session
	var parsed sql.Statement
	defer func() { s.server.config.Engine.LogStatement(&session, parsed, s.startTime, s.result, err) }()
	session.QueryID, session.QueryText, session.Parameters = s.query.id, s.query.text, map[string]string{}
	if session.QueryID == "" {
		session.QueryID = uuid.NewString()
	}
	for _, parameter := range s.query.parameters {
		session.Parameters[parameter.name] = parameter.value
	}
	for _, setting := range s.query.settings {
		if name, ok := strings.CutPrefix(setting.name, "param_"); ok {
			session.Parameters[name] = setting.value
		} else if err := session.Settings.Set(setting.name, setting.value); err != nil {
			return err
		}
	}
	if engine.IsQuery(s.query.text) {
		s.releaseAdmission() // The query can wait for its start, and must not hold the memory of inserts meanwhile.
		defer session.ReleaseQuery()
		parsed, err = s.server.config.Engine.ParseQuery(s.ctx, &session, s.query.text)
	} else {
		parsed, err = sql.ParseWithParameters(s.query.text, session.Parameters)
	}
	if err != nil {
		return err
	}
	if s.settings, err = session.GetSettings(parsed); err != nil {
		return err
	}
	switch parsed := parsed.(type) {
	case *sql.Insert:
		if parsed.Select == nil {
			return s.runInsert(&session, parsed)
		}
	case *sql.Set, *sql.Use:
		changed := s.session // Neither the settings of this Query packet nor the callbacks of execute outlast it.
		err := s.execute(&changed, parsed)
		s.session.Database, s.session.Settings = changed.Database, changed.Settings
		return err
	}
	return s.execute(&session, parsed)
}

// errCancelled ends a query that the client cancelled. The client expects EndOfStream.
var errCancelled = errors.New("cancelled by the client")

func (s *statement) execute(session *engine.Session, parsed sql.Statement) error {
	s.releaseAdmission() // The parser has limited the text, and INSERT SELECT waits for an admission of its own.
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	s.startPeek(cancel)
	session.OutputSlot = &s.outputSlot
	session.InterruptOutput = func() { _ = s.socket.SetWriteDeadline(time.Now()) } // It fails only if writes do.
	session.OnStart = func(isStale bool) {
		if isStale {
			s.appendWarning(session.QueryID, staleWarning)
		}
	}
	session.ProgressInterval = time.Duration(s.settings.InteractiveDelayMicroseconds) * time.Microsecond
	session.OnProgress = func(result engine.Result) {
		s.progress = proto.Progress{Rows: result.ReadRows, Bytes: result.ReadBytes}
		s.appendProgress()
		if s.flush() != nil {
			_ = s.socket.Close() // The output can end inside a packet. The goroutine of startPeek then cancels the statement.
		}
	}
	result, err := s.server.config.Engine.Execute(ctx, session, parsed, s)
	s.result = result
	// For any other statement, EndOfStream would say that it took effect.
	if _, isSelect := parsed.(*sql.Select); isSelect && errcode.Is(err, errcode.QueryWasCancelled) && errors.Is(context.Cause(ctx), errCancelled) {
		return errCancelled
	}
	s.progress = proto.Progress{Rows: result.ReadRows, Bytes: result.ReadBytes, WroteRows: result.WrittenRows, WroteBytes: result.WrittenBytes}
	if result.RowsBeforeLimit != nil {
		s.profile.AppliedLimit, s.profile.RowsBeforeLimit, s.profile.CalculatedRowsBeforeLimit = true, *result.RowsBeforeLimit, true
	}
	return err
}

// appendProgress appends a Progress packet, which holds the increments since the previous one.
func (s *statement) appendProgress() {
	sent, total := s.sentProgress, s.progress
	// A query that restarts with a newer catalog counts from 0 again.
	total.Rows, total.Bytes, total.ElapsedNs = max(total.Rows, sent.Rows), max(total.Bytes, sent.Bytes), uint64(time.Since(s.startTime))
	increment := total
	increment.Rows, increment.Bytes, increment.ElapsedNs = total.Rows-sent.Rows, total.Bytes-sent.Bytes, total.ElapsedNs-sent.ElapsedNs
	s.sentProgress = total
	proto.ServerCodeProgress.Encode(&s.output)
	increment.EncodeAware(&s.output, s.revision)
}

func (s *statement) runInsert(session *engine.Session, parsed *sql.Insert) (err error) {
	ctx := s.ctx
	data := s.query.text[parsed.DataOffset:]
	hasInlineData := strings.Trim(data, " \t\r\n;") != ""
	beginInsert := s.server.config.Engine.BeginInsert
	if !hasInlineData && parsed.Columns == nil {
		beginInsert = s.server.config.Engine.BeginInsertWithCurrentColumns
	}
	insert, err := beginInsert(ctx, session, parsed)
	if err != nil {
		return err
	}
	acknowledger := &blockAcknowledger{statement: s}
	defer func() { acknowledger.finishWrites(err) }() // It can wait for the client, so it follows Abort.
	defer insert.Abort()
	if hasInlineData {
		insert.RetainInput()
		if err = s.admit(insert, int64(len(data)), false); err == nil {
			err = insert.Attach(s.admission)
		}
		if err == nil {
			err = dataformat.Load(insert, parsed.Format, strings.NewReader(data), false, session, &s.settings)
		}
		s.input.source = s.socket
	} else {
		token := s.settings.InsertDeduplicationToken
		if s.settings.InsertStream != "" {
			token = fmt.Sprintf("\x00%q %d %d", s.settings.InsertStream, s.settings.InsertStreamFrom, s.settings.InsertStreamTo)
		}
		if s.isClickHouseGo && token != "" {
			s.batchKey = new(makeBatchKey(session.User.Name, insert.Table().GetQualifiedName(), token))
			s.batchCounts.AttemptID, s.batchCounts.TableUUID = rand.Uint64(), insert.Table().UUID
			s.sharedBatch = s.server.startSharedBatch(*s.batchKey, insert.Table().ShardCount)
		}
		err = s.receiveBlocks(session, insert, acknowledger)
	}
	if err != nil {
		s.finishBatch(false)
		return insert.ExplainRefusal(err)
	}
	result, err := insert.Commit(ctx)
	s.finishBatch(err == nil)
	acknowledger.finishWrites(err)
	if err == nil && hasInlineData && result == (ingest.Result{}) { // A client that has blocks to send would take success for their outcome.
		return errcode.New(errcode.NoDataToInsert, "the text after VALUES or the format has no rows; to send blocks, end the statement before %.64q", data)
	}
	s.result = engine.Result{WrittenRows: result.RowCount, WrittenBytes: result.SizeBytes}
	if s.progress = (proto.Progress{WroteRows: result.RowCount, WroteBytes: result.SizeBytes}); err == nil {
		s.appendProfileEvents()
	}
	return err
}

// profileEventFields are the columns of a ProfileEvents packet.
var profileEventFields = []column.Field{
	{Name: "host_name", Type: column.String}, {Name: "current_time", Type: column.DateTime}, {Name: "thread_id", Type: column.UInt64},
	{Name: "type", Type: column.Int8}, {Name: "name", Type: column.String}, {Name: "value", Type: column.Int64},
}

// appendProfileEvents appends the packet that answers each block of an INSERT, and its end. Python's
// clickhouse-driver waits for it. It has no events, and is never compressed.
func (s *statement) appendProfileEvents() {
	if s.revision >= revisionInsertProfileEvents {
		proto.ServerProfileEvents.Encode(&s.output)
		s.output.PutString("") // Table name.
		s.output.Buf = nativeblock.Append(s.output.Buf, profileEventFields, nil, nativeblock.Options{Revision: s.revision})
	}
}

// admit waits for admission once, and routes the socket through it. The caller resets s.input.source.
func (s *statement) admit(insert *ingest.Insert, sizeBytes int64, allowsRelay bool) (err error) {
	if s.admission == nil {
		s.admission, err = s.server.config.Ingest.Admit(s.server.running,
			ingest.AdmissionRequest{Connection: &s.history, Insert: insert, SizeBytes: sizeBytes, Priority: s.settings.Priority, AllowsRelay: allowsRelay})
	}
	if err == nil {
		s.input.source = s.admission.NewReader(s.socket)
	}
	return err
}

func (s *statement) releaseAdmission() {
	if s.admission != nil {
		s.admission.Release()
		s.admission = nil
	}
}

// receiveBlocks sends the header of an INSERT and appends the client's blocks.
func (s *statement) receiveBlocks(session *engine.Session, insert *ingest.Insert, acknowledger *blockAcknowledger) error {
	s.fields = insert.Fields()
	appendTableColumns(&s.output, insert.Table().Columns)
	s.appendBlock(proto.ServerCodeData, nil)
	if err := s.flush(); err != nil {
		return err
	}
	// The insert holds no resources while the client collects its first block.
	if _, err := s.packets.reader.Peek(1); err != nil {
		return protocolError{errcode.New(errcode.NetworkError, "wait for the data of the INSERT: %w", err)}
	}
	defer s.finishInput()
	if err := s.admit(insert, 0, true); err != nil {
		return protocolError{err}
	}
	if insert.ShouldRelay(s.admission) {
		if isAnswered, err := s.relayBlocks(session, insert, acknowledger); isAnswered || err != nil {
			return err
		}
	}
	if err := insert.Attach(s.admission); err != nil {
		return protocolError{err}
	}
	var appendErr error
	var rowCount int
	err := s.readBlocks(acknowledger, func(fields []column.Field, block *column.Block) {
		// After bad data the remaining blocks are discarded, so that the connection stays usable.
		if appendErr == nil {
			appendErr = dataformat.AppendBlock(insert, fields, block, rowCount, &s.settings)
			rowCount += block.RowCount
		} else {
			insert.Input().HashBlock(fields, block)
			s.admission.DiscardPending()
		}
	})
	if err != nil {
		return err
	}
	remainderErr := s.recordBatchCounts()
	return cmp.Or(insert.DeferInputError(appendErr, strings.NewReader("")), remainderErr)
}

// readBlocks passes the blocks of an INSERT to consume, up to the one that ends the data.
func (s *statement) readBlocks(acknowledger *blockAcknowledger, consume func([]column.Field, *column.Block)) error {
	for index := 0; ; index++ {
		fields, block, err := s.readBatchData()
		if err != nil {
			return err
		}
		if len(fields) == 0 {
			s.batchCounts.IsComplete = true
			return nil
		}
		if index < s.receivedBlockCount {
			consume(fields, block)
			continue
		}
		s.receivedBlockCount++
		if s.batchKey != nil {
			s.batchCounts.hashSampledRows(fields, block)
		}
		s.batchCounts.addBlock(block.RowCount)
		_ = s.recordBatchCounts() // Only a complete attempt is refused.
		consume(fields, block)
		acknowledger.acknowledgeBlock()
	}
}

// recordBatchCounts follows each block, because a repeated Send can arrive while this connection is half-open.
func (s *statement) recordBatchCounts() error {
	if s.batchCounts.IsComplete && s.batchCounts.RowCount == 0 && s.settings.InsertStream != "" && !s.settings.InsertStreamIsEmpty {
		return errcode.New(errcode.NoDataToInsert, "the INSERT has no rows; to consume offsets without rows, set insert_stream_is_empty = 1")
	}
	if s.batchKey == nil {
		return nil
	}
	s.batchCounts.UnixTime = time.Now().Unix()
	attempts, err := s.server.unconfirmedBatches.addAttempt(*s.batchKey, s.batchCounts, s.sharedBatch.waitForEarlierAttempts()...)
	s.batchAttempts = attempts
	s.sharedBatch.scheduleRecord(attempts, s.batchCounts.IsComplete)
	return err
}

// finishBatch precedes the response to an attempt. Once that has saved rows, the shard refuses other rows under its token.
func (s *statement) finishBatch(isSaved bool) {
	if s.batchKey == nil || s.batchCounts.RowCount == 0 {
		return
	}
	if isSaved {
		s.server.unconfirmedBatches.updateAttempts(*s.batchKey, func(attemptList) attemptList { return nil })
	}
	s.sharedBatch.finishAttempt(s.batchAttempts, isSaved)
}

// readBatchData is readData, and records the counts again if an error ends the attempt, because other batches can have evicted them.
func (s *statement) readBatchData() ([]column.Field, *column.Block, error) {
	fields, block, err := s.readData()
	if err != nil {
		_ = s.recordBatchCounts() // Only a complete attempt is refused.
	}
	return fields, block, err
}

// readData reads a Data packet. A block without fields ends the data.
func (s *statement) readData() ([]column.Field, *column.Block, error) {
	packetType := s.packets.readNumber()
	if packetType == clientCancel {
		return nil, nil, errcode.New(errcode.QueryWasCancelled, "the client cancelled the statement, so nothing was saved")
	}
	if s.packets.err == nil && packetType != clientData {
		return nil, nil, protocolError{errcode.New(errcode.UnexpectedPacketFromClient, "packet type is %d, expected %d (Data)", packetType, clientData)}
	}
	s.packets.skipStrings(1) // Table name.
	if err := s.packets.getError(); err != nil {
		return nil, nil, protocolError{err}
	}
	var reserveValues func(sizeBytes int) error
	if s.admission != nil {
		reserveValues = s.admission.ReserveDecoded
	}
	fields, block, err := dataformat.ReadBlock(s.packets.reader, s.revision, s.query.isCompressed, s.reserveFrame, reserveValues)
	if err != nil {
		return nil, nil, protocolError{err}
	}
	return fields, block, nil
}

// WriteHeader implements column.BlockWriter.
func (s *statement) WriteHeader(fields []column.Field) error {
	s.fields = fields
	s.appendBlock(proto.ServerCodeData, nil)
	return nil
}

// WriteBlock implements column.BlockWriter.
func (s *statement) WriteBlock(block *column.Block) error {
	if block.RowCount == 0 {
		return nil
	}
	s.profile.Blocks++
	s.profile.Rows += uint64(block.RowCount)
	s.profile.Bytes += uint64(block.SizeBytes())
	s.appendBlock(proto.ServerCodeData, block)
	if len(s.output.Buf) < flushBytes {
		return nil
	}
	return s.outputSlot.RunWithoutSlot(s.flush)
}

// WriteTotals implements column.BlockWriter.
func (s *statement) WriteTotals(block *column.Block) error {
	s.appendBlock(proto.ServerCodeTotals, block)
	return nil
}

// appendBlock appends a packet with block, which is nil for a header.
func (s *statement) appendBlock(packetType proto.ServerCode, block *column.Block) {
	packetType.Encode(&s.output)
	s.output.PutString("") // Table name.
	options := nativeblock.Options{Revision: s.revision}
	if !s.query.isCompressed {
		s.output.Buf = nativeblock.Append(s.output.Buf, column.HideStates(s.fields), block, options)
		return
	}
	s.blockBuffer = nativeblock.Append(s.blockBuffer[:0], column.HideStates(s.fields), block, options)
	s.output.Buf = compress.AppendFrames(s.output.Buf, s.blockBuffer, dataformat.GetCompressionMethod(&s.settings))
}
