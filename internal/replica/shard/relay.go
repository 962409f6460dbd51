package shard

import (
	"context"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// relayMethod makes the receiver call SubmitMethod on another replica, for a node that cannot reach that one.
var relayMethod = peer.NewMethod[relayRequest, replication.Reply]("group.relay")

type relayRequest struct {
	NodeName string
	Request  *SubmitRequest
}

// stageRelayMethod is the same for StageMethod.
var stageRelayMethod = peer.NewStreamMethod[stageRelayRequest]("group.relay_stage")

type stageRelayRequest struct {
	NodeName string
	Request  *StageRequest
}

// unstageRelayMethod is the same for UnstageMethod.
var unstageRelayMethod = peer.NewStreamMethod[stageRelayRequest]("group.relay_unstage")

// restoreRelayMethod is the same for RestoreMethod.
var restoreRelayMethod = peer.NewMethod[restoreRelayRequest, RestoreResponse]("group.relay_restore")

type restoreRelayRequest struct {
	NodeName string
	Request  *RestoreRequest
}

// HandleRelays lets other nodes reach a replica through server. A request is relayed at most once. It follows SetLocalReplica.
func (c *Client) HandleRelays(server *peer.Server) {
	delegateMethod.Handle(server, c.handleDelegation)
	relayMethod.Handle(server, func(ctx context.Context, relayed *relayRequest) (*replication.Reply, error) {
		return SubmitMethod.Call(ctx, c.peers, relayed.NodeName, relayed.Request)
	})
	stageRelayMethod.Handle(server, func(ctx context.Context, relayed *stageRelayRequest, source *peer.Stream) error {
		target, err := StageMethod.OpenBuffered(ctx, c.peers, relayed.NodeName, relayed.Request)
		if err != nil {
			return err
		}
		defer target.Close()
		for _, part := range relayed.Request.Parts {
			if _, err := io.CopyN(target, source, int64(part.SizeBytes)); err != nil {
				return err
			}
		}
		return target.Wait()
	})
	unstageRelayMethod.Handle(server, func(ctx context.Context, relayed *stageRelayRequest, _ *peer.Stream) error {
		return waitForStream(UnstageMethod.Open(ctx, c.peers, relayed.NodeName, relayed.Request))
	})
	restoreRelayMethod.Handle(server, func(ctx context.Context, relayed *restoreRelayRequest) (*RestoreResponse, error) {
		return RestoreMethod.Call(ctx, c.peers, relayed.NodeName, relayed.Request)
	})
}

// waitForStream returns the outcome of a stream that has no data, or err if it was not opened.
func waitForStream(stream *peer.Stream, err error) error {
	if err != nil {
		return err
	}
	defer stream.Close()
	return stream.Wait()
}

// callRestore probes the route first, because a restore has no duration after which its link can be suspected.
func (c *Client) callRestore(ctx context.Context, nodeName string, request *RestoreRequest) (*RestoreResponse, error) {
	probeStart := time.Now()
	relay := c.findRelay(nodeName)
	request.Elapsed += time.Since(probeStart)
	if relay != "" {
		return restoreRelayMethod.Call(ctx, c.peers, relay, &restoreRelayRequest{NodeName: nodeName, Request: request})
	}
	return RestoreMethod.Call(ctx, c.peers, nodeName, request)
}

// openStageStream opens StageMethod, through the relay of nodeName if it has one.
func (c *Client) openStageStream(ctx context.Context, nodeName string, request *StageRequest) (*peer.Stream, error) {
	relay, hasRelay := c.relays.Load(nodeName)
	if !hasRelay {
		return StageMethod.OpenBuffered(ctx, c.peers, nodeName, request)
	}
	c.startRouteCheck(nodeName)
	return stageRelayMethod.OpenBuffered(ctx, c.peers, relay.(string), &stageRelayRequest{NodeName: nodeName, Request: request})
}

// callLeader is callReplica, through the relay of leader if it has one.
func (c *Client) callLeader(ctx context.Context, leader string, request *SubmitRequest) (*replication.Reply, error) {
	relay, hasRelay := c.relays.Load(leader)
	if !hasRelay {
		return c.callReplica(ctx, leader, request)
	}
	c.startRouteCheck(leader)
	return relayMethod.Call(ctx, c.peers, relay.(string), &relayRequest{NodeName: leader, Request: request})
}

// startRouteCheck updates the relay of leader in the background, with discoveryTimeout between two checks.
func (c *Client) startRouteCheck(leader string) {
	if _, isRunning := c.routeChecks.LoadOrStore(leader, true); isRunning {
		return
	}
	go func() {
		defer c.routeChecks.Delete(leader)
		if relay := c.findRelay(leader); relay != "" {
			c.relays.Store(leader, relay)
		} else {
			c.relays.Delete(leader)
		}
		time.Sleep(discoveryTimeout)
	}()
}

// findRelay returns a replica through which leader answers, or "" if leader answers directly or not at all.
func (c *Client) findRelay(leader string) string {
	probe := &SubmitRequest{} // It names no table, so a busy group does not delay the answer.
	if isAnswered(c, SubmitMethod, leader, probe) {
		return ""
	}
	leaderNode, isKnown := c.topology.FindNode(leader)
	if !isKnown {
		return ""
	}
	for _, node := range c.topology.GetReplicas(leaderNode.Shard) {
		// The second direct probe tells a broken link from a leader that was paused during the first.
		if node.Name != leader && isAnswered(c, relayMethod, node.Name, &relayRequest{NodeName: leader, Request: probe}) &&
			!isAnswered(c, SubmitMethod, leader, probe) {
			return node.Name
		}
	}
	return ""
}

func isAnswered[Request any](c *Client, method peer.Method[Request, replication.Reply], nodeName string, request *Request) bool {
	ctx, cancel := context.WithTimeout(context.Background(), discoveryTimeout)
	defer cancel()
	_, err := method.Call(ctx, c.peers, nodeName, request)
	return err == nil
}
