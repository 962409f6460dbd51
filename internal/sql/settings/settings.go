// Package settings holds the settings of a session or a statement.
//
// A setting is implemented, or accepted because it cannot change a result, or accepted only with the value
// that describes what Lodestone does. Any other name or value is refused, so no setting that would change a
// result is ignored. definitions.go and compatibility.go list them all.
package settings

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Values of Settings.ReadScope.
const (
	ReadScopeAuto    = "auto"
	ReadScopeCluster = "cluster"
	ReadScopeReplica = "replica"
)

// Settings is a plain value. Start from Default, and copy it for each statement.
type Settings struct {
	// Inserts.
	InsertDeduplicationToken                                string
	InsertDeduplicate                                       bool
	InsertIsFirstAttempt                                    bool
	InsertFallbackToken                                     string
	DeduplicateInsert                                       string
	DeduplicateInsertSelect                                 string
	AsyncInsert                                             bool
	AsyncInsertDeduplicate                                  bool
	IsAsyncInsertDeduplicateSet                             bool // Its default differs from that of 76083bc.
	InsertViewMode                                          string
	InsertAllowsMaterialized                                bool
	MaxPartitionsPerInsert                                  uint64
	InsertShardID                                           int // From 1. 0 routes by block ID.
	InsertStreamIsEmpty                                     bool
	InsertStream                                            string
	InsertStreamFrom, InsertStreamTo, InsertStreamSourceEnd uint64
	InsertStreamStart                                       uint64
	Priority                                                int // 0 means none. Among other values, lower is more urgent.

	// Queries. A limit of 0 means none, or the default of the server.
	ReadScope                   string
	ReadRejectedInserts         bool
	SelectSequentialConsistency bool
	FallbackToStaleReplicas     StaleReads
	SkipUnavailableShards       bool
	MaxExecutionTime            time.Duration
	MaxMemoryUsage              uint64
	MaxThreads                  int
	MaxBlockSize                int
	MaxResultRows               uint64
	MaxRowsToRead               uint64
	Limit                       uint64
	Offset                      uint64
	AsteriskHasMaterialized     bool
	UseProjections              bool
	UsesConditionCache          bool
	UsesSkipIndexes             bool
	RequiresProjection          bool
	SessionTimeZone             string // See GetTimeZone.
	JoinUseNulls                bool
	AdditionalTableFilters      string // A map literal.
	Readonly                    int    // 1 and 2 allow only reads. A session cannot lower it.

	// Other statements.
	LogQueries                  bool
	LogComment                  string `cbor:"-"`
	MaxQueryBytes               uint64
	DescribeCompactOutput       bool
	DescribeIncludeSubcolumns   bool
	CheckQuerySingleValueResult bool
	AllowEmptyReplacement       bool
	AllowDeletedRows            bool
	MaxTableSizeToDrop          uint64 `cbor:"-"`
	MaxPartitionSizeToDrop      uint64 `cbor:"-"`
	MutationsSync               int
	BackupRowCount              string // Empty if it is not set.
	AllowNonEmptyTables         bool
	DistributedDDLTaskTimeout   time.Duration // The wait for DDL to be final in every shard.
	ReceiveTimeout              time.Duration // The wait of SYSTEM statements and OPTIMIZE.

	// Formats.
	InputFormatSkipUnknownFields       bool
	InputFormatNullAsDefault           bool
	FormatCSVDelimiter                 string // One byte.
	InputFormatCSVSkipFirstLines       uint64
	InputFormatTSVSkipFirstLines       uint64
	InputFormatCSVDetectHeader         string // auto, 0 or 1.
	InputFormatTSVDetectHeader         string
	InputFormatImportNestedJSON        bool
	DateTimeInputFormat                string // basic, best_effort, best_effort_us or best_effort_day_first.
	OutputFormatJSONQuote64BitIntegers bool
	OutputFormatJSONQuoteDenormals     bool
	OutputFormatJSONQuoteDecimals      bool
	DateTimeOutputFormat               string // simple, iso or unix_timestamp.

	// Transport.
	WaitEndOfQuery                   bool
	HTTPResponseBufferBytes          uint64
	SendProgressInHTTPHeaders        bool
	HTTPProgressIntervalMilliseconds int
	InteractiveDelayMicroseconds     int
	NetworkCompressionMethod         string // lz4, lz4hc, zstd or none.
}

// Default returns the default settings.
func Default() Settings { return defaults }

var defaults = func() Settings {
	var s Settings
	for name, definition := range definitions {
		if err := definition.set(&s, definition.defaultValue); err != nil {
			panic("invalid default of setting " + name + ": " + err.Error())
		}
	}
	return s
}()

// IsKnown reports whether name is a setting.
func IsKnown(name string) bool {
	_, ok := definitions[name]
	return ok
}

// GetDefaultValue returns the default of the setting name as text, and false if there is no such setting.
func GetDefaultValue(name string) (string, bool) {
	definition, ok := definitions[name]
	return definition.defaultValue, ok
}

// Set assigns the setting name from text, as in a URL parameter or a SETTINGS clause.
func (s *Settings) Set(name, value string) error {
	definition, ok := definitions[name]
	if !ok {
		return errcode.New(errcode.UnknownSetting, "setting %.100q is unknown or not supported; system.settings lists the accepted ones", name)
	}
	// value can be a substring of a statement, which a session must not retain.
	if err := definition.set(s, strings.Clone(value)); err != nil {
		return errcode.New(errcode.Get(err), "setting %s = %.100q: %w", name, value, err)
	}
	s.IsAsyncInsertDeduplicateSet = s.IsAsyncInsertDeduplicateSet || name == "async_insert_deduplicate"
	return nil
}

// MeasureChangedValues returns the total length of the values that are not defaults.
func (s *Settings) MeasureChangedValues() (sizeBytes int) {
	for _, definition := range definitions {
		if definition.get != nil && definition.get(s) != definition.defaultValue {
			sizeBytes += len(definition.get(s))
		}
	}
	return sizeBytes
}

// GetTimeZone returns the zone of times whose type names none, or the empty string for UTC.
func (s *Settings) GetTimeZone() string {
	if strings.EqualFold(s.SessionTimeZone, "UTC") || s.SessionTimeZone == "Etc/UTC" {
		return ""
	}
	return s.SessionTimeZone
}

// AllowsDeduplication reports whether a table may recognize an insert without a token by its content.
func (s *Settings) AllowsDeduplication(isAsynchronous bool) bool {
	if s.DeduplicateInsert != "backward_compatible_choice" {
		return s.DeduplicateInsert == "enable"
	}
	return s.InsertDeduplicate && (!isAsynchronous || s.AsyncInsertDeduplicate)
}

// Description is one row of system.settings.
type Description struct {
	Name, Type, Value, Default, Text string
}

// List describes every accepted setting, ordered by name.
func (s *Settings) List() []Description {
	descriptions := make([]Description, 0, len(definitions))
	for _, name := range slices.Sorted(maps.Keys(definitions)) {
		definition := definitions[name]
		value := definition.defaultValue
		if definition.get != nil {
			value = definition.get(s)
		}
		text := cmp.Or(strings.TrimSpace(definition.text), "Accepted for compatibility. It has no effect.")
		descriptions = append(descriptions, Description{name, definition.typeName, value, definition.defaultValue, text})
	}
	return descriptions
}
