package drill

import (
	"fmt"
	"html"
	"math"
	"strings"
	"time"
)

// The layout of the chart, in pixels.
const (
	chartWidth    = 900
	plotLeft      = 70
	plotRight     = chartWidth - 25
	labelRowCount = 4
	firstTop      = 90
	panelHeight   = 170
	panelStride   = panelHeight + 45
	chartHeight   = firstTop + 2*panelStride
)

// DrawChart returns an SVG image with two panels over time, acknowledged rows per second and the remaining
// backlog, and marks the loss, the restore, the resume, faults and the time at which the cluster is current.
// r.Series must not be empty.
func (r *Report) DrawChart() []byte {
	start := time.Unix(r.Series[0].UnixTime, 0)
	seconds := float64(r.Series[len(r.Series)-1].UnixTime - start.Unix() + 1)
	chart := chart{series: r.Series, start: start, seconds: seconds}
	chart.printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`,
		chartWidth, chartHeight)
	chart.printf(`<rect width="100%%" height="100%%" fill="white"/>`)
	chart.drawPanel(firstTop, "Acknowledged rows per second, millions", "#1f6fb2", func(s Sample) int64 { return s.Rows })
	chart.drawPanel(firstTop+panelStride, "Backlog, millions of rows", "#c4601a", func(s Sample) int64 { return s.BacklogRows })
	for index, event := range r.selectMarkedEvents() {
		x, y := chart.scaleTime(event.Time.Sub(start).Seconds()), 14+index%labelRowCount*14
		chart.printf(`<path d="M%.1f %dV%d" stroke="#444" stroke-dasharray="4 3"/>`, x, y-10, firstTop+panelStride+panelHeight)
		chart.printf(`<text x="%.1f" y="%d" text-anchor="end">%s</text>`, x-3, y, html.EscapeString(r.getEventLabel(event)))
	}
	chart.printf(`</svg>`)
	return []byte(chart.text.String())
}

func (r *Report) getEventLabel(event Event) string {
	switch {
	case event.Kind == EventFault:
		return event.Text
	case event.Kind == EventLoss && r.Options.Loss != LossExternal:
		return string(r.Options.Loss)
	default:
		return string(event.Kind)
	}
}

// selectMarkedEvents returns the first loss and restore, the last resume and current, and every fault.
func (r *Report) selectMarkedEvents() []Event {
	var events []Event
	indexes := map[EventKind]int{}
	for _, event := range r.Timeline {
		index, isRepeated := indexes[event.Kind]
		switch event.Kind {
		case EventLoss, EventRestore, EventResume, EventCurrent, EventFault:
			if !isRepeated || event.Kind == EventFault {
				indexes[event.Kind] = len(events)
				events = append(events, event)
			} else if event.Kind == EventResume || event.Kind == EventCurrent {
				events[index] = event
			}
		case EventStep:
		}
	}
	return events
}

type chart struct {
	text    strings.Builder
	series  []Sample
	start   time.Time
	seconds float64
}

func (c *chart) printf(format string, arguments ...any) {
	fmt.Fprintf(&c.text, format+"\n", arguments...)
}

func (c *chart) scaleTime(seconds float64) float64 {
	return plotLeft + seconds/c.seconds*(plotRight-plotLeft)
}

func (c *chart) drawPanel(top int, title, color string, getRows func(Sample) int64) {
	maxValue := 1e-6
	for _, sample := range c.series {
		maxValue = max(maxValue, float64(getRows(sample))/1e6)
	}
	step := chooseTickStep(maxValue / 4)
	tickCount := math.Ceil(maxValue / step)
	bottom := float64(top + panelHeight)
	scaleValue := func(value float64) float64 { return bottom - value/(tickCount*step)*panelHeight }

	c.printf(`<text x="%d" y="%d" font-weight="bold">%s</text>`, plotLeft, top-8, title)
	for tick := 0.0; tick <= tickCount; tick++ {
		y := scaleValue(tick * step)
		c.printf(`<path d="M%d %.1fH%d" stroke="#ddd"/>`, plotLeft, y, plotRight)
		c.printf(`<text x="%d" y="%.1f" text-anchor="end">%.6g</text>`, plotLeft-6, y+4, tick*step)
	}
	for seconds := 0.0; seconds <= c.seconds; seconds += chooseTickStep(max(c.seconds/10, 1)) {
		c.printf(`<text x="%.1f" y="%.1f" text-anchor="middle">%.0f s</text>`, c.scaleTime(seconds), bottom+16, seconds)
	}
	var path strings.Builder
	for _, sample := range c.series {
		seconds := float64(sample.UnixTime - c.start.Unix())
		fmt.Fprintf(&path, "M%.1f %.1fV%.1fH%.1fV%.1fZ", c.scaleTime(seconds), bottom,
			scaleValue(float64(getRows(sample))/1e6), c.scaleTime(seconds+1), bottom)
	}
	c.printf(`<path d="%s" fill="%s" fill-opacity="0.7"/>`, path.String(), color)
}

// chooseTickStep returns the smallest power of ten times 1, 2 or 5 that is at least minimum.
func chooseTickStep(minimum float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(minimum)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= minimum {
			return factor * power
		}
	}
	return 10 * power
}
