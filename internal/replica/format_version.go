package replica

import "lodestone.example/lodestone.git/internal/foundation/clusterformat"

// GetFormatVersion returns the cluster format version that this node may write.
func (h *Host) GetFormatVersion() clusterformat.Version { return clusterformat.Current }
