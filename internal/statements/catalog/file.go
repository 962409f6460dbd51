package catalog

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// fileName names the persisted copy, which holds the records in the form of manifest.EncodeValue.
const fileName = "catalog"

// readFile returns the persisted records, or none if there is no file.
func readFile(fs vfs.FS, directory string) (ddl.Records, error) {
	file, err := fs.Open(fs.PathJoin(directory, fileName))
	if errors.Is(err, os.ErrNotExist) {
		return ddl.Records{}, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	var records ddl.Records
	if err := manifest.DecodeValue(content, &records); err != nil {
		return nil, err
	}
	return records, nil
}

// writeFile replaces the persisted records atomically and durably.
func writeFile(fs vfs.FS, directory string, records ddl.Records) error {
	return durable.WriteFile(fs, fs.PathJoin(directory, fileName), manifest.EncodeValue(records))
}
