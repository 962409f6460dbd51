package backup

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

// pathPattern excludes an element that begins with a dot, so a path can neither leave its destination nor name one of its own objects.
var pathPattern = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.:=+ -]*(/[\pL\pN_][\pL\pN_.:=+ -]*)*$`)

const maximumPathBytes = 250

// location is the directory of one backup.
type location struct {
	store *objectstore.Store
	path  string
}

func (l location) String() string {
	return fmt.Sprintf("Disk(%s, %s)", sql.QuoteString(l.store.Name), sql.QuoteString(l.path))
}

func (l location) getKey(name string) string { return l.path + "/" + name }

func (s *Service) findDestination(name string) (*objectstore.Store, error) {
	if index := slices.IndexFunc(s.Destinations, func(store *objectstore.Store) bool { return store.Name == name }); index >= 0 {
		return s.Destinations[index], nil
	}
	return nil, errcode.New(errcode.BadArguments, "backup_destinations in the cluster file of node %s has no entry with the name %.100q", s.NodeName, name)
}

// DescribeLocation returns a location as Disk('name', 'path'), which has no secret.
func (s *Service) DescribeLocation(named sql.BackupLocation) (string, error) {
	resolved, err := s.resolveLocation(named)
	if err != nil {
		return "", err
	}
	return resolved.String(), nil
}

// resolveLocation selects the destination with the longest root. A relative path of File is in the first directory.
func (s *Service) resolveLocation(named sql.BackupLocation) (resolved location, err error) {
	path := strings.TrimRight(named.Path, "/")
	if named.Engine == sql.DiskBackupEngine {
		resolved.path = path
		resolved.store, err = s.findDestination(named.DiskName)
	}
	for _, store := range s.Destinations {
		root := map[sql.BackupEngine]string{sql.FileBackupEngine: store.Directory, sql.S3BackupEngine: store.URL}[named.Engine]
		relative, isInside := strings.CutPrefix(path, strings.TrimSuffix(root, "/")+"/")
		isInside = isInside || named.Engine == sql.FileBackupEngine && !filepath.IsAbs(path)
		if root != "" && isInside && (resolved.store == nil || len(relative) < len(resolved.path)) {
			resolved = location{store, relative}
		}
	}
	switch {
	case err != nil:
	case resolved.store == nil:
		err = errcode.New(errcode.BadArguments, "the argument of %s is below no entry of backup_destinations in the cluster file of node %s", named.Engine, s.NodeName)
	case !pathPattern.MatchString(resolved.path) || len(resolved.path) > maximumPathBytes:
		err = errcode.New(errcode.BadArguments, "the path of a backup within its destination must have at most %d bytes of letters, digits, spaces and _.:=+-/, "+
			"and each of its names must begin with a letter, a digit or _", maximumPathBytes)
	case slices.Contains([]string{".zip", ".zipx", ".tar", ".gz", ".tgz", ".bz2", ".xz", ".zst", ".tzst", ".lzma"}, filepath.Ext(resolved.path)):
		err = errcode.New(errcode.NotImplemented, "a backup in an archive is not supported; name a directory, without %s", filepath.Ext(resolved.path))
	}
	return resolved, err
}
