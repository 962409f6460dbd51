package history

import (
	"os"
	"regexp"
)

// maxPanicReportBytes includes the innermost frames of the stack.
const maxPanicReportBytes = 2000

// panicPattern matches the log records of the handlers that recover, of net/http and of the Go runtime.
var panicPattern = regexp.MustCompile(`(?m)^.*\bpanic(ked\b|[ :"]).*$`)

// checkLogForPanics reports the panics in the log at path. A recovered one fails only a request or a merge, which is then repeated.
func (r *runner) checkLogForPanics(path string) {
	log, err := os.ReadFile(path)
	if err != nil {
		r.addFailure(ProcessesSurvive, "search for panics: %v", err)
	}
	if records := panicPattern.FindAll(log, -1); records != nil {
		r.addFailure(ProcessesSurvive, "%s has %d records of a panic; the first: %.*s", path, len(records), maxPanicReportBytes, records[0])
	}
}
