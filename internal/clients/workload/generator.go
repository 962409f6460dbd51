package workload

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// MaxBatchRows limits Batch.RowCount.
	MaxBatchRows = 1 << rowIndexBits
	// MaxBatchNumber limits Batch.Number.
	MaxBatchNumber = 1<<(64-rowIndexBits) - 1
	// LargestAdvertiser owns LargestCampaign, which has about 7% of all rows.
	LargestAdvertiser = 7
	// LargestCampaign is the most frequent campaign_id. A campaign_id is 100 * advertiser_id plus one digit.
	LargestCampaign = 701

	// LateHoursPerDay is the number of hours of a day that can have late rows: all except the first.
	LateHoursPerDay = 23

	secondsPerHour = 60 * 60
	secondsPerDay  = 24 * secondsPerHour
	rowIndexBits   = 24
	campaignCount  = 20_000
	publisherCount = 50_000
	pageCount      = 1_000_000
	siteCount      = 50_000
	userCount      = 20_000_000

	// The multipliers of the event ID permutation are odd, so they have inverses modulo 2^64.
	firstIDMultiplier  = 0x9e3779b97f4a7c15
	secondIDMultiplier = 0xd6e8feb86659fd93
)

var (
	eventTypes = column.NewStrings("impression", "click")
	countries  = column.NewStrings("US", "GB", "DE", "FR", "BR", "IN", "JP", "CA", "AU", "MX", "ES", "IT", "NL",
		"SE", "PL", "TR", "KR", "ID", "AR", "ZA")
	devices = column.NewStrings("mobile", "desktop", "tablet", "tv")

	campaignRanks  = newZipf(campaignCount)
	publisherRanks = newZipf(publisherCount)
	pageRanks      = newZipf(pageCount)
	countryRanks   = newZipf(countries.Len())
	deviceRanks    = newZipf(devices.Len())
	latencyRanks   = newZipf(60)
)

// Batch identifies the rows of one insert. Batches with different numbers have no event_id in common.
type Batch struct {
	Number   uint64 `json:"number"`
	RowCount int    `json:"row_count"`
	// The event times rise evenly through [StartTime, StartTime+Duration).
	StartTime time.Time     `json:"start_time"`
	Duration  time.Duration `json:"duration"`
	// HasDayStarts moves each of those times to the start of its UTC day.
	HasDayStarts bool `json:"has_day_starts,omitempty"`
	// LateFraction of the rows, at random, instead have a time in one of LateHours hours before the day of StartTime.
	LateFraction float64 `json:"late_fraction,omitempty"`
	LateHours    int     `json:"late_hours,omitempty"`
}

// Generator generates batches of ads.events. It is not safe for concurrent use.
type Generator struct {
	key   uint64
	block *column.Block
}

// NewGenerator returns a generator whose output depends only on seed and the Batch.
func NewGenerator(seed uint64) *Generator {
	block := column.NewBlock(EventFields)
	block.Vectors[EventType] = &column.Dictionary{Values: eventTypes}
	block.Vectors[Country] = &column.Dictionary{Values: countries}
	block.Vectors[Device] = &column.Dictionary{Values: devices}
	return &Generator{key: deriveKey(seed), block: block}
}

func deriveKey(seed uint64) uint64 { return mixBits(seed + firstIDMultiplier) }

// Generate returns the rows of batch as EventFields. The next call overwrites the block.
func (g *Generator) Generate(batch Batch) *column.Block {
	if batch.RowCount > MaxBatchRows || batch.Number > MaxBatchNumber {
		panic("workload: batch.RowCount or batch.Number exceeds its limit")
	}
	g.block.RowCount = batch.RowCount
	source := random(mixBits(g.key ^ mixBits(batch.Number)))
	g.fillTimes(batch)
	g.fillIdentifiers(batch.Number, random(source.next()))
	g.fillPlacements(random(source.next()))
	g.fillUsers(random(source.next()))
	g.fillMeasurements(random(source.next()))
	g.fillPages(random(source.next()))
	g.moveTimes(batch, random(source.next()))
	return g.block
}

func resizeValues[T column.Scalar](block *column.Block, index int) []T {
	vector := block.Vectors[index].(*column.Fixed[T])
	vector.Values = slices.Grow(vector.Values[:0], block.RowCount)[:block.RowCount]
	return vector.Values
}

func resizeCodes(block *column.Block, index int) []uint32 {
	vector := block.Vectors[index].(*column.Dictionary)
	vector.Codes = slices.Grow(vector.Codes[:0], block.RowCount)[:block.RowCount]
	return vector.Codes
}

func (g *Generator) fillTimes(batch Batch) {
	times := resizeValues[uint32](g.block, EventTime)
	// Times are seconds in 32.32 fixed point. Rounding the step up keeps an exact boundary, such as midnight,
	// from falling into the previous second.
	current := uint64(batch.StartTime.Unix())<<32 + uint64(batch.StartTime.Nanosecond())<<32/uint64(time.Second)
	high, low := bits.Mul64(uint64(batch.Duration), 1<<32)
	span, _ := bits.Div64(high, low, uint64(time.Second))
	rowCount := uint64(max(batch.RowCount, 1))
	step := (span + rowCount - 1) / rowCount
	for row := range times {
		times[row] = uint32(current >> 32)
		current += step
	}
}

// moveTimes applies HasDayStarts and LateFraction.
func (g *Generator) moveTimes(batch Batch, source random) {
	if !batch.HasDayStarts && batch.LateFraction == 0 {
		return
	}
	times := resizeValues[uint32](g.block, EventTime)
	today, lateThreshold := uint32(batch.StartTime.Unix()/secondsPerDay), uint64(batch.LateFraction*(1<<32))
	for row := range times {
		if value := source.next(); value>>32 < lateThreshold {
			hour := scaleUniform(uint32(value), uint32(batch.LateHours))
			times[row] = (today-hour/LateHoursPerDay)*secondsPerDay - (1+hour%LateHoursPerDay)*secondsPerHour + uint32(value)%secondsPerHour
		} else if batch.HasDayStarts {
			times[row] -= times[row] % secondsPerDay
		}
	}
}

func (g *Generator) fillIdentifiers(batchNumber uint64, source random) {
	const clickPerMille = 30
	eventIDs, impressionIDs := resizeValues[uint64](g.block, EventID), resizeValues[uint64](g.block, ImpressionID)
	types := resizeCodes(g.block, EventType)
	for row := range eventIDs {
		id := ((batchNumber<<rowIndexBits | uint64(row)) ^ g.key) * firstIDMultiplier
		eventIDs[row] = (id ^ id>>32) * secondIDMultiplier
		value := source.next()
		impressionIDs[row], types[row] = value, 0
		if row > 0 && scaleUniform(uint32(value), 1000) < clickPerMille {
			impressionIDs[row], types[row] = impressionIDs[scaleUniform(uint32(value>>32), uint32(row))], 1
		}
	}
}

func (g *Generator) fillPlacements(source random) {
	advertisers, campaigns := resizeValues[uint32](g.block, AdvertiserID), resizeValues[uint32](g.block, CampaignID)
	creatives, publishers := resizeValues[uint32](g.block, CreativeID), resizeValues[uint32](g.block, PublisherID)
	for row := range advertisers {
		value := source.next()
		advertisers[row], campaigns[row] = sampleCampaign(uint32(value))
		creatives[row] = campaigns[row]*8 + uint32(value)%8
		publishers[row] = publisherRanks.sample(uint32(value>>32)) + 1
	}
}

func (g *Generator) fillUsers(source random) {
	users := resizeValues[uint64](g.block, UserID)
	countryCodes, deviceCodes := resizeCodes(g.block, Country), resizeCodes(g.block, Device)
	for row := range users {
		value := source.next()
		users[row] = mixBits(uint64(scaleUniform(uint32(value), userCount)) + 1)
		countryCodes[row] = countryRanks.sample(uint32(value>>32) << 16)
		deviceCodes[row] = deviceRanks.sample(uint32(value>>48) << 16)
	}
}

func (g *Generator) fillMeasurements(source random) {
	const invalidPerMille = 15
	bids, costs := resizeValues[int64](g.block, BidMicros), resizeValues[int64](g.block, CostMicros)
	viewabilities := resizeValues[float32](g.block, Viewability)
	latencies := resizeValues[uint16](g.block, LatencyMilliseconds)
	invalidFlags := resizeValues[uint8](g.block, IsInvalid)
	for row := range bids {
		price, quality := source.next(), source.next()
		uniform := price & 0xffff
		bid := 50 + 12_000*uniform*uniform*uniform>>48
		bids[row] = int64(bid)
		costs[row] = int64(bid * uint64(60+scaleUniform(uint32(price>>32), 41)) / 100)
		viewabilities[row] = float32(scaleUniform(uint32(quality)<<16, 1001)) / 1000
		latencies[row] = uint16(8 + 8*latencyRanks.sample(uint32(quality>>32)) + uint32(quality>>16)%8)
		invalidFlags[row] = 0
		if scaleUniform(uint32(price), 1000) < invalidPerMille {
			invalidFlags[row] = 1
		}
	}
}

// urlFragment is text padded to a fixed size, so that copying it takes no call to memmove.
type urlFragment struct {
	text   [32]byte
	length int
}

func newURLFragment(text string) urlFragment {
	fragment := urlFragment{length: len(text)}
	copy(fragment.text[:], text)
	return fragment
}

var (
	urlPrefix   = newURLFragment("https://www.site")
	urlSections = [...]urlFragment{
		newURLFragment(".example/news/article-"), newURLFragment(".example/sport/article-"),
		newURLFragment(".example/finance/article-"), newURLFragment(".example/travel/article-"),
		newURLFragment(".example/technology/article-"),
	}
	// siteDigits holds each site number in decimal, with the digit count in the most significant byte.
	siteDigits = func() (table [siteCount]uint64) {
		for site := range table {
			var digits [8]byte
			digits[7] = byte(len(strconv.AppendInt(digits[:0], int64(site), 10)))
			table[site] = binary.LittleEndian.Uint64(digits[:])
		}
		return table
	}()
)

// fillPages writes URLs such as https://www.site4711.example/sport/article-0123456789abcdef.
func (g *Generator) fillPages(source random) {
	const maxURLBytes = 72 // Includes the padding of the last fragment.
	pages, rowCount := g.block.Vectors[PageURL].(*column.Strings), g.block.RowCount
	offsets := slices.Grow(pages.Offsets[:1], rowCount)[:rowCount+1]
	data := slices.Grow(pages.Data[:0], rowCount*maxURLBytes)[:rowCount*maxURLBytes]
	end := 0
	for row := range rowCount {
		page := pageRanks.sample(uint32(source.next()))
		hash := mixBits(uint64(page) + 1)
		*(*[32]byte)(data[end:]) = urlPrefix.text
		end += urlPrefix.length
		digits := siteDigits[scaleUniform(uint32(hash>>16), siteCount)]
		binary.LittleEndian.PutUint64(data[end:], digits)
		end += int(digits >> 56)
		section := &urlSections[page%uint32(len(urlSections))]
		*(*[32]byte)(data[end:]) = section.text
		end += section.length
		binary.LittleEndian.PutUint64(data[end:], formatHexDigits(hash))
		binary.LittleEndian.PutUint64(data[end+8:], formatHexDigits(hash>>4))
		end += 16
		offsets[row+1] = uint32(end)
	}
	pages.Offsets, pages.Data = offsets, data[:end]
}

// formatHexDigits replaces each byte of value with the hexadecimal digit of its low four bits.
func formatHexDigits(value uint64) uint64 {
	const ones = 0x0101010101010101
	nibbles := value & (0x0f * ones)
	letters := (nibbles + 6*ones) >> 4 & ones
	return nibbles + '0'*ones + letters*('a'-'0'-10)
}

func sampleCampaign(random uint32) (advertiser, campaign uint32) {
	// The prime multiplier spreads the frequent campaigns over the advertisers.
	slot := (campaignRanks.sample(random)*7919 + LargestAdvertiser*10 + LargestCampaign%10) % campaignCount
	return slot / 10, slot/10*100 + slot%10
}
