package part

import "io"

// IsVersion1Or2 reports whether the part in r has one of those format versions. It checks only the footer.
func IsVersion1Or2(r io.ReaderAt, path string, sizeBytes int64) (bool, error) {
	f, err := source{r, path}.readFooter(sizeBytes)
	return err == nil && (f.isVersion1 || f.isVersion2), err
}
