package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	streamCount        = 4
	producersPerStream = 2
	streamTableName    = "streamed"
	streamDefinition   = "(stream UInt64, id UInt64, payload UInt64) ENGINE = ReplicatedMergeTree PARTITION BY id % 3 ORDER BY (stream, id)"
	maxBatchOffsets    = 24
	// streamPartitionCount is the divisor in streamDefinition.
	streamPartitionCount = 3
	// readOffsetCount is the length of the range of offsets that a read covers, unless it is final.
	readOffsetCount = 1000
)

// hasRecord reports whether the source has a record at offset. Some batches therefore have no rows.
func hasRecord(offset uint64) bool { return offset%16 >= 4 }

func computePayload(stream, offset uint64) uint64 { return (offset + stream<<40) * 0x9e3779b97f4a7c15 }

func formatStreamName(stream uint64) string { return fmt.Sprint("source-", stream) }

// OffsetRange is the offsets from From to before To.
type OffsetRange struct{ From, To uint64 }

// StreamAnswer is a batch of a stream, or a read of where to resume, and its reply.
type StreamAnswer struct {
	Operation
	Stream uint64
	Sent   OffsetRange // Empty for a read.
	// Consumed is what the reply declares stored.
	Consumed OffsetRange
	// IsInPartialBatch says that the reply asks for exactly another batch, of which the table has only some partitions.
	IsInPartialBatch bool `json:",omitempty"`
	// EndOffset is the end_offset of a read.
	EndOffset uint64 `json:",omitempty"`
}

// StreamRead is a read of the records of one stream, from FirstOffset on.
type StreamRead struct {
	Operation
	Stream, FirstOffset uint64
	IsFinal             bool `json:",omitempty"` // It follows a pass that has sent every offset again.
	// Absent holds the offsets below EndOffset whose record is not in the answer, Repeated those that are in it more than
	// once, and Wrong those that have another payload, or no record at the source.
	EndOffset               uint64
	Absent, Repeated, Wrong []uint64 `json:",omitempty"`
}

// producer has the position of one of the clients of a stream, which know nothing of each other.
type producer struct {
	stream uint64
	mutex  sync.Mutex
	gap    OffsetRange // To is 0 if the gap is open.
	// partialBatch is the last one that a reply has named.
	partialBatch OffsetRange
}

func (p *producer) setGap(gap OffsetRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.gap = gap
}

// drawRange returns the next batch, whose end differs in each attempt.
func (p *producer) drawRange(random *rand.Rand, maxOffsetCount uint64) (sent OffsetRange, gapEnd uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.gap.From < p.gap.To && p.gap == p.partialBatch {
		return p.gap, 0
	}
	sent = OffsetRange{p.gap.From, p.gap.From + 1 + random.Uint64N(maxOffsetCount)}
	if p.gap.To > p.gap.From {
		sent.To = min(sent.To, p.gap.To)
	}
	return sent, p.gap.To
}

// hasStreams is false where no operator restores their table, or a node can lack them.
func (r *runner) hasStreams() bool {
	return r.cluster.Restore == config.RestoreAuto && !r.options.IsFromVersion3
}

func (r *runner) getStreamTable() string { return r.database + "." + streamTableName }

// stepProducer sends the next batch of p, or plays a restart, after which p reads where to resume.
func (r *runner) stepProducer(ctx context.Context, random *rand.Rand, p *producer) {
	if random.IntN(10) == 0 {
		r.resumeProducer(ctx, chooseItem(random, r.nodes), p)
	} else {
		_ = r.sendStreamBatch(ctx, random, p, maxBatchOffsets) // Check judges the reply.
	}
}

var (
	lostPattern         = regexp.MustCompile(`lost_from=(\d+) and lost_to=(\d+)`)
	gapPattern          = regexp.MustCompile(`next_offset=(\d+)(?:.*gap_end=(\d+))?`)
	partialBatchPattern = regexp.MustCompile(`batch_from=(\d+) and batch_to=(\d+)`)
)

// findRange returns the offsets that pattern finds in the message of err, if that has code. To is 0 if the message has none.
func findRange(err error, code errcode.Code, pattern *regexp.Regexp) (offsets OffsetRange, isFound bool) {
	match := pattern.FindStringSubmatch(err.Error())
	if match == nil || !errcode.Is(err, code) {
		return offsets, false
	}
	offsets.From, _ = strconv.ParseUint(match[1], 10, 64)
	offsets.To, _ = strconv.ParseUint(match[2], 10, 64)
	return offsets, true
}

// sendStreamBatch makes one attempt, and advances p as its reply says. An overlap is no error.
func (r *runner) sendStreamBatch(ctx context.Context, random *rand.Rand, p *producer, maxOffsetCount uint64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sent, gapEnd := p.drawRange(random, maxOffsetCount)
	target := chooseItem(random, r.nodes)
	answer := StreamAnswer{Operation: r.beginOperation(target.Name, random.IntN(3) == 0), Stream: p.stream, Sent: sent}
	replace := appendRecord(&r.recorder, &r.history.StreamAnswers, answer)
	err := r.insertRecords(ctx, target, answer)
	r.finishOperation(ctx, &answer.Operation, err, isInsertRefusal)
	if err == nil {
		answer.Consumed = sent
		p.setGap(OffsetRange{sent.To, gapEnd})
	} else if gap, isOverlap := findRange(err, errcode.DuplicateDataPart, gapPattern); isOverlap {
		answer.Consumed, err = OffsetRange{sent.From, gap.From}, nil
		p.setGap(gap)
	} else if gap, isVoided := findRange(err, errcode.BadArguments, gapPattern); isVoided {
		answer.Consumed, err = OffsetRange{sent.From, gap.From}, nil
		p.setGap(gap)
	} else if partial, isPartial := findRange(err, errcode.IncorrectData, partialBatchPattern); isPartial && partial != sent {
		answer.IsInPartialBatch, err = true, nil
		p.mutex.Lock()
		p.gap, p.partialBatch = partial, partial
		p.mutex.Unlock()
	}
	replace(answer)
	return err
}

func (r *runner) insertRecords(ctx context.Context, target *node, batch StreamAnswer) error {
	settings := map[string]string{
		"insert_stream": formatStreamName(batch.Stream), "insert_stream_from": fmt.Sprint(batch.Sent.From), "insert_stream_to": fmt.Sprint(batch.Sent.To),
	}
	var streams, ids, payloads proto.ColUInt64
	var text []byte
	for offset := batch.Sent.From; offset < batch.Sent.To; offset++ {
		if payload := computePayload(batch.Stream, offset); hasRecord(offset) {
			streams, ids, payloads = append(streams, batch.Stream), append(ids, offset), append(payloads, payload)
			text = fmt.Appendf(text, "%d\t%d\t%d\n", batch.Stream, offset, payload)
		}
	}
	if text == nil {
		settings["insert_stream_is_empty"] = "1"
	}
	if batch.IsNative {
		input := proto.Input{{Name: "stream", Data: &streams}, {Name: "id", Data: &ids}, {Name: "payload", Data: &payloads}}
		return target.executeNative(ctx, ch.Query{Body: "INSERT INTO " + r.getStreamTable() + " VALUES", Input: input}, settings)
	}
	_, err := target.http.Execute(ctx, client.Request{Query: "INSERT INTO " + r.getStreamTable() + " FORMAT TSV", Data: text, Settings: settings})
	return err
}

// queryNumbers fills in the reply of operation, and returns the values of a query whose columns are UInt64.
func (r *runner) queryNumbers(ctx context.Context, target *node, operation *Operation, query string) (numbers []uint64) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if *operation = r.beginOperation(target.Name, false); target.copy != nil {
		query, operation.Start = strings.ReplaceAll(query, r.database, target.copy.database), target.copy.backupStart
	}
	result, err := target.http.Execute(ctx, client.Request{Query: query + " SETTINGS select_sequential_consistency = 1", Format: "RowBinary"})
	r.finishOperation(ctx, operation, err, func(error) bool { return true })
	for data := result.Body; err == nil && len(data) >= 8; data = data[8:] {
		numbers = append(numbers, binary.LittleEndian.Uint64(data))
	}
	return numbers
}

func (r *runner) resumeProducer(ctx context.Context, target *node, p *producer) {
	answer := StreamAnswer{Stream: p.stream}
	numbers := r.queryNumbers(ctx, target, &answer.Operation, fmt.Sprintf("SELECT first_offset, next_offset, ifNull(gap_end, 0), end_offset FROM system.streams "+
		"WHERE database = '%s' AND table = '%s' AND name = '%s'", r.database, streamTableName, formatStreamName(p.stream)))
	if answer.Outcome == Succeeded {
		numbers = append(numbers, 0, 0, 0, 0) // A new stream has no row.
		answer.Consumed, answer.EndOffset = OffsetRange{numbers[0], numbers[1]}, numbers[3]
		p.setGap(OffsetRange{numbers[1], numbers[2]})
	}
	appendRecord(&r.recorder, &r.history.StreamAnswers, answer)
}

// getSentEnd returns the offset after the highest that a batch of stream has had.
func (r *recorder) getSentEnd(stream uint64) (end uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, answer := range r.history.StreamAnswers {
		if answer.Stream == stream {
			end = max(end, answer.Sent.To)
		}
	}
	return end
}

func (r *runner) readStream(ctx context.Context, target *node, read StreamRead) error {
	numbers := r.queryNumbers(ctx, target, &read.Operation, fmt.Sprintf("SELECT id, payload FROM %s WHERE stream = %d AND id >= %d ORDER BY id",
		r.getStreamTable(), read.Stream, read.FirstOffset))
	for read.EndOffset = read.FirstOffset; len(numbers) >= 2; numbers = numbers[2:] {
		offset := numbers[0]
		if offset < read.EndOffset {
			read.Repeated = append(read.Repeated, offset)
		}
		if !hasRecord(offset) || numbers[1] != computePayload(read.Stream, offset) {
			read.Wrong = append(read.Wrong, offset)
		}
		for ; read.EndOffset <= offset; read.EndOffset++ {
			if read.EndOffset < offset && hasRecord(read.EndOffset) {
				read.Absent = append(read.Absent, read.EndOffset)
			}
		}
	}
	appendRecord(&r.recorder, &r.history.StreamReads, read)
	return read.getError()
}

func (r *runner) readRecentRecords(ctx context.Context, random *rand.Rand) {
	stream := random.Uint64N(streamCount)
	end := r.getSentEnd(stream)
	_ = r.readStream(ctx, chooseItem(random, r.nodes), StreamRead{Stream: stream, FirstOffset: end - min(end, readOffsetCount)}) // Check judges the reply.
}

func (r *runner) alterStreams(ctx context.Context, target *node, table, command string) error {
	_, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance, Text: "ALTER TABLE " + table + " " + command})
	return err
}

// moveStream is the operator, who also resumes the streams if a move is refused for their pause.
func (r *runner) moveStream(ctx context.Context, random *rand.Rand, table, quotedName string) {
	target := chooseItem(random, r.nodes)
	err := r.alterStreams(ctx, target, table, fmt.Sprintf("MOVE STREAM %s TO SHARD %d", quotedName, chooseItem(random, r.nodes).Shard))
	if random.IntN(4) == 0 || err != nil && strings.Contains(err.Error(), "paused") {
		_ = r.alterStreams(ctx, target, table, "RESUME STREAMS") // Check judges the reply.
	}
}

// checkFinalStreams sends each stream again from its start, as a producer with a new disk would, and then reads all of it.
func (r *runner) checkFinalStreams(ctx context.Context) error {
	if !r.hasStreams() {
		return nil
	}
	if err := r.waitUntil(ctx, func() error { return r.alterStreams(ctx, r.nodes[0], r.getStreamTable(), "RESUME STREAMS") }); err != nil {
		return err
	}
	for stream := range uint64(streamCount) {
		for p, end := (&producer{stream: stream}), r.getSentEnd(stream); p.gap.From < end; {
			if err := r.waitUntil(ctx, func() error { return r.sendStreamBatch(ctx, r.faultRandom, p, readOffsetCount) }); err != nil {
				return fmt.Errorf("send stream %d from offset %d: %w", stream, p.gap.From, err)
			}
		}
		if err := r.waitUntil(ctx, func() error { return r.readStream(ctx, r.nodes[0], StreamRead{Stream: stream, IsFinal: true}) }); err != nil {
			return err
		}
	}
	return nil
}
