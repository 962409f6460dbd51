package node

import (
	"testing"

	"lodestone.example/lodestone.git/internal/config"
)

func TestDefaultMemoryFollowsTheMachine(t *testing.T) {
	nodes := []config.Node{{Name: "alone", Host: "a"}, {Name: "shared", Host: "b"}, {Name: "other", Host: "b"}}
	for _, test := range []struct {
		nodeName                string
		machineMiB, expectedMiB int
	}{
		{"alone", 1024, 768}, {"alone", 3072, 2048}, {"alone", 32768, 16384}, {"shared", 32768, 8192}, {"shared", 6144, 2048},
	} {
		if actualMiB := computeDefaultMemoryMiB(test.machineMiB, nodes, test.nodeName); actualMiB != test.expectedMiB {
			t.Errorf("%+v: %d MiB", test, actualMiB)
		}
	}
}
