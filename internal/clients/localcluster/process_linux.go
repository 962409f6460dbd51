package localcluster

import (
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxCPUCount is the size of unix.CPUSet.
const maxCPUCount = 1024

// startChild starts command from a locked thread. The child has its own process group, so that Ctrl-C
// reaches only the launcher, which stops the children in order.
func startChild(command *exec.Cmd, cpus []int) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if len(cpus) > 0 {
		var set unix.CPUSet
		for _, cpu := range cpus {
			set.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return err
		}
	}
	return command.Start()
}

func listAllowedCPUs() (cpus []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for cpu := range maxCPUCount {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// isStopPending reports whether the child pid has neither stopped nor exited.
func isStopPending(pid int) bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo == 0
}
