package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// heldInsert is an element of "held" in the output of `lodestone salvage --json`.
type heldInsert struct {
	ID, Reason string
	BlockID    string `json:"block_id"`
	CanReplay  bool   `json:"can_replay"`
}

// executeSalvage runs `lodestone salvage` once, and returns the selected inserts that remain held.
func (o operator) executeSalvage(ctx context.Context, action string, ids ...string) ([]heldInsert, error) {
	ctx, cancel := context.WithTimeout(ctx, o.runner.options.RecoveryTimeout)
	defer cancel()
	arguments := slices.Concat(strings.Fields("salvage "+action), []string{"--json", "--config", o.ConfigPath, "--address", chooseItem(o.random, o.receivers).Name}, ids)
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, o.receivers[0].Command[0], arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	var response struct {
		Held, Resolved []heldInsert
		Errors         []string
	}
	if parseError := json.Unmarshal(output, &response); parseError != nil {
		return nil, fmt.Errorf("salvage %s: %w: %s", action, cmp.Or(err, parseError), &errorOutput)
	}
	o.runner.logEvent("salvage %s: resolved %v, held %v", action, response.Resolved, response.Held)
	if response.Errors != nil {
		return nil, fmt.Errorf("salvage %s: %q", action, response.Errors)
	}
	return response.Held, nil
}

// isRefusedForHeldInserts reports whether err asks for an operator's decision on held inserts.
func isRefusedForHeldInserts(err error) bool {
	return err != nil && strings.Contains(err.Error(), "salvage holds inserts")
}

// syncBesideHeldInserts runs SYSTEM SYNC REPLICA once, and accepts its refusal for held inserts. That follows the whole wait.
func (r *runner) syncBesideHeldInserts(ctx context.Context, target *node, operand string) error {
	if _, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance, Text: "SYSTEM SYNC REPLICA " + operand}); !isRefusedForHeldInserts(err) {
		return err
	}
	return nil
}

func (d *activeDataLossFault) resolveHeldInserts(ctx context.Context) error {
	return d.replayOrDiscardHeldInserts(ctx, d.record.Kind == FromParts)
}

// replayOrDiscardHeldInserts follows the runbook until only inserts into detached partitions are held. It replays each insert that was
// logged. One that was only staged can have been refused, so the record of its client decides.
func (o operator) replayOrDiscardHeldInserts(ctx context.Context, isFromParts bool) error {
	return o.runner.waitUntil(ctx, func() error {
		held, err := o.executeSalvage(ctx, "list")
		held = slices.DeleteFunc(held, func(insert heldInsert) bool { return insert.Reason == "detached" && !insert.CanReplay })
		if err != nil || len(held) == 0 {
			return err
		}
		isAcknowledged, idsByAction := findAcknowledgedTokens(o.runner.copyHistory()), map[string][]string{}
		for _, insert := range held {
			isSaved, hasToken := isAcknowledged[insert.BlockID]
			action := "discard"
			reasons := strings.Split(insert.Reason, ",")
			isUnlogged := slices.Contains(reasons, "unlogged")
			// Only --keep-unproven accepts a part of an insert that was never logged.
			isSaved = isSaved && (isFromParts || !slices.Contains(reasons, "incomplete"))
			if insert.CanReplay && (!isUnlogged || isSaved || !hasToken && isFromParts) {
				action = "replay"
			}
			if action == "replay" && slices.Contains(reasons, "deleted") {
				o.runner.recordUnfilteredReplay(insert)
			}
			if action == "replay" && slices.Contains(reasons, "counted") {
				if isCounted, err := o.runner.isCountedByView(ctx, insert); err != nil {
					return err
				} else if isCounted {
					action = "replay --skip-views"
				}
			}
			idsByAction[action] = append(idsByAction[action], insert.ID)
		}
		for action, ids := range idsByAction {
			_, actionError := o.executeSalvage(ctx, action, ids...)
			err = errors.Join(err, actionError)
		}
		return cmp.Or(err, fmt.Errorf("inserts %v were held", held))
	})
}

// findAcknowledgedTokens maps the block ID of each token to whether an attempt with it has succeeded.
func findAcknowledgedTokens(history *History) map[string]bool {
	isAcknowledged := map[string]bool{}
	formatID := func(batch Batch) string { id := identity.MakeTokenID(batch.Token); return fmt.Sprintf("%x", id[:]) }
	for _, batch := range history.Batches {
		isAcknowledged[formatID(batch)] = false
	}
	for _, insert := range history.Inserts {
		if insert.Outcome == Succeeded {
			isAcknowledged[formatID(history.Batches[insert.Batch])] = true
		}
	}
	return isAcknowledged
}
