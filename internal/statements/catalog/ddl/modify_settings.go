package ddl

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// readOnlySettings cannot change in ClickHouse either.
var readOnlySettings = []string{"enable_mixed_granularity_parts", "index_granularity", "index_granularity_bytes"}

// modifySettings applies MODIFY SETTING or RESET SETTING to table, which the caller owns. It reports whether anything changed.
func modifySettings(table *schema.Table, command sql.AlterCommand) (bool, error) {
	previous, assigned := *table, map[string]string{}
	table.Settings = map[string]string{}
	maps.Copy(table.Settings, previous.Settings)
	for _, setting := range command.Settings {
		value, isSet := table.Settings[setting.Name]
		switch {
		case !slices.Contains(tableSettings, setting.Name):
			return false, newUnknownSettingError(setting.Name)
		case slices.Contains(readOnlySettings, setting.Name) && (command.Kind == sql.ResetSetting && isSet || command.Kind == sql.ModifySetting && value != setting.Value):
			return false, errcode.New(errcode.ReadonlySetting, "the table setting %s cannot be changed", setting.Name)
		case command.Kind == sql.ResetSetting || setting.Value == "DEFAULT":
			delete(table.Settings, setting.Name)
		default:
			table.Settings[setting.Name], assigned[setting.Name] = setting.Value, setting.Value
		}
	}
	if err := cmp.Or(checkTableSettings(assigned), checkWindowSettings(assigned)); err != nil {
		return false, err
	}
	switch deduplication := &table.Deduplication; {
	case hasContentWindow(table) && !hasContentWindow(&previous):
		deduplication.HasAddedWindow = true
	case !hasContentWindow(table) && hasContentWindow(&previous) && !deduplication.HasAddedWindow:
		return false, errcode.New(errcode.NotImplemented, "%s cannot disable the deduplication window that the table was created with, because the retry of an "+
			"insert with an insert_fallback_token would be stored again; set insert_deduplicate = 0 in the inserts", command.Kind)
	}
	if _, isAssigned := assigned[wholePartsSetting]; table.TTL != "" && (isAssigned || DropsOnlyWholeParts(table) != DropsOnlyWholeParts(&previous)) {
		if table.TTLFunctionVersion == 0 && !DropsOnlyWholeParts(table) {
			return false, errcode.New(errcode.NotImplemented, "a TTL from before cluster format version 4 drops only whole parts; run MODIFY TTL before changing %s", wholePartsSetting)
		}
		table.ExpiresRows = !DropsOnlyWholeParts(table)
	}
	return !maps.Equal(table.Settings, previous.Settings), nil
}

func hasSameWindow(a, b *schema.Table) bool {
	seconds, insertCount := a.GetDeduplicationWindow()
	otherSeconds, otherInsertCount := b.GetDeduplicationWindow()
	return seconds == otherSeconds && insertCount == otherInsertCount
}
