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

// ExcludePreviousRelease makes every earlier release refuse the data directory. It precedes the finalization of an upgrade.
func (h *Host) ExcludePreviousRelease() error {
	h.format.mutex.Lock()
	defer h.format.mutex.Unlock()
	return h.storeFormatVersion(clusterformat.Current)
}

// RaiseFormatVersion adopts a version that the catalog has committed, unless the node has a higher one. That takes effect
// even if it cannot be stored, because the other nodes already depend on it.
func (h *Host) RaiseFormatVersion(version clusterformat.Version) error {
	if version <= clusterformat.Version3 {
		return nil
	}
	h.format.mutex.Lock()
	defer h.format.mutex.Unlock()
	version = max(version, h.GetFormatVersion())
	// Calls with earlier releases end before this node can send a field that they would ignore.
	h.config.PeerClient.ExcludeReleasesBefore(version)
	h.config.PeerServer.ExcludeReleasesBefore(version)
	h.format.version.Store(uint32(version))
	return h.storeFormatVersion(version)
}

// storeFormatVersion updates identity.json, so that the releases before that of minVersion refuse it. The caller holds h.format.mutex.
func (h *Host) storeFormatVersion(minVersion clusterformat.Version) error {
	updated := h.format.stored
	updated.FormatVersion = max(updated.FormatVersion, getDirectoryVersion(minVersion))
	updated.ClusterFormatVersion = clusterformat.Version(h.format.version.Load())
	if updated == h.format.stored {
		return nil
	}
	if err := durable.WriteJSON(h.config.FS, h.getPath(identityFile), updated); err != nil {
		return err
	}
	h.format.stored = updated
	return nil
}
