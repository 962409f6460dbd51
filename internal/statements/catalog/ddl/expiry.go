package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// The interval between the expiries of a table. Each adds two entries to the catalog, so merge_with_ttl_timeout has a lower bound.
const (
	defaultExpirySeconds = 4 * 60 * 60
	minimumExpirySeconds = 10 * 60
)

// maximumDefinitionBytesWithDeletes leaves room for other DDL below maximumChangeBytes.
const maximumDefinitionBytesWithDeletes = 800 << 10

const wholePartsSetting = "ttl_only_drop_parts"

// ExpireRows is a statement that begins a delete of the rows that have expired at UnixTime. Its plan is empty if the TTL removes no single rows.
type ExpireRows struct {
	sql.Options
	TableUUID   string
	PartitionID string // Empty means all.
	UnixTime    int64
	// IsPeriodic makes the plan empty unless IsExpiryDue holds, and the table still has its TTL of ExaminedVersion. The leader has
	// dropped the parts that have expired as a whole only under that one, and an expiry would leave their inserts in the table.
	IsPeriodic      bool
	ExaminedVersion uint64
}

// DropsOnlyWholeParts reports whether ttl_only_drop_parts is set.
func DropsOnlyWholeParts(table *schema.Table) bool {
	value := table.Settings[wholePartsSetting]
	return value == "1" || strings.EqualFold(value, "true")
}

func checkTTLSettings(values map[string]string) error {
	if value, isSet := values[wholePartsSetting]; isSet && !slices.Contains([]string{"0", "1", "false", "true"}, strings.ToLower(value)) {
		return errcode.New(errcode.BadArguments, "ttl_only_drop_parts = %.100s is not 0 or 1", value)
	}
	if value, isSet := values["merge_with_ttl_timeout"]; isSet {
		if _, err := strconv.ParseUint(value, 10, 63); err != nil {
			return errcode.New(errcode.BadArguments, "merge_with_ttl_timeout = %.100s is not a number of seconds", value)
		}
	}
	return nil
}

// isIgnoredTTLSetting reports whether the setting name is ttl_only_drop_parts = 0 in a table that expires no single rows.
// checkRowExpiry would refuse a copy of such a table that kept it.
func isIgnoredTTLSetting(table *schema.Table, name string) bool {
	return name == wholePartsSetting && !DropsOnlyWholeParts(table) && !table.ExpiresRows
}

// checkRowExpiry refuses a new table that asks for the expiry of single rows before the catalog can record it.
func (p *planner) checkRowExpiry(table *schema.Table) error {
	if _, isSet := table.Settings[wholePartsSetting]; !isSet || DropsOnlyWholeParts(table) {
		return nil
	}
	return p.FormatVersion.Get().Require(clusterformat.Version4, "ttl_only_drop_parts = 0")
}

// IsExpiryDue reports whether the TTL removes single rows, and has not done so within merge_with_ttl_timeout before the Unix time nowSeconds.
func (t *Table) IsExpiryDue(nowSeconds int64) bool {
	definition := t.Definition
	if !definition.ExpiresRows || t.IsTTLSuspended {
		return false
	}
	intervalSeconds, err := strconv.ParseInt(definition.Settings["merge_with_ttl_timeout"], 10, 64)
	if err != nil {
		intervalSeconds = defaultExpirySeconds
	}
	for _, d := range slices.Backward(t.Deletes) {
		if d.Expiry != nil && d.PartitionID == "" {
			// A later time is that of a wrong clock.
			return d.Version < t.TTLReplacedAt || max(nowSeconds-d.UnixTime, d.UnixTime-nowSeconds) >= max(intervalSeconds, minimumExpirySeconds)
		}
	}
	return true
}

func (p *planner) expireRows(statement *ExpireRows) error {
	table := p.state.FindTableByUUID(statement.TableUUID)
	if table == nil || !table.Definition.ExpiresRows || statement.IsPeriodic && (!table.IsExpiryDue(statement.UnixTime) || statement.ExaminedVersion < table.TTLReplacedAt) {
		return nil
	}
	definition := table.Definition
	if table.IsTTLSuspended {
		return errcode.NewPermanent(errcode.Unfinished, "the TTL of %s is suspended since --abandon-ddl; MODIFY TTL resumes it", GetName(definition))
	}
	if table.areMergesStopped() { // The statement can have returned since the leader looked.
		return errcode.NewPermanent(errcode.Unfinished, "SYSTEM STOP MERGES has stopped the TTL of %s", GetName(definition))
	}
	compiled, err := layout.Get(definition)
	if err := cmp.Or(err, checkPendingDeletes(definition)); err != nil {
		return err
	}
	added := schema.Delete{
		Version: table.getLastUsedVersion() + 1, PartitionID: statement.PartitionID, ColumnIDs: compiled.ListRequiredTTLColumns(), UnixTime: statement.UnixTime,
		Expiry: &schema.Expiry{TTL: definition.TTL, FunctionVersion: definition.TTLFunctionVersion, DetachVersions: table.listDetachVersions()},
	}
	added = omitOtherDetachVersions(added)
	for _, rollup := range definition.Rollups {
		if definition.IsRollupSource() {
			added.Expiry.EndVersion = min(deletion.GetEndVersion(added), max(rollup.ArchivedVersion, 1))
		}
	}
	if err := checkDefinitionSize(definition, added); err != nil {
		return err
	}
	p.awaitTable(table)
	p.change.Delete = &DeleteChange{TableUUID: definition.UUID, Version: added.Version, Added: &added}
	p.describeEffect("ALTER TABLE %s MATERIALIZE TTL", GetName(definition))
	return nil
}

// areMergesStopped reports whether SYSTEM STOP MERGES holds for the whole table.
func (t *Table) areMergesStopped() bool {
	for _, operation := range slices.Backward(t.Operations) {
		if operation.Partition == "" && (operation.Kind == manifest.StopMerges || operation.Kind == manifest.StartMerges) {
			return operation.Kind == manifest.StopMerges
		}
	}
	return false
}

// omitOtherDetachVersions returns d without the DetachVersions of the partitions that it does not affect.
func omitOtherDetachVersions(d schema.Delete) schema.Delete {
	if d.Expiry == nil || d.PartitionID == "" || d.Expiry.DetachVersions == nil {
		return d
	}
	all := d.Expiry.DetachVersions
	d.Expiry = new(*d.Expiry)
	d.Expiry.DetachVersions = schema.DetachVersions{d.PartitionID: all.Get(d.PartitionID)}
	if version, isListed := all[""]; isListed {
		d.Expiry.DetachVersions[""] = version
	}
	return d
}

// encodeLoggedDefinition returns the definition for the log of a shard. Format 4 gave each expiry the versions of all detached
// partitions, and so could leave a definition that no log entry holds.
func encodeLoggedDefinition(table *schema.Table) []byte {
	logged := *table
	if logged.Deletes.Pending != nil {
		logged.Deletes.Pending = column.MapSlice(logged.Deletes.Pending, omitOtherDetachVersions)
	}
	return encodeJSON(&logged)
}

// checkDefinitionSize refuses a delete with which the shards could not log the definition. They would then refuse all reads and inserts,
// and the deletes could never finish.
func checkDefinitionSize(table *schema.Table, added schema.Delete) error {
	changed := *table
	changed.Deletes.Pending = deletion.AppendDelete(table.Deletes.Pending, added)
	sizeBytes := len(encodeLoggedDefinition(&changed))
	switch {
	case sizeBytes <= maximumDefinitionBytesWithDeletes:
		return nil
	case table.Deletes.Pending == nil:
		return errcode.NewPermanent(errcode.BadArguments, "the definition of table %s would have %d bytes, and the limit is %d; an expiry lists the detached partitions, so attach some",
			GetName(table), sizeBytes, maximumDefinitionBytesWithDeletes)
	}
	return errcode.New(errcode.TooManyParts, "the definition of table %s would have %d bytes with its unfinished deletes, and the limit is %d; system.mutations says what they wait for",
		GetName(table), sizeBytes, maximumDefinitionBytesWithDeletes)
}

func isDetachOrAttach(operation manifest.PartitionOperation) bool {
	return operation.Kind == manifest.DetachPartition || operation.Kind == manifest.AttachPartition
}

// listDetachVersions returns schema.Expiry.DetachVersions.
func (t *Table) listDetachVersions() map[string]uint64 {
	versions, attachVersions := map[string]uint64{}, map[string]uint64{}
	for _, operation := range t.Operations {
		if !isDetachOrAttach(operation) {
			continue
		}
		if operation.Partition == "" {
			clear(versions)
		}
		if versions[operation.Partition] = operation.Version; operation.Kind == manifest.AttachPartition {
			versions[operation.Partition], attachVersions[operation.Partition] = 0, operation.Version
		}
	}
	for _, rows := range t.DetachedRows {
		for _, detached := range rows.Ranges {
			if id := detached.Partition; max(attachVersions[id], attachVersions[""]) <= rows.Version {
				versions[id] = max(versions[id], versions[""], rows.Version+1)
			}
		}
	}
	if versions[""] == 0 {
		maps.DeleteFunc(versions, func(_ string, version uint64) bool { return version == 0 })
	}
	if len(versions) == 0 {
		return nil
	}
	return versions
}
