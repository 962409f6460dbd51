package identity_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestEmptyShardRecordsFenceAfterElection(t *testing.T) {
	for epoch, expected := range map[manifest.Epoch]bool{1: false, 2: true} {
		state := manifest.New()
		applyAtSeconds(state, 1, manifest.Entry{Change: &manifest.Change{Version: 1}})
		entry := manifest.Entry{ClockSeconds: 2, Change: &manifest.Change{PreviousVersion: 1, Version: 2, FenceVersion: 2}}
		entry.AssignPosition(state.Head, epoch)
		state.Apply(&entry)
		if actual := window.IsFenceInWindow(state, manifest.Window{Seconds: 60}, 3); actual != expected {
			t.Errorf("epoch %d: IsFenceInWindow returned %t, expected %t", epoch, actual, expected)
		}
	}
}
