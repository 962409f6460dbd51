package localcluster

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
)

// BuildBinary compiles lodestone to path, with additional flags of `go build`. The working directory must be
// inside the repository.
func BuildBinary(ctx context.Context, path string, flags ...string) error {
	arguments := slices.Concat([]string{"build", "-o", path}, flags, []string{"lodestone.example/lodestone.git/cmd/lodestone"})
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("build lodestone: %w\n%s", err, output)
	}
	return nil
}
