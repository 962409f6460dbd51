package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/server/dataformat"
	"lodestone.example/lodestone.git/internal/node/server/relay"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

const (
	// firstPrefixBytes of a body hold nearly every statement. Only a longer one makes the server read more
	// before admission.
	firstPrefixBytes = 8 << 10
)

// statement is one request to the SQL endpoint.
type statement struct {
	*Server
	request    *http.Request
	response   response
	body       bodyReader
	parameters *parameters
	session    engine.Session
	sessionKey sessionKey
	parsed     sql.Statement // Nil until the statement has been read.
	result     engine.Result
	settings   settings.Settings // With the SETTINGS clause applied.
	// finishSession starts the timeout of the session, after the response.
	finishSession func()
	textMemory    *operator.Reservation // Of a long statement in the body.

	source    io.Reader // The body, through the admission if there is one.
	admission *ingest.Admission
	data      *dataformat.Body // The decompressed source. Nil until openData.
	// textBytes of data were read with the statement. If the insert may be relayed, compressedPrefix is what they were decompressed from.
	isReadingText    bool
	textBytes        int
	compressedPrefix bytes.Buffer
	recorder         *relay.Recorder // Nil unless the insert is to be relayed.
	// mayBeRemainder is set if the body can lack its start. See runStreamedUpload.
	mayBeRemainder bool
	// needsStrictHeader is set if only its header shows that such a body has its start.
	needsStrictHeader bool
}

func (s *Server) serveStatement(w http.ResponseWriter, r *http.Request) {
	start, controller := time.Now(), http.NewResponseController(w)
	x := &statement{
		Server: s, request: r, finishSession: func() {},
		response: response{writer: w, controller: controller, bufferLimit: bufferBytes},
		body:     bodyReader{request: r, controller: controller},
	}
	x.source = &x.body
	defer func() { x.finishSession() }()
	memory := s.config.Engine.GetQueryMemory()
	waitContext, cancelWait := context.WithCancel(r.Context())
	defer cancelWait()
	x.response.memory = bufferReservation{ctx: waitContext, cancelWait: cancelWait, pool: s.buffers, queryMemory: memory.NewReservation()}
	defer x.response.memory.release()
	x.textMemory = memory.NewReservation()
	defer x.textMemory.Release()
	defer x.session.ReleaseQuery()
	user, err := s.config.Authenticator.AuthenticateRequest(r)
	if err == nil {
		defer clientconn.BeginRequest(r.Context())()                  // Until here, the connection limit can close the connection.
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // For 100 Continue. On a closed connection the write fails too.
		if err = x.run(user); x.session.QueryID != "" {
			s.config.Engine.LogStatement(&x.session, x.parsed, start, x.result, err)
		}
	}
	if err == nil {
		x.response.summary.ElapsedNanos = uint64(time.Since(start))
		err = x.response.finish()
	}
	if err == nil {
		return
	}
	if errcode.IsInternal(err) {
		s.config.Logger.Warn("statement failed", "client", r.RemoteAddr, "query_id", x.session.QueryID, "error", err)
	}
	x.body.drain()
	x.response.fail(err)
}

func (x *statement) run(user auth.User) (err error) {
	if x.parameters, err = parseParameters(x.request); err != nil {
		return err
	}
	x.sessionKey = sessionKey{user.Name, x.parameters.sessionID}
	if x.sessionKey.id != "" {
		x.finishSession = x.sessions.beginRequest(x.sessionKey, x.parameters.sessionTimeout)
	}
	if err := x.openSession(user); err != nil {
		return err
	}
	if x.parameters.closesSession {
		defer x.sessions.remove(x.sessionKey)
	}
	if x.isStreamOfClickHouseConnect() {
		return x.runStreamedUpload()
	}
	return x.runStatement()
}

func (x *statement) runStatement() error {
	defer x.releaseInput()
	parsed, text, err := x.readStatement()
	if err != nil {
		return err
	}
	x.parsed, x.session.QueryText = parsed, text
	if x.settings, err = x.session.GetSettings(parsed); err != nil {
		return err
	}
	x.response.setHeader(httpwire.HeaderTimeZone, cmp.Or(x.settings.GetTimeZone(), "UTC"))
	// The driver sends that setting exactly with the calls that it repeats, apart from streamed reads.
	x.response.isRepeatedByDriver = x.settings.WaitEndOfQuery && isClickHouseConnect(x.request)
	x.response.hasProgressHeader = x.settings.SendProgressInHTTPHeaders
	if insert, ok := parsed.(*sql.Insert); ok && insert.Select == nil {
		x.session.QueryText = text[:insert.DataOffset]
		return x.runInsert(insert, text[insert.DataOffset:])
	}
	x.releaseInput()
	switch parsed.(type) {
	case *sql.Set, *sql.Use:
		return x.changeSession(parsed)
	case *sql.Insert:
		if x.settings.InsertDeduplicationToken == "" && x.settings.InsertFallbackToken == "" && x.settings.InsertStream == "" {
			if err := x.checkRepeatedInsert(); err != nil {
				return err
			}
		}
	}
	return x.execute(parsed)
}

func (x *statement) openSession(user auth.User) error {
	state, isStored := x.sessions.load(x.sessionKey)
	if x.parameters.checksSession && !isStored {
		return errcode.New(errcode.SessionNotFound, "session %.100q has expired, or has run no SET or USE on this node", x.sessionKey.id)
	}
	x.session = engine.Session{
		User: user, Database: cmp.Or(x.parameters.database, state.database), Settings: state.settings,
		Parameters: x.parameters.values, QueryID: x.parameters.queryID, ClientAddress: x.request.RemoteAddr,
	}
	if x.session.QueryID == "" {
		x.session.QueryID = uuid.NewString()
	}
	x.response.setHeader(httpwire.HeaderQueryID, x.session.QueryID)
	x.response.setHeader(httpwire.HeaderDisplayName, x.config.NodeName)
	x.response.setHeader(httpwire.HeaderTimeZone, "UTC")
	if err := x.parameters.applySettings(&x.session.Settings); err != nil {
		return err
	}
	if x.request.Method != http.MethodPost && x.session.Settings.Readonly == 0 {
		x.session.Settings.Readonly = 2
	}
	return nil
}

func (x *statement) runInsert(parsed *sql.Insert, dataPrefix string) error {
	ctx := x.request.Context()
	insert, err := x.config.Engine.BeginInsert(ctx, &x.session, parsed)
	if err != nil {
		return err
	}
	defer insert.Abort()
	if parsed.Format == "" {
		return errcode.New(errcode.SyntaxError, "INSERT needs VALUES, FORMAT or SELECT")
	}
	if err := x.checkDataStart(parsed.Format, dataPrefix); err != nil {
		return err
	}
	if err := x.admit(insert); err != nil {
		return err
	}
	hasContent, err := x.loadData(insert, parsed.Format, dataPrefix)
	if err != nil {
		return insert.ExplainRefusal(err)
	}
	if insert.GetIdentityKind() == identity.Random {
		if err := x.checkRepeatedInsert(); err != nil {
			return err
		}
	}
	// After a dropped connection, some clients repeat an insert without its body and trust the status.
	isStream := insert.GetIdentityKind() == identity.Stream
	if isStream && !hasContent && !insert.HasRows() && !x.settings.InsertStreamIsEmpty {
		return errcode.New(errcode.NoDataToInsert, "the INSERT has no data; to consume offsets without rows, set insert_stream_is_empty = 1")
	}
	result, err := insert.Commit(ctx)
	if err != nil {
		return err
	}
	if result.RowCount == 0 && !hasContent && !isStream {
		return errcode.New(errcode.NoDataToInsert, "the INSERT has no data")
	}
	x.result = engine.Result{Duplicate: result.Duplicate, IsQueued: result.IsQueued, WrittenRows: result.RowCount, WrittenBytes: result.SizeBytes}
	x.recordResult(x.result)
	return nil
}

// loadData decodes the data of insert, unless a replica of its shard does.
func (x *statement) loadData(insert *ingest.Insert, formatName, dataPrefix string) (hasContent bool, err error) {
	if insert.ShouldRelay(x.admission) {
		if isAnswered, err := x.relayInsert(insert, formatName, dataPrefix); isAnswered || err != nil {
			return true, err
		}
	} else if err := insert.Attach(x.admission); err != nil {
		return false, err
	}
	if err := x.openData(); err != nil {
		return false, err
	}
	defer x.data.Close()
	content := &contentReader{reader: io.MultiReader(strings.NewReader(dataPrefix), x.data)}
	err = dataformat.Load(insert, formatName, content, x.needsStrictHeader, &x.session, &x.settings)
	return content.hasContent, err
}

// changeSession runs SET or USE on the stored session, so that the URL parameters do not outlast the request.
func (x *statement) changeSession(parsed sql.Statement) error {
	if x.sessionKey.id == "" {
		return errcode.New(errcode.BadArguments, "SET and USE have no effect over HTTP without the URL parameter session_id")
	}
	state, _ := x.sessions.load(x.sessionKey)
	x.session.Database, x.session.Settings = state.database, state.settings
	if _, err := x.config.Engine.Execute(x.request.Context(), &x.session, parsed, nil); err != nil {
		return err
	}
	return x.sessions.store(x.sessionKey, state, sessionState{x.session.Database, x.session.Settings})
}

func (x *statement) execute(parsed sql.Statement) error {
	start := time.Now()
	x.response.bufferLimit = int(min(max(x.settings.HTTPResponseBufferBytes, bufferBytes), uint64(x.buffers.maxBufferBytes)))
	if x.settings.WaitEndOfQuery {
		x.response.bufferLimit = x.buffers.maxBufferBytes
	}
	if x.parameters.compress {
		x.response.frames = compress.NewWriter(&x.response, dataformat.GetCompressionMethod(&x.settings))
	}
	formatName := cmp.Or(parsed.GetOptions().Format, x.parameters.defaultFormat)
	writerMemory := x.config.Engine.GetQueryMemory().NewReservation()
	defer writerMemory.Release()
	writer, err := dataformat.NewWriter(formatName, x.response.getOutput(), &x.settings, x.parameters.protocolRevision, writerMemory.Reserve)
	if err != nil {
		return err
	}
	x.response.needsChunks = strings.EqualFold(formatName, "Native") && x.request.ProtoAtLeast(1, 1)
	output := &resultWriter{Writer: writer, response: &x.response, formatName: formatName}
	x.session.OutputSlot = &x.response.slot
	x.session.InterruptOutput = func() {
		x.response.memory.cancelWait()
		_ = x.response.controller.SetWriteDeadline(time.Now()) // It fails only if writes do.
	}
	x.session.OnStart = func(isStale bool) { x.recordResult(engine.Result{Stale: isStale}) }
	if x.settings.SendProgressInHTTPHeaders && x.request.ProtoAtLeast(1, 1) {
		x.session.ProgressInterval = time.Duration(x.settings.HTTPProgressIntervalMilliseconds) * time.Millisecond
		x.session.OnProgress = func(result engine.Result) {
			x.recordResult(result)
			x.response.sendProgress(time.Since(start))
		}
	}
	result, err := x.config.Engine.Execute(x.request.Context(), &x.session, parsed, output)
	if x.result = result; err != nil {
		return err
	}
	x.recordResult(result)
	if !output.hasHeader {
		return nil
	}
	return writer.Close(format.Statistics{
		Elapsed: time.Since(start), ReadRows: result.ReadRows, ReadBytes: result.ReadBytes, RowsBeforeLimit: result.RowsBeforeLimit,
	})
}

func (x *statement) recordResult(result engine.Result) {
	if result.Stale {
		x.response.setHeader(httpwire.HeaderStale, "1")
	}
	if result.IsQueued {
		x.response.setHeader(httpwire.HeaderQueued, "1")
	}
	if result.Duplicate {
		x.response.setHeader(httpwire.HeaderDuplicate, "1")
	}
	x.response.summary = httpwire.Summary{
		ReadRows: result.ReadRows, ReadBytes: result.ReadBytes, TotalRowsToRead: result.ReadRows,
		WrittenRows: result.WrittenRows, WrittenBytes: result.WrittenBytes, ResultRows: result.ResultRows,
	}
}

// resultWriter names the format in the headers if the statement has a result.
type resultWriter struct {
	format.Writer
	response   *response
	formatName string
	hasHeader  bool
}

func (w *resultWriter) WriteHeader(fields []column.Field) error {
	w.hasHeader = true
	w.response.setHeader("Content-Type", w.ContentType())
	w.response.setHeader("X-Content-Type-Options", "nosniff")
	w.response.setHeader(httpwire.HeaderFormat, w.formatName)
	return w.Writer.WriteHeader(fields)
}
