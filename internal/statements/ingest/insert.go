package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// Options configures one insert.
type Options struct {
	Columns []string // Nil means all columns that are not MATERIALIZED.
	Token   string   // insert_deduplication_token.
	// FallbackToken replaces an absent Token, unless the table identifies the insert by its supplied values.
	FallbackToken string
	Deduplicate   bool // The settings let the table identify an insert without a Token by its content.
	ShardID       int  // From 1. 0 routes by block ID.
	Priority      int  // 0 is the most urgent.
	// Stream, if not zero, makes the insert a batch of a stream. It replaces Deduplicate and FallbackToken.
	Stream          schema.StreamRange
	SourceEndOffset uint64 // See manifest.Block.
	FollowsStart    bool   // See manifest.Block.
	MustBeEmpty     bool   // insert_stream_is_empty.
	// IsFallbackTokenUnused says that no earlier attempt with the FallbackToken can have been saved, and none with the Token in another table.
	IsFallbackTokenUnused bool
	// User is the result of currentUser() in a default.
	User string
	// MaxPartitionCount, unless it is 0, lowers the limit on the partitions of the rows.
	MaxPartitionCount uint64
	// AllowsMaterialized treats MATERIALIZED columns like those with a DEFAULT.
	AllowsMaterialized bool
	// IsUnordered says that a retry can have the rows in another order. No batch may then omit a value.
	IsUnordered bool
	// HasUnorderedStates, with IsUnordered, says that so can the elements of the sets in its aggregate states.
	HasUnorderedStates bool
	// SourceQuery is the query of INSERT ... SELECT with its parameters, or empty.
	SourceQuery string
	// Sink, if not nil, takes the rows in place of a shard.
	Sink Sink
	// Source, if not nil, is the insert whose Sink supplies the rows. It needs IsUnordered, and the same kind of identity.
	Source *Insert
	// ViewQuery is the query that makes those rows, with the definitions of the columns that it reads. Only siblings need it.
	ViewQuery string
	// Origin is set if another node has received and relayed the insert.
	Origin *Origin
	// ResolveAgain resolves the statement's table name in a confirmed catalog, after cause has suggested that it has changed.
	ResolveAgain func(ctx context.Context, cause error) (*schema.Table, error)
	// CopyPartitionID, if not empty, is from manifest.MakeCopyPartition, and takes the rows. They must all be of its target.
	CopyPartitionID string
	// SkipsRanges stores a Decimal, Date32 or Bool outside the range of its type, for the rows of a view, which are acknowledged already.
	// Such rows, and those of a copy, are not compared with schema.RestoredDeletes either.
	SkipsRanges bool
	// IsCounted says that the materialized views of the table have the rows already. It becomes part.Insert.IsCounted.
	IsCounted bool
	// UsesMergeReserve gives the insert the disk space of a delivery, for an archive: the statements that free space wait for that.
	UsesMergeReserve bool
}

// Result describes a saved insert.
type Result struct {
	Duplicate bool // The rows had been saved before.
	IsQueued  bool `cbor:"-"` // They wait in another shard than their home.
	RowCount  uint64
	SizeBytes uint64 // Of the values in memory.
}

// Insert collects the rows of one atomic insert. One goroutine uses it at a time.
type Insert struct {
	ctx     context.Context
	service *Service
	table   *schema.Table
	layout  *layout.Layout
	options Options

	input insertid.Input
	// hasher is nil for a random identity and until hashDerivedRows, and content unless the table can identify the insert by its content.
	hasher  *insertid.Hasher
	content *contentid.Identifier
	// isHashComplete says that all rows are read, and hasEnded that Abort has run.
	isHashComplete, hasEnded bool
	deferredError            error // See DeferInputError.
	// newRowsError, if not nil, refuses the insert unless it is a duplicate.
	newRowsError error
	// checkVersion is the argument of RequireCheckedVersion, or nil.
	checkVersion func() error

	// derived has the inserts whose Options.Source is this one, and sourceIdentity what Commit passes to them.
	derived        []*Insert
	sourceIdentity insertid.Identity
	// derivedAssignment is set for an insert with a Source and without a random identity.
	derivedAssignment *insertid.DerivedAssignment
	// targetUUID is that of table, for an insert with a Source. Its siblings read it concurrently, so it never changes.
	targetUUID string

	admission  *Admission
	partitions []*partitionRows
	assignment insertid.Assignment
	batches    []*format.Batch // Those whose vectors the partitions refer to.
	spill      *spill          // Nil while all rows are in memory.
	result     Result
	// totalChargedBytes is the expanded size of all rows, including the spilled ones.
	totalChargedBytes uint64

	relayOutcome      *outcome        // Nil unless a replica has answered a relay.
	interval          *intervalMember // See JoinInterval.
	otherAttemptError error           // Says that a lost relay or an abandoned attempt may have saved the rows, or may yet do so.

	// evaluationRefusal is a lack of memory in EvaluateValue, which the reader reports as bad input.
	evaluationRefusal error
	isInputRetained   bool
	dividedBatchCount int // The batches whose chunks are being added.
}

// Begin starts an insert into table. It reserves nothing. ctx bounds the calls to Append.
// The caller must call Commit or Abort.
func (s *Service) Begin(ctx context.Context, table *schema.Table, options Options) (*Insert, error) {
	if options.ShardID < 0 || options.ShardID > table.ShardCount {
		return nil, errcode.New(errcode.BadArguments, "insert_shard_id is %d, but table %s.%s has shards 1 to %d",
			options.ShardID, table.Database, table.Name, table.ShardCount)
	}
	if err := s.checkStreamOptions(options); err != nil {
		return nil, err
	}
	insert := &Insert{ctx: ctx, service: s, table: table, options: options}
	tableLayout, err := layout.GetForSession(table, options.User, insert.GetHostName())
	if err != nil {
		return nil, err
	}
	insert.layout = tableLayout
	insert.input = insertid.Input{
		Table: table, Kind: selectKind(table, options), Columns: options.Columns, Token: options.Token, FallbackToken: options.FallbackToken,
		AllowsMaterialized: options.AllowsMaterialized, IsUnordered: options.IsUnordered,
		// Cluster format version 4 hashes the bytes of a state, as does the hash of a derived insert, which matches its records.
		HasUnorderedStates: options.HasUnorderedStates && options.Source == nil && s.config.FormatVersion.Get() >= clusterformat.Version5,
	}
	if err := insert.resolveColumns(); err != nil {
		return nil, err
	}
	switch kind := insert.input.Kind; {
	case options.Source != nil:
		insert.beginDerived()
	case kind == identity.Stream:
		insert.hasher = insertid.NewHasher(&insert.input, nil)
	case kind == identity.Token:
		if options.Sink == nil { // The targets of one hash could have records with different seeds.
			insert.input.GetDigestSeed = sync.OnceValue(insert.selectDigestSeed)
		}
		insert.hasher = insertid.NewHasher(&insert.input, nil)
	case kind == identity.Content:
		insert.hasher = insertid.NewHasher(&insert.input, s.contents.GetDigestKey())
		insert.content = s.contents.NewIdentifier(&insert.input, insert.hasher, contentid.Host{
			Reserve: insert.ReserveDecoded, ConvertVector: insert.convertVector, EstimateDefaultBytes: insert.estimateDefaultBytes,
			RunWithResources: insert.runWithResources, MakeRequest: insert.makeRequest,
		}, contentid.Options{
			Layout: tableLayout, User: options.User, ShardID: options.ShardID, IsFallbackTokenUnused: options.IsFallbackTokenUnused, SourceQuery: options.SourceQuery,
		})
	}
	return insert, nil
}

func selectKind(table *schema.Table, options Options) identity.Kind {
	switch {
	case !options.Stream.IsZero():
		return identity.Stream
	case options.Token == "" && options.Deduplicate && contentid.GetWindow(table) != manifest.Window{} && (options.FallbackToken == "" || !table.Deduplication.HasAddedWindow):
		return identity.Content
	case options.Token != "" || options.FallbackToken != "":
		return identity.Token
	}
	return identity.Random
}

// GetHostName returns the result of hostName() in the insert.
func (i *Insert) GetHostName() string {
	if origin := i.options.Origin; origin != nil {
		return origin.NodeName
	}
	return i.service.config.NodeName
}

func (i *Insert) resolveColumns() error {
	columns := i.table.Columns
	i.input.Fields, i.input.ColumnIndexes = make([]column.Field, 0, len(columns)), make(map[string]int, len(columns))
	addField := func(index int, name string) {
		i.input.Fields = append(i.input.Fields, column.Field{Name: name, Type: columns[index].Type})
		i.input.ColumnIndexes[columns[index].Name] = index
	}
	if i.options.Columns == nil {
		for index := range columns {
			if i.input.CanSupply(columns[index]) {
				addField(index, columns[index].Name)
			}
		}
	}
	for _, name := range i.options.Columns {
		target := i.table.FindInsertedColumn(name)
		if target == nil {
			return errcode.New(errcode.NoSuchColumnInTable, "table %s.%s has no column %q", i.table.Database, i.table.Name, name)
		}
		index := slices.IndexFunc(columns, func(c schema.Column) bool { return c.ID == target.ID })
		switch _, isRepeated := i.input.ColumnIndexes[target.Name]; {
		case !i.input.CanSupply(columns[index]):
			return errcode.New(errcode.IllegalColumn, "cannot insert into column %q, because it is MATERIALIZED", name)
		case isRepeated:
			return errcode.New(errcode.DuplicateColumn, "column %q is listed more than once", name)
		}
		addField(index, name)
	}
	return nil
}

// IsMaterialized reports whether the named column is left out of the insert only because it is MATERIALIZED.
func (i *Insert) IsMaterialized(name string) bool {
	c := i.table.FindInsertedColumn(name)
	return c != nil && !c.Hidden && !i.input.CanSupply(*c) && i.options.Columns == nil
}

// Fields returns the columns that the insert can supply, in the order of the statement.
func (i *Insert) Fields() []column.Field { return i.input.Fields }

// Table returns the definition under which the insert began.
func (i *Insert) Table() *schema.Table { return i.table }

// Input returns the description of the input, which the caller completes as it decodes that.
func (i *Insert) Input() *insertid.Input { return &i.input }

// ConfigureReader sets those options that report to the insert what identifies it.
func (i *Insert) ConfigureReader(options *format.ReaderOptions) {
	options.DroppedFields, options.IsLegacyDroppedField = i.input.ListDroppedFields(), i.input.IsLegacyDroppedField
	options.OtherNames = i.mapOtherNames()
	options.RecordSkippedField, options.RecordColumnNames = i.input.RecordSkippedField, i.input.RecordColumnNames
	if i.content != nil {
		i.content.ConfigureReader(options)
	}
}

// Attach makes the insert use and release admission. A server calls it before it decodes any data, so
// that decoding counts against the node's limits. Otherwise the first Append waits for admission.
func (i *Insert) Attach(admission *Admission) error {
	i.admission, admission.isAttached = admission, true
	if admission.isRelayed {
		if err := admission.leaveRelay(); err != nil {
			return err
		}
	}
	admission.setPriority(i.options.Priority)
	if err := admission.assignShard(i.getShareKey(i.getKnownShard())); err != nil {
		return err
	}
	if i.input.GetDigestSeed != nil {
		i.input.GetDigestSeed() // It can wait for another node, which must not occupy a CPU slot.
	}
	return admission.acquireCPU()
}

// ReserveDecoded is Admission.ReserveDecoded of the attached admission.
func (i *Insert) ReserveDecoded(sizeBytes int) error { return i.admission.ReserveDecoded(sizeBytes) }

// ReleaseCPU lets the goroutine of an attached insert wait before it calls Commit.
func (i *Insert) ReleaseCPU() { i.admission.releaseCPU() }

// RetainInput declares that the decoder keeps all of its input in memory until the last batch.
func (i *Insert) RetainInput() { i.isInputRetained = true }

// AppendAll appends every batch of reader.
func (i *Insert) AppendAll(reader format.Reader) error {
	for {
		batch, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return cmp.Or(i.evaluationRefusal, err)
		}
		if err := i.Append(batch); err != nil {
			return err
		}
	}
}

func (i *Insert) admitOnce(sizeBytes int) (err error) {
	switch {
	case i.admission != nil:
	case i.options.Source != nil:
		i.admission = i.options.Source.admission.derive()
	default:
		i.admission, err = i.service.Admit(i.ctx, AdmissionRequest{Insert: i, SizeBytes: int64(sizeBytes)})
	}
	return err
}

// AppendCopy is Append for a block that the caller keeps. A copy expands dictionaries, so it is made in chunks, and reserved first.
func (i *Insert) AppendCopy(fields []column.Field, block *column.Block) error {
	if block.RowCount == 0 {
		return nil
	}
	sizeBytes := column.MeasureExpanded(block.Vectors...)
	if middle := block.RowCount / 2; block.RowCount > i.getChunkRowCount(sizeBytes/block.RowCount) {
		if err := i.AppendCopy(fields, block.Slice(0, middle)); err != nil {
			return err
		}
		return i.AppendCopy(fields, block.Slice(middle, block.RowCount))
	}
	if err := i.admitOnce(sizeBytes); err != nil {
		return err
	}
	if err := i.admission.ReserveDecoded(sizeBytes); err != nil {
		return err
	}
	batch := &format.Batch{Fields: fields, Block: column.NewBlock(fields)}
	batch.Block.AppendRange(block, 0, block.RowCount)
	return i.Append(batch)
}

// Append converts the rows of batch to the types of the table and buffers them. It takes over batch and
// its vectors. After an error the caller must call Abort.
func (i *Insert) Append(batch *format.Batch) error {
	if batch.Block.RowCount == 0 {
		return nil
	}
	if err := i.admitOnce(batch.Block.SizeBytes()); err != nil {
		return err
	}
	if err := i.admission.acquireCPU(); err != nil {
		return err
	}
	i.renameFields(batch)
	err := i.addBatch(batch)
	if err == nil && i.admission.isAttached {
		return i.admission.acquireCPU()
	}
	i.admission.releaseCPU()
	return err
}

// Abort ends the insert without saving it. After Commit or Abort it does nothing.
func (i *Insert) Abort() {
	if i.hasEnded {
		return
	}
	i.hasEnded, i.partitions = true, nil
	if i.options.Sink != nil {
		i.options.Sink.Abort()
	}
	if i.hasher != nil {
		i.hasher.Release()
	}
	if i.content != nil {
		i.content.Release()
	}
	i.releaseBatches()
	if i.spill != nil {
		i.spill.release()
	}
	if i.admission != nil {
		i.admission.Release()
	}
}

func (i *Insert) releaseBatches() {
	for _, batch := range i.batches {
		batch.Release()
	}
	i.batches = nil
}
