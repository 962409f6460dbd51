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
	server        *Server
	multiplexer   *multiplexer
	remoteAddress string
	handlers      sync.WaitGroup

	mutex   sync.Mutex
	cancels map[uint64]context.CancelFunc // Of the running calls, by ID.
}

// serveSession returns when the connection has failed and its handlers have returned. cancel ends ctx.
func (s *Server) serveSession(ctx context.Context, cancel context.CancelFunc, c *connection, remoteAddress string) {
	served := &serverSession{server: s, remoteAddress: remoteAddress, multiplexer: newMultiplexer(c), cancels: map[uint64]context.CancelFunc{}}
	if c.class == InsertClass {
		defer s.inputBudget.trackSession(served.multiplexer)()
	}
	var err error
	for err == nil {
		err = served.serveFrame(ctx)
	}
	cancel()
	for _, stream := range served.multiplexer.failStreams(err) {
		_ = stream.Close()
	}
	served.handlers.Wait()
}

func (s *serverSession) serveFrame(ctx context.Context) error {
	kind, callID, body, err := s.multiplexer.receiveFrame()
	switch {
	case err != nil || body == nil:
		return err
	case s.multiplexer.connection.version < s.server.getMinVersion():
		return fmt.Errorf("protocol version %d is excluded", s.multiplexer.connection.version)
	case kind == frameCall:
		return s.startCall(ctx, callID, body)
	case kind == frameOpen:
		err = s.openStream(ctx, callID)
	case kind == frameEnd:
		s.cancelCall(callID)
		if stream := s.multiplexer.findStream(callID); stream != nil {
			stream.endRemotely(errStreamReset)
			_ = stream.Close()
		}
	case kind == framePing:
		s.multiplexer.sendFrame(framePing, 0, nil)
	default:
		return fmt.Errorf("unexpected frame kind %d", kind)
	}
	releaseBuffer(body)
	return err
}

// openStream adds a stream. Its handler starts with the first input, so that it does not have to wait for the request.
func (s *serverSession) openStream(connectionContext context.Context, callID uint64) error {
	ctx, cancel := context.WithCancel(connectionContext)
	stream := newSessionStream(s.multiplexer, callID, true)
	if s.multiplexer.connection.class == InsertClass {
		stream.budget = &s.server.inputBudget
	}
	stream.onClose = func(needsCancelFrame bool) {
		if cancel(); needsCancelFrame {
			s.multiplexer.sendFrame(frameEnd, callID, nil)
		}
	}
	stream.onInput = func() {
		s.handlers.Add(1)
		cores.Go(func() {
			defer s.handlers.Done()
			c := newConnection(stream)
			c.version = s.multiplexer.connection.version
			s.server.serveSingleStream(ctx, c, s.remoteAddress, func() { stream.isLastWrite = true })
		})
	}
	if !s.multiplexer.addStream(stream) {
		cancel()
		return fmt.Errorf("stream %d is opened twice", callID)
	}
	stream.applyCallerWindow()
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
		_ = s.multiplexer.sendMessage(connectionContext, kind, callID, body.Bytes()) // It fails only with the connection.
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
