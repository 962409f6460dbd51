package replica

import (
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
)

// formatState holds the cluster format version of a node.
type formatState struct {
	version atomic.Uint32 // A clusterformat.Version. It is ahead of stored while the disk fails.

	mutex  sync.Mutex // Guards stored, and is held while it is written.
	stored identity
}

// GetFormatVersion returns the cluster format version that this node may write.
func (h *Host) GetFormatVersion() clusterformat.Version {
	return max(clusterformat.Version3, clusterformat.Version(h.format.version.Load()))
}

// ExcludePreviousRelease makes the previous release refuse the data directory. It precedes the finalization of an upgrade.
func (h *Host) ExcludePreviousRelease() error {
	h.format.mutex.Lock()
	defer h.format.mutex.Unlock()
	return h.storeFormatVersion()
}

// RaiseFormatVersion adopts a version that the catalog has committed, unless the node has a higher one. That takes effect
// even if it cannot be stored, because the other nodes already depend on it.
func (h *Host) RaiseFormatVersion(version clusterformat.Version) error {
	if version <= clusterformat.Version3 {
		return nil
	}
	h.format.mutex.Lock()
	defer h.format.mutex.Unlock()
	h.format.version.Store(uint32(max(version, h.GetFormatVersion())))
	h.config.PeerClient.ExcludePreviousRelease()
	h.config.PeerServer.ExcludePreviousRelease()
	return h.storeFormatVersion()
}

// storeFormatVersion updates identity.json. The caller holds h.format.mutex.
func (h *Host) storeFormatVersion() error {
	updated := h.format.stored
	updated.FormatVersion, updated.ClusterFormatVersion = directoryVersion, clusterformat.Version(h.format.version.Load())
	if updated == h.format.stored {
		return nil
	}
	if err := durable.WriteJSON(h.config.FS, h.getPath(identityFile), updated); err != nil {
		return err
	}
	h.format.stored = updated
	return nil
}
