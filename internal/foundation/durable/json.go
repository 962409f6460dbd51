package durable

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadJSON refuses a field that value lacks.
func ReadJSON(filesystem vfs.FS, path string, value any) error {
	file, err := filesystem.Open(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	if err := errors.Join(decoder.Decode(value), file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// WriteJSON replaces the file at path atomically and durably.
func WriteJSON(filesystem vfs.FS, path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFile(filesystem, path, append(data, '\n'))
}
