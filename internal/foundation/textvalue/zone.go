package textvalue

import (
	"math"
	"path"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/timezone"
)

const (
	secondsPerDay = 86400
	// A zone's table covers 1900 to 2299. Other times use the time package.
	zoneTableStart = (MinDate32 - 2) * secondsPerDay
	zoneTableEnd   = (MaxDate32 + 3) * secondsPerDay
	// zoneBucketShift makes buckets of 48 days, so that few of them hold a transition.
	zoneBucketShift = 22
)

// Zone is a time zone with constant-time offset lookup. It is immutable.
type Zone struct {
	Location *time.Location
	periods  []zonePeriod
	buckets  []uint16 // The index of the period in effect at the start of each bucket. Nil for a fixed zone.
}

type zonePeriod struct {
	endSeconds    int64
	offsetSeconds int64
}

// UTC is the zone of types without a time zone.
var UTC = &Zone{Location: time.UTC, periods: []zonePeriod{{endSeconds: math.MaxInt64}}}

var zonesByName sync.Map

// LoadZone returns the zone with an IANA name, from a cache. An empty name is UTC.
func LoadZone(name string) (*Zone, error) {
	if name == "" || name == "UTC" {
		return UTC, nil
	}
	if zone, ok := zonesByName.Load(name); ok {
		return zone.(*Zone), nil
	}
	location, err := timezone.Load(name)
	// Other paths to the same zone file would let the cache grow without bound.
	if err != nil || name == "Local" || path.Clean(name) != name {
		return nil, errcode.New(errcode.BadArguments, "unknown time zone %s", QuoteExcerpt([]byte(name)))
	}
	zone, _ := zonesByName.LoadOrStore(name, newZone(location))
	return zone.(*Zone), nil
}

func newZone(location *time.Location) *Zone {
	zone := &Zone{Location: location}
	for seconds := int64(zoneTableStart); seconds < math.MaxInt64; {
		instant := time.Unix(seconds, 0).In(location)
		_, offsetSeconds := instant.Zone()
		if _, end := instant.ZoneBounds(); end.IsZero() || end.Unix() > zoneTableEnd {
			seconds = math.MaxInt64
		} else if end.Unix() > seconds {
			seconds = end.Unix()
		} else {
			// ZoneBounds ends a leap year after 365 days when it extrapolates from a rule.
			seconds += secondsPerDay
		}
		if last := len(zone.periods) - 1; last >= 0 && zone.periods[last].offsetSeconds == int64(offsetSeconds) {
			zone.periods[last].endSeconds = seconds
		} else {
			zone.periods = append(zone.periods, zonePeriod{seconds, int64(offsetSeconds)})
		}
	}
	if len(zone.periods) == 1 {
		return zone
	}
	index := 0
	for seconds := int64(zoneTableStart); seconds < zoneTableEnd; seconds += 1 << zoneBucketShift {
		for zone.periods[index].endSeconds <= seconds {
			index++
		}
		zone.buckets = append(zone.buckets, uint16(index))
	}
	return zone
}

// IsFixed reports whether the offset never changes.
func (z *Zone) IsFixed() bool { return z.buckets == nil }

// GetOffset returns the seconds to add to unixSeconds to get the local time.
func (z *Zone) GetOffset(unixSeconds int64) int64 {
	if z.buckets == nil {
		return z.periods[0].offsetSeconds
	}
	return z.findPeriod(unixSeconds).offsetSeconds
}

func (z *Zone) findPeriod(unixSeconds int64) zonePeriod {
	if unixSeconds < zoneTableStart || unixSeconds >= zoneTableEnd {
		_, offsetSeconds := time.Unix(unixSeconds, 0).In(z.Location).Zone()
		return zonePeriod{math.MaxInt64, int64(offsetSeconds)}
	}
	index := z.buckets[(unixSeconds-zoneTableStart)>>zoneBucketShift]
	for z.periods[index].endSeconds <= unixSeconds {
		index++
	}
	return z.periods[index]
}

// ToUnix converts a local time, in seconds since 1970-01-01 00:00:00 local, to Unix seconds. Like
// ClickHouse, it takes the earlier instant of a repeated time, and the later offset for a skipped one.
func (z *Zone) ToUnix(localSeconds int64) int64 {
	if z.buckets == nil {
		return localSeconds - z.periods[0].offsetSeconds
	}
	period := z.findPeriod(localSeconds - secondsPerDay)
	for period.endSeconds != math.MaxInt64 && localSeconds-period.offsetSeconds >= period.endSeconds {
		period = z.findPeriod(period.endSeconds)
	}
	return localSeconds - period.offsetSeconds
}
