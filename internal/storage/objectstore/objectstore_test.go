package objectstore

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// LOSS-921. A dangling link is absent for a check and present for a rename, like an object that another writer stores between the two.
func TestExclusiveWriteReplacesNoObject(t *testing.T) {
	store, err := New(Config{Name: "directory", Directory: t.TempDir()})
	require.NoError(t, err)
	writeText := func(key, text string) error {
		return store.Write(t.Context(), key, true, func(output io.Writer) error {
			_, err := io.WriteString(output, text)
			return err
		})
	}
	require.NoError(t, writeText("path/stored", "first"))
	require.NoError(t, os.Symlink("absent", filepath.Join(store.Directory, "path/late")))
	for _, key := range []string{"path/stored", "path/late"} {
		if err := writeText(key, "second"); !errors.Is(err, ErrExists) {
			t.Errorf("key %s: error %v, expected ErrExists", key, err)
		}
	}
	content, err := os.ReadFile(filepath.Join(store.Directory, "path/stored"))
	require.NoError(t, err)
	keys, err := store.List(t.Context(), "path/")
	require.NoError(t, err)
	if string(content) != "first" || !slices.Equal(keys, []string{"path/late", "path/stored"}) {
		t.Errorf("the content is %q and the keys are %v, expected the first text and no temporary file", content, keys)
	}
}
