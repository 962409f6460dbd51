package peer

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

// serverSession runs the calls that arrive on one multiplexed connection.
type serverSession struct {
	server      *Server
	multiplexer *multiplexer
	handlers    sync.WaitGroup

	mutex   sync.Mutex
	cancels map[uint64]context.CancelFunc // Of the running calls, by ID.
}

// serveSession returns when the connection has failed and its handlers have returned. cancel ends ctx.
func (s *Server) serveSession(ctx context.Context, cancel context.CancelFunc, c *connection) {
	served := &serverSession{server: s, multiplexer: newMultiplexer(c), cancels: map[uint64]context.CancelFunc{}}
	for served.serveMessage(ctx) == nil {
		continue
	}
	cancel()
	served.handlers.Wait()
}

func (s *serverSession) serveMessage(ctx context.Context) error {
	kind, callID, body, err := s.multiplexer.receiveMessage()
	switch {
	case err != nil:
		return err
	case s.multiplexer.connection.version < s.server.getMinVersion():
		return fmt.Errorf("protocol version %d is excluded", s.multiplexer.connection.version)
	case kind == frameCall:
		return s.startCall(ctx, callID, body)
	case kind == frameEnd:
		s.cancelCall(callID)
	case kind == framePing:
		s.handlers.Go(func() { s.multiplexer.sendFrame(framePing, 0, nil, true) })
	default:
		return fmt.Errorf("unexpected frame kind %d", kind)
	}
	releaseBuffer(body)
	return nil
}

// splitRequest parses the message of Client.callMethod.
func splitRequest(body []byte) (request []byte, methodName string, timeout time.Duration, err error) {
	end := len(body) - 1
	if end < 0 || int(body[end]) > end {
		return nil, "", 0, fmt.Errorf("request of %d bytes is shorter than its trailer", len(body))
	}
	start := end - int(body[end])
	methodName, timeout, err = parseCall(body[start:end])
	return body[:start], methodName, timeout, err
}

func (s *serverSession) startCall(connectionContext context.Context, callID uint64, body *bytes.Buffer) error {
	request, methodName, timeout, err := splitRequest(body.Bytes())
	if err != nil {
		return err
	}
	ctx, cancel := newCallContext(connectionContext, timeout)
	s.mutex.Lock()
	s.cancels[callID] = cancel
	s.mutex.Unlock()
	s.handlers.Add(1)
	cores.Go(func() {
		defer s.handlers.Done()
		defer s.cancelCall(callID)
		defer releaseBuffer(body)
		result := s.server.runHandler(methodName, true, func(h handler) error {
			response, err := h.serveCall(ctx, request)
			if err != nil {
				return err
			}
			body.Reset()
			return encodeMessage(body, response)
		})
		// The caller must see its own timeout or a transport failure, and not the handler's cancellation.
		if ctx.Err() != nil || s.server.ctx.Err() != nil {
			return
		}
		kind := frameMessage
		if result != nil {
			kind = frameEnd
			body.Reset()
			_ = encodeMessage(body, result) // The caller reports an empty body as a transport failure.
		}
		_, _ = s.multiplexer.sendMessage(connectionContext, kind, callID, body.Bytes(), true) // It fails only with the connection.
	})
	return nil
}

func (s *serverSession) cancelCall(callID uint64) {
	s.mutex.Lock()
	cancel := s.cancels[callID]
	delete(s.cancels, callID)
	s.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}
