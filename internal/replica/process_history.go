package replica

import (
	"context"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// historyRetryInterval paces the write of a processHistory that has failed, or waits for the finalization of an upgrade.
const historyRetryInterval = 5 * time.Second

// processHistory is the part of a processTable that outlives the process. To the other replicas, a node that has loaded
// it equals one that was paused, so a wipe of etcd and a restart of every node do not make a replaced process count again.
type processHistory struct {
	Claims      []successionClaim                           `json:"claims"`
	LastCounted [topology.ReplicaCount]manifest.ProcessID   `json:"last_counted"`
	Counted     [topology.ReplicaCount][]manifest.ProcessID `json:"counted"`
}

func (t *processTable) getHistory() processHistory {
	return processHistory{Claims: slices.Clone(t.claims), LastCounted: t.lastCounted, Counted: t.counted}
}

// setHistory precedes the first heartbeat.
func (t *processTable) setHistory(history processHistory) {
	t.claims, t.lastCounted, t.counted = history.Claims, history.LastCounted, history.Counted
}

// loadProcessHistory continues without an unreadable file, as on an empty disk. The peers have their own.
func (h *Host) loadProcessHistory() {
	var history processHistory
	if err := durable.ReadJSON(h.config.FS, h.getPath(processesFile), &history); err == nil {
		h.links.processes.setHistory(history)
	} else if !errors.Is(err, fs.ErrNotExist) {
		h.config.Logger.Warn("the list of the shard's earlier processes is unreadable", "error", err)
	}
}

// runHistoryWrites stores each change of the processHistory until ctx ends. No heartbeat waits for the disk.
func (h *Host) runHistoryWrites(ctx context.Context) {
	var stored processHistory
	for hasFailed := false; ; {
		h.links.mutex.Lock()
		history := h.links.processes.getHistory()
		h.links.mutex.Unlock()
		if h.GetFormatVersion() >= clusterformat.Version5 && !reflect.DeepEqual(history, stored) {
			err := durable.WriteJSON(h.config.FS, h.getPath(processesFile), history)
			if err == nil {
				stored = history
			} else if !hasFailed {
				h.config.Logger.Warn("the list of the shard's processes was not saved", "error", err)
			}
			hasFailed = err != nil
		}
		select {
		case <-h.links.historyWakeup:
		case <-time.After(historyRetryInterval):
		case <-ctx.Done():
			return
		}
	}
}
