package textvalue

import (
	"encoding/binary"
	"strconv"
)

// The range of Date32, in days since 1970-01-01: 1900-01-01 to 2299-12-31.
const (
	MinDate32 = -25567
	MaxDate32 = 120529
)

// The conversions count years from March, so that a leap day ends its year, and shift them by whole
// 400-year eras, so that every division has a positive dividend.
const (
	daysPerEra      = 146097
	shiftedEraCount = 1 << 30
	shiftedEpochDay = shiftedEraCount*daysPerEra + 719468
)

// DaysFromCivil returns the days since 1970-01-01 of a Gregorian date. month is from 1 to 12.
func DaysFromCivil(year, month, day int) int64 {
	if month <= 2 {
		year, month = year-1, month+12
	}
	years := uint64(year + 400*shiftedEraCount)
	return int64(years*365+years/4-years/100+years/400+uint64(153*(month-3)+2)/5) + int64(day) - 1 - shiftedEpochDay
}

// CivilFromDays returns the Gregorian date of a count of days since 1970-01-01.
func CivilFromDays(days int64) (year, month, day int) {
	quarterDays := 4*uint64(days+shiftedEpochDay) + 3
	century, quarterDaysOfCentury := quarterDays/daysPerEra, quarterDays%daysPerEra|3
	dayOfYear := int(quarterDaysOfCentury % 1461 / 4)
	year = int(100*century+quarterDaysOfCentury/1461) - 400*shiftedEraCount
	month = (5*dayOfYear + 2) / 153
	day = dayOfYear - (153*month+2)/5 + 1
	if month >= 10 {
		return year + 1, month - 9, day
	}
	return year, month + 3, day
}

// GetDaysInMonth returns the length of a month, which is from 1 to 12.
func GetDaysInMonth(year, month int) int {
	if month != 2 {
		return 30 + (month+month/8)&1
	}
	if year%4 == 0 && (year%100 != 0 || year%400 == 0) {
		return 29
	}
	return 28
}

func isValidDate(year, month, day int) bool {
	return month >= 1 && month <= 12 && day >= 1 && (day <= 28 || day <= GetDaysInMonth(year, month))
}

func divideFloor(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// The lengths of YYYY-MM-DD and of YYYY-MM-DD hh:mm:ss.
const (
	DateLength     = 10
	DateTimeLength = 19
)

// ScanDate reads YYYY-MM-DD at the start of text, and returns the days since 1970.
func ScanDate(text []byte) (days int64, ok bool) {
	if len(text) < DateLength {
		return 0, false
	}
	// After the XOR with "0000-00-", a digit is at most 9 and a separator is 0.
	date := binary.LittleEndian.Uint64(text) ^ 0x2d30302d30303030
	if (date+0x7f76767f76767676|date)&0x8080808080808080 != 0 || !isDigit(text[8]) || !isDigit(text[9]) {
		return 0, false
	}
	date = date*10 + date>>8
	year, month, day := int(date&0xff*100+date>>16&0xff), int(date>>40&0xff), int(text[8]-'0')*10+int(text[9]-'0')
	return DaysFromCivil(year, month, day), isValidDate(year, month, day)
}

// ScanDateTime reads YYYY-MM-DD hh:mm:ss, with a space or a T, at the start of text. It returns the local
// time in seconds since 1970.
func ScanDateTime(text []byte) (localSeconds int64, ok bool) {
	if len(text) < DateTimeLength || text[DateLength] != ' ' && text[DateLength] != 'T' {
		return 0, false
	}
	days, ok := ScanDate(text)
	clock := binary.LittleEndian.Uint64(text[DateLength+1:]) ^ 0x30303a30303a3030 // "00:00:00".
	if !ok || (clock+0x76767f76767f7676|clock)&0x8080808080808080 != 0 {
		return 0, false
	}
	clock = clock*10 + clock>>8
	hour, minute, second := clock&0xff, clock>>24&0xff, clock>>48&0xff
	return days*secondsPerDay + int64(hour*3600+minute*60+second), hour <= 23 && minute <= 59 && second <= 59
}

func appendTwoDigits(buffer []byte, separator byte, value int) []byte {
	return append(buffer, separator, '0'+byte(value/10), '0'+byte(value%10))
}

// AppendDate appends YYYY-MM-DD.
func AppendDate(buffer []byte, days int64) []byte {
	year, month, day := CivilFromDays(days)
	if year >= 0 && year <= 9999 {
		buffer = appendPadded(buffer, uint64(year), 4)
	} else {
		buffer = strconv.AppendInt(buffer, int64(year), 10)
	}
	return appendTwoDigits(appendTwoDigits(buffer, '-', month), '-', day)
}

// startOfYear0 is the first Unix time of the calendar.
const startOfYear0 = -62167219200

// ClampToCalendar moves ticks to the nearest second whose local time in zone is in the years 0 to 9999. It keeps the fraction.
func ClampToCalendar(ticks int64, scale int, zone *Zone) int64 {
	ticksPerSecond := int64(powersOfTen[scale])
	seconds, fraction := divideFloor(ticks, ticksPerSecond)
	switch {
	case seconds >= endOfYear9999-secondsPerDay:
		return min(seconds, zone.ToUnix(endOfYear9999-1))*ticksPerSecond + fraction
	case seconds < startOfYear0+secondsPerDay:
		return max(seconds, zone.ToUnix(startOfYear0))*ticksPerSecond + fraction
	}
	return ticks
}

// AppendDateTime appends YYYY-MM-DD hh:mm:ss and scale fractional digits. A tick is 10^-scale seconds.
func AppendDateTime(buffer []byte, ticks int64, scale int, zone *Zone) []byte {
	seconds, fraction := ticks, int64(0)
	if scale > 0 {
		seconds, fraction = divideFloor(ticks, int64(powersOfTen[scale]))
	}
	days, secondOfDay := divideFloor(seconds+zone.GetOffset(seconds), secondsPerDay)
	buffer = appendTwoDigits(AppendDate(buffer, days), ' ', int(secondOfDay/3600))
	buffer = appendTwoDigits(appendTwoDigits(buffer, ':', int(secondOfDay/60%60)), ':', int(secondOfDay%60))
	if scale > 0 {
		buffer = appendPadded(append(buffer, '.'), uint64(fraction), scale)
	}
	return buffer
}
