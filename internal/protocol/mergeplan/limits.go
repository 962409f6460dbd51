package mergeplan

const (
	// SmallMergeBytes divides merges into small and large ones. A replica has separate workers for each kind.
	SmallMergeBytes = 256 << 20
	// maximumPendingMerges is how many merges of each kind a partition may have pending. Planning later lets each
	// merge be wider.
	maximumPendingMerges = 2
	// finalPartCount is about the count of parts to which a partition settles if TargetSizeBytes would give more.
	finalPartCount = 64
)

// Restrict returns the policy for the next background merge of a partition of partitionBytes, whose pending merges
// have the sizes pendingBytes. It returns false if only SelectAll may add a merge. Large merges never keep a small one from
// being planned.
func (p Policy) Restrict(partitionBytes uint64, pendingBytes []uint64) (Policy, bool) {
	p = p.applyDefaults()
	p.MaximumSizeBytes = min(p.MaximumSizeBytes, max(p.TargetSizeBytes, partitionBytes/finalPartCount))
	smallCount := 0
	for _, sizeBytes := range pendingBytes {
		if sizeBytes <= SmallMergeBytes {
			smallCount++
		}
	}
	if len(pendingBytes)-smallCount >= maximumPendingMerges {
		p.MaximumSizeBytes = min(p.MaximumSizeBytes, SmallMergeBytes)
	}
	p.pendingCount = smallCount
	return p, smallCount < maximumPendingMerges
}

// HasIdleWorker reports whether the pending merges of a policy from Restrict leave a worker for a full segment.
func (p Policy) HasIdleWorker() bool { return p.pendingCount < p.WorkerCount }
