// Package timezone gives every node the same time zones, whatever files its host has. The package time/tzdata cannot, because
// time.LoadLocation prefers those files.
//
// zoneinfo.zip is lib/time/zoneinfo.zip of the Go distribution, with release 2025c of the IANA database, which is in the public domain.
package timezone

import (
	"archive/zip"
	_ "embed" // For archiveData.
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"
)

//go:embed zoneinfo.zip
var archiveData string

var openArchive = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(archiveData), int64(len(archiveData)))
})

func loadEmbedded(name string) (*time.Location, error) {
	archive, err := openArchive()
	if err != nil {
		return nil, fmt.Errorf("open the embedded time zones: %w", err)
	}
	data, err := fs.ReadFile(archive, name)
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData(name, data)
}

// IsEmbedded reports whether every node has the zone. An empty name is UTC.
func IsEmbedded(name string) bool {
	if name == "" {
		return true
	}
	_, err := loadEmbedded(name)
	return err == nil
}

// Load returns the embedded zone with the given name, or else that of the host, which an existing table can use.
func Load(name string) (*time.Location, error) {
	if location, err := loadEmbedded(name); err == nil {
		return location, nil
	}
	return time.LoadLocation(name)
}
