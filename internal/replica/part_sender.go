package replica

import (
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// sendStepBytes of a part are verified before they are sent, so that they are still in the page cache.
	sendStepBytes = 2 << 20
	// The footer of a part lists its segments, and takes far less than minTailBytes and one byte in tailDivisor.
	minTailBytes, tailDivisor = 32 << 10, 4096
)

// partSender sends a fileHeader and the bytes of one file. journal/real-size.md has the measurements.
type partSender struct {
	stream     *peer.Stream
	filesystem vfs.FS
	path       string
	header     fileHeader // Offset advances with each step.
	source     vfs.File   // Nil until the header is sent. Until then, the file can be left out.
}

// sendPart sends only verified bytes in a first transfer, so that corruption is found here, where it can be repaired.
// The receiver verifies a resumed file, and after a failure starts it again.
func (s *partSender) sendPart(ctx context.Context, handle *part.File, request *fetchRequest, reportProgress func() error) error {
	summary, err := handle.Summary()
	if err != nil {
		return err
	}
	s.header.Checksum = summary.Checksum
	for _, suspended := range request.Suspended {
		if suspended.File == s.header.File && suspended.SizeBytes == summary.SizeBytes && suspended.Checksum == summary.Checksum {
			s.header = suspended
			return s.sendUntil(math.MaxUint64)
		}
	}
	if request.AcceptsTail && summary.SizeBytes > sendStepBytes {
		s.header.TailBytes = min(minTailBytes+summary.SizeBytes/tailDivisor, partstore.MaxTailBytes)
	}
	var verifiedBytes uint64
	err = handle.Verify(ctx, func(nextBytes int) (err error) {
		if verifiedBytes >= s.header.Offset+sendStepBytes {
			err = s.sendUntil(verifiedBytes - verifiedBytes%sendStepBytes)
		} else if s.source == nil {
			err = reportProgress()
		}
		verifiedBytes += uint64(nextBytes)
		return err
	})
	if err != nil {
		return err
	}
	return s.sendUntil(math.MaxUint64)
}

// sendUntil continues to offset, or to the end of the file.
func (s *partSender) sendUntil(offset uint64) error {
	if s.source == nil {
		if err := s.sendHeader(); err != nil {
			return err
		}
	}
	start := s.header.Offset
	s.header.Offset = min(offset, s.header.SizeBytes)
	return partstore.CopyFile(s.stream, s.source, int64(start), int64(s.header.Offset))
}

func (s *partSender) sendHeader() error {
	source, err := s.filesystem.Open(s.path)
	if err != nil {
		return err
	}
	s.source = source
	info, err := source.Stat()
	if err != nil {
		return err
	}
	s.header.SizeBytes = uint64(info.Size())
	if err := s.stream.Send(s.header); err != nil {
		return err
	}
	return partstore.CopyFile(s.stream, source, info.Size()-int64(s.header.TailBytes), info.Size())
}

func (s *partSender) close() error {
	if s.source == nil {
		return nil
	}
	return s.source.Close()
}
