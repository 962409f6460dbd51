package catalog

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/replica/peer"
)

// environment supplies the calls to other nodes and the randomness. With Config, it is all that the simulator replaces.
type environment interface {
	fetch(ctx context.Context, nodeName string, request *fetchRequest) (*delta, error)
	notify(ctx context.Context, nodeName string, request *notifyRequest) error
	// IsSuspected reports whether a call to the node has failed recently.
	IsSuspected(nodeName string) bool
	generateJitter(limit time.Duration) time.Duration
	generateUUID() string
}

var (
	fetchMethod  = peer.NewMethod[fetchRequest, delta]("catalog.fetch")
	notifyMethod = peer.NewMethod[notifyRequest, struct{}]("catalog.notify")
)

type serverEnvironment struct{ *peer.Client }

func (e serverEnvironment) fetch(ctx context.Context, nodeName string, request *fetchRequest) (*delta, error) {
	return fetchMethod.Call(ctx, e.Client, nodeName, request)
}

func (e serverEnvironment) notify(ctx context.Context, nodeName string, request *notifyRequest) error {
	_, err := notifyMethod.Call(ctx, e.Client, nodeName, request)
	return err
}

func (serverEnvironment) generateJitter(limit time.Duration) time.Duration { return rand.N(limit) }

func (serverEnvironment) generateUUID() string { return uuid.NewString() }
