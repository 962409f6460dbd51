package peer

import (
	"context"
	"errors"
	"fmt"
)

// openStream leaves the request in the output buffer.
func (c *Client) openStream(ctx context.Context, class Class, nodeName, methodName string, request any) (*Stream, error) {
	acquired, err := c.connectStream(ctx, class, nodeName)
	if err != nil {
		return nil, newTransportError(ctx, nodeName, err, true)
	}
	acquired.appendHeader(frameCall, timeoutBytes+len(methodName))
	acquired.output.Write(appendCall(ctx, acquired.output.AvailableBuffer(), methodName))
	if err := acquired.appendValue(frameMessage, request); err != nil {
		acquired.closeAndRecycle()
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	closeTransport := func() { _ = acquired.transport.Close() }
	stream := &Stream{ctx: ctx, connection: acquired, nodeName: nodeName, client: c, stopWatch: context.AfterFunc(ctx, closeTransport)}
	if acquired.endpoint != nil { // A session watches the address for its streams.
		stopCallWatch, stopAddressWatch := stream.stopWatch, context.AfterFunc(acquired.endpoint.ctx, closeTransport)
		stream.stopWatch = func() bool {
			isAddressCurrent := stopAddressWatch()
			return stopCallWatch() && isAddressCurrent
		}
	}
	return stream, nil
}

// connectStream returns the connection of one stream: over a pipe to the own node, within a session, or from the pool.
func (c *Client) connectStream(ctx context.Context, class Class, nodeName string) (opened *connection, err error) {
	node, err := c.findNode(ctx, nodeName)
	if err != nil {
		return nil, err
	}
	if local := c.config.LocalServer; local != nil && local.config.NodeName == nodeName {
		return local.openLocalStream()
	}
	if class == LinkClass {
		return c.acquireConnection(ctx, nodeName)
	}
	slot := node.selectSlot(class)
	slot.streamCount.Add(1)
	err = c.waitForSession(ctx, node, slot, streamProtocolVersion, func(s *session) bool {
		opened = s.registerStream(&slot.streamCount)
		return opened != nil
	})
	if err != nil {
		slot.streamCount.Add(-1)
	}
	if errors.Is(err, errEarlierRelease) {
		return c.acquireConnection(ctx, nodeName)
	}
	return opened, err
}
