package native

import (
	"lodestone.example/lodestone.git/internal/format/vectorpool"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/node/engine"
	"lodestone.example/lodestone.git/internal/node/server/relay"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// relayBlocks receives the Data packets of insert, and offers them to a replica of its shard. Only decoding finds the end
// of a block, so the blocks are decoded and discarded. If no replica answers, the packets can be read again from their start.
func (s *statement) relayBlocks(session *engine.Session, insert *ingest.Insert, acknowledger *blockAcknowledger) (isAnswered bool, err error) {
	reader := s.packets.reader
	prefix, _ := reader.Peek(reader.Buffered()) // Buffered bytes are available.
	s.recorder = relay.NewRecorder(prefix, s.input.source, 0)
	s.input.source = s.recorder
	err = s.readBlocks(acknowledger, func(fields []column.Field, block *column.Block) {
		for index, vector := range block.Vectors {
			vectorpool.Put(vector, fields[index].Type)
		}
		s.admission.DiscardPending()
	})
	if !s.recorder.IsFull() {
		if err != nil {
			return false, err
		}
		if err := s.recordBatchCounts(); err != nil {
			return false, err
		}
		packets, input := s.recorder.GetBytes(), relay.Input{NativeRevision: s.revision, HasFrames: s.query.isCompressed}
		if s.server.config.Relay.Send(s.ctx, insert, s.admission, session, input, packets[:len(packets)-reader.Buffered()]) {
			return true, nil
		}
	}
	s.packets.err, s.input.source = nil, s.recorder.Rewind()
	reader.Reset(&s.input)
	return false, nil
}

// finishInput makes the connection read its socket again.
func (s *statement) finishInput() {
	if s.recorder != nil {
		// The bytes after the last Data packet have been in the buffer together, so they fit again.
		_, _ = s.packets.reader.Peek(s.packets.reader.Buffered() + s.recorder.CountUnread())
		s.recorder.Release()
	}
	s.input.source = s.socket
}
