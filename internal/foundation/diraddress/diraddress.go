// Package diraddress binds a data directory to the peer address of its process.
//
// A copy of a directory has every ID of the original, so only the address tells the two apart. The address is the text
// in the cluster file: a host name can resolve to another IP address without a move. The directory's path is no part
// of it, because two processes with one address cannot both be reached.
package diraddress

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

// FileName is the name of the record in the directory.
const FileName = "address.json"

// ErrRelocated means that a directory has been used at another address.
var ErrRelocated = errors.New("the data directory was moved or copied")

type record struct {
	PeerAddress string `json:"peer_address"`
}

// Bind records peerAddress in a directory without a record. Otherwise it returns ErrRelocated if the record differs.
func Bind(filesystem vfs.FS, directory, peerAddress string) error {
	var recorded record
	err := durable.ReadJSON(filesystem, filesystem.PathJoin(directory, FileName), &recorded)
	if errors.Is(err, fs.ErrNotExist) {
		return Replace(filesystem, directory, peerAddress)
	}
	if err == nil && !strings.EqualFold(recorded.PeerAddress, peerAddress) {
		return fmt.Errorf("%w: %s belongs to the peer address %s, and the cluster file has %s", ErrRelocated, directory, recorded.PeerAddress, peerAddress)
	}
	return err
}

// Replace records peerAddress, whatever the directory has.
func Replace(filesystem vfs.FS, directory, peerAddress string) error {
	return durable.WriteJSON(filesystem, filesystem.PathJoin(directory, FileName), record{peerAddress})
}
