package cast

import (
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// zoneClock summarizes the changes of a zone's offset since 1970.
type zoneClock struct {
	// stepSeconds divides a day, each change of the offset, and the local time of each change.
	stepSeconds     int64
	hasDateReversal bool
}

var clocksByZone sync.Map // *textvalue.Zone to zoneClock

func getZoneClock(zone *textvalue.Zone) zoneClock {
	if cached, ok := clocksByZone.Load(zone); ok {
		return cached.(zoneClock)
	}
	clock := zoneClock{stepSeconds: SecondsPerDay}
	for _, seconds := range listTransitions(zone) {
		before, after := zone.GetOffset(seconds-1), zone.GetOffset(seconds)
		if seconds <= 0 || before == after {
			continue
		}
		clock.stepSeconds = findCommonDivisor(findCommonDivisor(clock.stepSeconds, seconds+before), seconds+after)
		clock.hasDateReversal = clock.hasDateReversal || FloorDivide(seconds+after, SecondsPerDay) < FloorDivide(seconds-1+before, SecondsPerDay)
	}
	clocksByZone.Store(zone, clock)
	return clock
}

func findCommonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

// FindClockPhase returns the offset of zone modulo stepSeconds, if since 1970 that has been constant, and the offset has changed only at
// local multiples of stepSeconds. The local time then advances evenly between any two such multiples.
func FindClockPhase(zone *textvalue.Zone, stepSeconds int64) (phaseSeconds int64, isConstant bool) {
	offset := zone.GetOffset(0)
	return offset - FloorDivide(offset, stepSeconds)*stepSeconds, getZoneClock(zone).stepSeconds%stepSeconds == 0
}

// HasDateReversal reports whether zone has returned to the previous date since 1970, as America/St_Johns did at 00:01.
func HasDateReversal(zone *textvalue.Zone) bool { return getZoneClock(zone).hasDateReversal }
