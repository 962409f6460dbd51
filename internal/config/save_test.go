package config

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// A write in place would change the hard link, and would leave an empty file after a power loss.
func TestGeneratedFilesAreReplacedAtomically(t *testing.T) {
	cluster := New(t.TempDir())
	cluster.EtcdEndpoints = []string{"https://127.0.0.1:2379"}
	for index := range 3 {
		node := cluster.AppendNode(LoopbackHost)
		node.HTTPPort, node.NativePort, node.PeerPort = 1+index, 11+index, 21+index
	}
	generateFiles := func() {
		require.NoError(t, errors.Join(cluster.GenerateCertificates(), cluster.GenerateUsers()))
		_, err := cluster.Save()
		require.NoError(t, err)
	}
	readFile := func(path string, expectedMode os.FileMode) []byte {
		data, readErr := os.ReadFile(path)
		info, statErr := os.Stat(path)
		require.NoError(t, errors.Join(readErr, statErr))
		if info.Mode() != expectedMode {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode(), expectedMode)
		}
		return data
	}
	generateFiles()
	contents := map[string][]byte{}
	for _, name := range []string{FileName, AuthorityKeyFileName, "member.key", "admin.password"} {
		path := cluster.ResolvePath(name)
		contents[path] = readFile(path, 0o600)
		require.NoError(t, errors.Join(os.Chmod(path, 0o640), os.Link(path, path+".old"), os.Rename(path, path+".target"), os.Symlink(path+".target", path)))
	}
	generateFiles()
	for path, content := range contents {
		if !bytes.Equal(readFile(path+".old", 0o640), content) || bytes.Equal(readFile(path+".target", 0o640), content) {
			t.Errorf("the target of %s was not replaced by a new file", path)
		}
	}
}
