// Package clusterformat defines the cluster format version, which decides what a node may store and send.
//
// During a rolling upgrade, nodes of the previous release run beside this one, and any node can be rolled back. The
// previous release stops at an unknown stored field, and ignores an unknown field of a call. A node therefore writes
// and sends only what its version permits, until `lodestone upgrade finalize` raises it. It reads every version.
//
// The version of a node never falls, and rises only after every node has excluded the previous release from its data
// directory. Nodes learn it at different times, so the effect of a stored value must follow from that value alone,
// and never from the version of its reader.
package clusterformat

import "lodestone.example/lodestone.git/internal/foundation/errcode"

// Version is a cluster format version. The numbers are stored.
type Version uint32

const (
	// Version3 is the format of release 76083bc, and the version of a cluster that has never been finalized.
	Version3 Version = 3
	// Version4 is the format of release 81409328.
	Version4 Version = 4
	// Version5 adds the fields that docs/upgrades.md lists.
	Version5 Version = 5
	// Current is the highest version that this build writes. New clusters start with it.
	Current = Version5
)

// Source returns the version of a node. It must not block. A nil Source returns Current.
type Source func() Version

// Get returns the present version.
func (s Source) Get() Version {
	if s == nil {
		return Current
	}
	return s()
}

// NotFinalizedError is the cause of every error of Require.
type NotFinalizedError struct{ RequiredVersion Version }

func (NotFinalizedError) Error() string {
	return "upgrade every node, and run `lodestone upgrade finalize`"
}

// Require returns an error that names feature and the command to run, unless v is at least required.
func (v Version) Require(required Version, feature string) error {
	if v >= required {
		return nil
	}
	return errcode.New(errcode.NotImplemented, "%s needs cluster format version %d, and this cluster has version %d: %w", feature, required, v, NotFinalizedError{required})
}
