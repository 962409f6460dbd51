//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
)

// startChild leaves the child in the launcher's process group, because only Linux can tie its life to
// the launcher's.
func startChild(command *exec.Cmd, _ []int) error { return command.Start() }

func listAllowedCPUs() ([]int, error) { return nil, errors.New("CPU pinning needs Linux") }

func isStopPending(int) bool { return false }
