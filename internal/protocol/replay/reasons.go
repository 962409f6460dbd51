package replay

import (
	"maps"
	"slices"
	"strings"
)

// Reason says why salvage has not written an insert. It is stored in the name of a file in the detached directory.
type Reason string

// The reasons of files that are kept, but need no decision.
const (
	Dropped    Reason = "dropped"    // DDL has dropped the rows.
	Unsaved    Reason = "unsaved"    // The log proves that the insert was never acknowledged.
	Discarded  Reason = "discarded"  // An operator has given the rows up.
	Superseded Reason = "superseded" // The producer has sent all offsets of the batch again, with other boundaries.
)

// The reasons for which an insert is held. GetDescription explains each.
const (
	Unlogged   Reason = "unlogged"
	Incomplete Reason = "incomplete"
	Detached   Reason = "detached"
	Retried    Reason = "retried"
	Unmatched  Reason = "unmatched"
	Expired    Reason = "expired"
	Undated    Reason = "undated"
	Counted    Reason = "counted"
	Uncounted  Reason = "uncounted"
	Archive    Reason = "archive"
	Moved      Reason = "moved"
	Deleted    Reason = "deleted"
	Reappeared Reason = "reappeared"
	Equal      Reason = "equal"
	Conflict   Reason = "conflict"
	Overlap    Reason = "overlap"
	Misplaced  Reason = "misplaced"
	Paused     Reason = "paused"
	Schema     Reason = "schema"
	Broken     Reason = "broken"
)

var holdDescriptions = map[Reason]string{
	Unlogged:   "it was only staged, so it can have been saved or refused",
	Incomplete: "some of its partitions have only a staged copy, or none; if they have none, a replay publishes only a part of it",
	Detached:   "one of its partitions was detached; a replay needs ATTACH PARTITION first",
	Retried:    "a later drop can have removed a retry of it",
	Unmatched:  "it has no token and precedes the drop of a default such as now(), so the table can have its retry under another ID",
	Expired:    "its rows can have expired under an earlier TTL",
	Undated:    "the catalog cannot tell whether its rows were dropped",
	Counted:    "the materialized views of its table can have its rows already; if they have, replay it with --skip-views",
	Uncounted:  "a drop or a DELETE has followed it, but the materialized views of its table lack its rows; a replay returns all but the deleted ones to both",
	Archive:    "it can be an archive of a materialized view, which can have counted the same inserts again since; compare the table with the source of the view",
	Moved:      "ADD SHARDS has moved its token, so another shard can have it too; a replay looks there first",
	Deleted:    "it precedes a DELETE whose condition has been erased, so a replay can return deleted rows; repeat the DELETE afterwards",
	Reappeared: "an operator has discarded another copy of it, or it precedes a discard whose record is lost",
	Equal:      "the table has an insert with the same values, which can be its retry; if there were two, send one again with a new token",
	Conflict:   "the table has its token with other values, or only a part of it in other partitions; send the absent rows with a new token",
	Overlap:    "its stream has consumed some of its offsets, possibly with other batches; a replay needs all to be consumed, and none to have rows in the table",
	Misplaced:  "its stream has moved to another shard, to which the producer has to send its offsets",
	Paused:     "the streams were paused after --abandon-ddl; a replay needs ALTER TABLE ... RESUME STREAMS first",
	Schema:     "the file does not fit the table; send its inserts again",
	Broken:     "the file is corrupt; send its inserts again",
}

// IsHeld reports whether an operator has to decide.
func (r Reason) IsHeld() bool { return holdDescriptions[r] != "" }

// Join returns the reason of a file that has inserts with both reasons, of which one can be empty.
func (r Reason) Join(other Reason) Reason {
	if r == "" || !r.IsHeld() && other.IsHeld() {
		return other
	}
	return r
}

// GetDescription explains a reason for which an insert is held.
func (r Reason) GetDescription() string { return holdDescriptions[r] }

// ReasonList has all reasons for which one insert is held, with commas between them.
type ReasonList string

// MakeReasonList returns reasons in their order.
func MakeReasonList(reasons ...Reason) (list ReasonList) {
	for _, reason := range reasons {
		list += "," + ReasonList(reason)
	}
	return list[min(len(list), 1):]
}

// Split is the inverse of MakeReasonList.
func (l ReasonList) Split() (reasons []Reason) {
	for _, name := range strings.FieldsFunc(string(l), func(character rune) bool { return character == ',' }) {
		reasons = append(reasons, Reason(name))
	}
	return reasons
}

// Includes reports whether l has each reason of other.
func (l ReasonList) Includes(other ReasonList) bool {
	reasons := l.Split()
	return !slices.ContainsFunc(other.Split(), func(reason Reason) bool { return !slices.Contains(reasons, reason) })
}

// MergeLoggedCopy returns the reasons of a staged copy of an insert, given those of a copy that was logged.
func (l ReasonList) MergeLoggedCopy(logged ReasonList) ReasonList {
	reasons := logged.Split()
	for _, reason := range l.Split() {
		if reason != Unlogged && !slices.Contains(reasons, reason) {
			reasons = append(reasons, reason)
		}
	}
	return MakeReasonList(reasons...)
}

// ListHoldReasons returns the reasons for which an insert can be held, sorted.
func ListHoldReasons() []Reason { return slices.Sorted(maps.Keys(holdDescriptions)) }
