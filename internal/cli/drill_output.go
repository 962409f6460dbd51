package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/drill"
)

// drillDisplay prints the timeline as it happens, with a progress bar for long steps. It ignores errors,
// because a failure to draw on the terminal must not end the drill.
type drillDisplay struct {
	output    io.Writer
	startTime time.Time

	mutex sync.Mutex
	step  string
	bar   *progressbar.ProgressBar
}

func (d *drillDisplay) printEvent(event drill.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bar != nil {
		_ = d.bar.Clear()
	}
	_, _ = fmt.Fprintln(d.output, drill.FormatEvent(event, d.startTime))
}

func (d *drillDisplay) showProgress(step string, completed, total int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if step != d.step {
		d.step, d.bar = step, progressbar.NewOptions64(total, progressbar.OptionSetWriter(d.output),
			progressbar.OptionSetDescription(step), progressbar.OptionClearOnFinish(), progressbar.OptionThrottle(100*time.Millisecond))
	}
	_ = d.bar.Set64(completed)
}

// drillOutput selects the forms of a report.
type drillOutput struct {
	isJSON    bool
	chartPath string
}

func (o *drillOutput) register(command *cobra.Command) {
	command.Flags().BoolVar(&o.isJSON, "json", false, "print the report as JSON, with a time series")
	command.Flags().StringVar(&o.chartPath, "svg", "", "write a chart of rows per second and backlog to this file")
}

func (o *drillOutput) write(command *cobra.Command, report *drill.Report) error {
	var err error
	if o.isJSON {
		err = printJSON(command.OutOrStdout(), report)
	} else {
		err = report.WriteSummary(command.OutOrStdout())
	}
	if err == nil && o.chartPath != "" && len(report.Series) > 0 {
		err = os.WriteFile(o.chartPath, report.DrawChart(), 0o644)
	}
	if err == nil && !report.Passed {
		return exitError(exitCritical)
	}
	return err
}
