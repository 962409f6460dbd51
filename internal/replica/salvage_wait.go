package replica

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// heldReviewTimeout is how long a sync waits for the review of held files, which releases those whose inserts the table has.
const heldReviewTimeout = 3 * time.Second

// newSalvageError refuses a request that needs every saved row. stage is not replication.NoSalvage.
func (g *group) newSalvageError(stage replication.SalvageStage) error {
	cause := "salvage is returning rows to shard %d since a forced restore; retry, and if this lasts, start every replica and see `lodestone status`"
	if stage == replication.HeldSalvage {
		cause = "salvage holds inserts of shard %d since a forced restore; run `lodestone salvage list`, and replay or discard them"
	}
	return errcode.New(errcode.AllReplicasAreStale, "the table can lack saved rows: "+cause, g.id.Shard)
}

// SyncWithSalvage is Sync that also waits for the salvage of the other replicas, and fails while the shard has held inserts.
// Work that a salvage can wait for, such as the archive of a view, uses Sync.
func (h *Host) SyncWithSalvage(ctx context.Context, tableUUID string) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	for heldSince := (time.Time{}); ; {
		if err := h.Sync(ctx, tableUUID); err != nil {
			return err
		}
		hasLoss := false
		if g.readState(func() { hasLoss = g.machine.Manifest().HasLoss() }); !hasLoss {
			return nil
		}
		reply, err := h.config.Shards.SubmitRead(ctx, g.id)
		switch {
		case err != nil: // Sync bounds the wait for a leader.
		case reply.Salvage == replication.NoSalvage:
			return h.Sync(ctx, tableUUID) // The salvage of a peer can have ended since the last call.
		case reply.Salvage == replication.HeldSalvage:
			err = errcode.NewPermanent(errcode.Unfinished, "replica %s is not in sync: %v", h.node.Name, g.newSalvageError(reply.Salvage))
			if heldSince.IsZero() {
				heldSince = time.Now()
			} else if time.Since(heldSince) > heldReviewTimeout {
				return err
			}
		default:
			err = g.newSalvageError(reply.Salvage)
		}
		if !wait.Sleep(ctx, syncRetryDelay) {
			return err
		}
	}
}
