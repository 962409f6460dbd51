package config

import (
	"fmt"
	"net/url"
	"strings"
)

// BackupDestination is a location that BACKUP and RESTORE may use: a Directory, or an S3 URL with the fields after it.
type BackupDestination struct {
	Name     string `toml:"name"`
	ReadOnly bool   `toml:"read_only,omitempty"`
	// Directory must be the same file system on all nodes.
	Directory       string `toml:"directory,omitempty"`
	URL             string `toml:"url,omitempty"`
	Region          string `toml:"region,omitempty"`
	AccessKeyID     string `toml:"access_key_id,omitempty"`
	SecretAccessKey string `toml:"secret_access_key,omitempty"`
}

// checkBackupDestinations shows no URL and no key in its messages.
func (v *validator) checkBackupDestinations(destinations []BackupDestination) {
	for index, destination := range destinations {
		key := fmt.Sprintf("backup_destinations[%d]", index)
		v.checkName(key+".name", destination.Name)
		v.checkUnique(key+".name", "backup destination "+destination.Name)
		if destination.URL == "" {
			v.checkCondition(destination.Directory != "", key, "needs directory or url")
			v.checkCondition(destination.Region+destination.AccessKeyID+destination.SecretAccessKey == "", key, "region and keys need url")
			continue
		}
		v.checkCondition(destination.Directory == "", key+".directory", "cannot be combined with url")
		v.checkCondition(destination.Region != "", key+".region", "is required with url")
		v.checkCondition(destination.AccessKeyID != "", key+".access_key_id", "is required with url")
		v.checkCondition(destination.SecretAccessKey != "", key+".secret_access_key", "is required with url")
		address, err := url.Parse(destination.URL)
		isValid := err == nil && address.Hostname() != "" && !strings.ContainsAny(destination.URL, "@?#") && strings.Trim(address.Path, "/") != "" &&
			(address.Scheme == "https" || address.Scheme == "http")
		v.checkCondition(isValid, key+".url", "expected https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, without credentials or a query")
	}
}
