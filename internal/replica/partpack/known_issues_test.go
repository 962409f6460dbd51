package partpack

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/storage/part"
)

// CRASH-302. A replica cannot start unless it can list its parts.
func TestExpectedFailureUnreadablePackFailsListing(t *testing.T) {
	base := vfs.NewMem()
	createActivePack(t, base)
	f := openFixture(t, errorfs.Wrap(base, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".pack") {
			return syscall.EIO
		}
		return nil
	})))
	if names, err := f.List("/parts"); !errors.Is(err, syscall.EIO) || errors.Is(err, part.ErrCorrupt) {
		t.Errorf("names %q and error %v, expected an EIO that is not classified as corruption", names, err)
	}
}
