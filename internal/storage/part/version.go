package part

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsVersion1Or2 reports whether the part in r has one of those format versions. It checks only the footer.
func IsVersion1Or2(r io.ReaderAt, path string, sizeBytes int64) (bool, error) {
	f, err := source{r, path}.readFooter(sizeBytes)
	return err == nil && (f.isVersion1 || f.isVersion2), err
}

// IsFileVersion1Or2 is IsVersion1Or2 for the file at path.
func IsFileVersion1Or2(filesystem vfs.FS, path string) (bool, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	return IsVersion1Or2(file, path, info.Size())
}
