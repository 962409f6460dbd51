package schema

import (
	"strconv"
	"strings"
)

// The engines of stored tables. Both are replicated. They differ in the deduplication of inserts without a token.
const (
	MergeTree           = "MergeTree"
	ReplicatedMergeTree = "ReplicatedMergeTree"
)

// The table settings that bound that deduplication. As in ClickHouse, each applies to one engine, and 0 disables it.
const (
	NonReplicatedWindowSetting     = "non_replicated_deduplication_window"
	ReplicatedWindowSetting        = "replicated_deduplication_window"
	ReplicatedWindowSecondsSetting = "replicated_deduplication_window_seconds"
)

// defaultWindowSeconds is ClickHouse's. There is no default insert count, because draining a backlog would exceed it.
const defaultWindowSeconds = 3600

// MaxEarlierDefinitionCount limits Deduplication.EarlierColumns, because an insert computes the defaults of each element.
const MaxEarlierDefinitionCount = 16

// Deduplication holds what a table needs, besides its engine and settings, to recognize the retry of an insert.
type Deduplication struct {
	// FollowsEngine is false for a table that was created before the engines differed. Such a table is a
	// ReplicatedMergeTree that identifies every insert without a token by its supplied values.
	FollowsEngine bool `json:"follows_engine,omitempty"`
	// FirstAddedColumnID is the ID of the first column that ADD COLUMN created, or 0.
	FirstAddedColumnID ColumnID `json:"first_added_column_id,omitempty"`
	// DroppedColumns has the ID, name and type of dropped columns, in the order of the drops. A retry can still supply them.
	DroppedColumns []Column `json:"dropped_columns,omitempty"`
	// HasDroppedSessionDefault says that a dropped column had a default such as currentUser(), whose value selected shards.
	HasDroppedSessionDefault bool `json:"has_dropped_session_default,omitempty"`
	// EarlierColumns has one element for each ALTER that dropped a default such as now(), or one that derives from it: all columns
	// with such a default before that ALTER, and the columns that they read.
	EarlierColumns [][]Column `json:"earlier_columns,omitempty"`
	// DigestKeyID is the ComputeDigestKeyID of the catalog's key when the table was created, or 0 before cluster format version 4.
	DigestKeyID uint32 `json:"digest_key_id,omitempty"`
	// HasRedefinedColumns says that a column has had another name or type, with which the same input can have had other values.
	HasRedefinedColumns bool `json:"has_redefined_columns,omitempty"`
	// HasAddedWindow says that MODIFY SETTING gave the table its deduplication window. An insert_fallback_token then still replaces the
	// content of its insert, as it did in an attempt from before that statement.
	HasAddedWindow bool `json:"has_added_window,omitempty"`
	// ViewScopes has those of the present and the dropped views of Null tables that write to the table, from cluster format version 5.
	ViewScopes []ViewScope `json:"view_scopes,omitempty"`
}

// HasChangedColumns reports whether an ALTER has added, dropped or redefined a column that an insert can supply.
func (d *Deduplication) HasChangedColumns() bool {
	return d.FirstAddedColumnID != 0 || len(d.DroppedColumns) > 0 || d.HasRedefinedColumns
}

// GetEngine returns the engine whose behavior the table has, with the declared arguments.
func (t *Table) GetEngine() string {
	if !t.Deduplication.FollowsEngine && strings.HasPrefix(t.Engine, MergeTree) {
		return ReplicatedMergeTree
	}
	return t.Engine
}

// GetDeduplicationWindow returns for how many seconds and later inserts an insert without a token is remembered.
// A bound of 0 does not apply. If both are 0, the table does not deduplicate such inserts.
func (t *Table) GetDeduplicationWindow() (seconds, insertCount uint64) {
	getSetting := func(name string) (value uint64, isSet bool) {
		value, err := strconv.ParseUint(t.Settings[name], 10, 64)
		return value, err == nil
	}
	if t.Replacing != nil { // An insert can return a key to its earlier values, and a repeated row changes no result.
		return 0, 0
	}
	if !strings.HasPrefix(t.GetEngine(), ReplicatedPrefix) {
		insertCount, _ = getSetting(NonReplicatedWindowSetting)
		return 0, insertCount
	}
	seconds, hasSeconds := getSetting(ReplicatedWindowSecondsSetting)
	if !hasSeconds {
		seconds = defaultWindowSeconds
	}
	insertCount, hasCount := getSetting(ReplicatedWindowSetting)
	if seconds == 0 || hasCount && insertCount == 0 {
		return 0, 0
	}
	return seconds, insertCount
}
