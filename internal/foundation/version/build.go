package version

import (
	"runtime/debug"
	"sync"
)

// GetBuild returns Lodestone's own version: the tag, or a pseudo-version with the commit's time and hash.
var GetBuild = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
