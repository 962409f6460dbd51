package catalog

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/fanout"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

type call[Request, Response any] func(ctx context.Context, nodeName string, request *Request) (*Response, error)

// environment holds the calls to other nodes and the randomness. With Config, it is all that the simulator replaces.
type environment struct {
	report       call[reportRequest, consensus.Report]
	prepare      call[consensus.PrepareRequest, consensus.Report]
	accept       call[consensus.AcceptRequest, struct{}]
	fetch        call[fetchRequest, fetchResponse]
	notify       call[notifyRequest, struct{}]
	confirm      call[struct{}, confirmation]
	adopt        call[adoptRequest, adoptResponse]
	relayRestore call[restoreRelayRequest, shard.RestoreResponse]
	shareRestore call[struct{}, shard.RestoreResponse]
	reportGroup  call[fanout.Request[struct{}], []*consensus.Report]
	notifyGroup  call[fanout.Request[notifyRequest], []*struct{}]

	// isSuspected reports whether a call to the node has failed recently.
	isSuspected    func(nodeName string) bool
	generateJitter func(limit time.Duration) time.Duration
	generateID     func() uint64
	generateUUID   func() string
}

var (
	reportMethod  = peer.NewMethod[reportRequest, consensus.Report]("catalog.report")
	prepareMethod = peer.NewMethod[consensus.PrepareRequest, consensus.Report]("catalog.prepare")
	acceptMethod  = peer.NewMethod[consensus.AcceptRequest, struct{}]("catalog.accept")
	fetchMethod   = peer.NewMethod[fetchRequest, fetchResponse]("catalog.fetch")
	notifyMethod  = peer.NewMethod[notifyRequest, struct{}]("catalog.notify")
	confirmMethod = peer.NewMethod[struct{}, confirmation]("catalog.confirm")
	adoptMethod   = peer.NewMethod[adoptRequest, adoptResponse]("catalog.adopt")

	reportGroupMethod = peer.NewMethod[fanout.Request[struct{}], []*consensus.Report]("catalog.report_group")
	notifyGroupMethod = peer.NewMethod[fanout.Request[notifyRequest], []*struct{}]("catalog.notify_group")
)

func (c *Catalog) registerHandlers(server *peer.Server) {
	reportMethod.Handle(server, c.handleReport)
	prepareMethod.Handle(server, c.handlePrepare)
	acceptMethod.Handle(server, c.handleAccept)
	fetchMethod.Handle(server, c.handleFetch)
	notifyMethod.Handle(server, c.handleNotify)
	confirmMethod.Handle(server, c.handleConfirm)
	adoptMethod.Handle(server, c.handleAdopt)
	restoreRelayMethod.Handle(server, c.handleRestoreRelay)
	sharedRestoreMethod.Handle(server, c.handleSharedRestore)
	reportGroupMethod.Handle(server, c.handleReportGroup)
	notifyGroupMethod.Handle(server, c.handleNotifyGroup)
}

func newServerEnvironment(client *peer.Client) environment {
	return environment{
		report:       bindClient(reportMethod, client),
		prepare:      bindClient(prepareMethod, client),
		accept:       bindClient(acceptMethod, client),
		fetch:        bindClient(fetchMethod, client),
		notify:       bindClient(notifyMethod, client),
		confirm:      bindClient(confirmMethod, client),
		adopt:        bindClient(adoptMethod, client),
		relayRestore: bindClient(restoreRelayMethod, client),
		shareRestore: bindClient(sharedRestoreMethod, client),
		reportGroup:  bindClient(reportGroupMethod, client),
		notifyGroup:  bindClient(notifyGroupMethod, client),

		isSuspected: client.IsSuspected, generateJitter: rand.N[time.Duration], generateID: rand.Uint64, generateUUID: uuid.NewString,
	}
}

func bindClient[Request, Response any](method peer.Method[Request, Response], client *peer.Client) call[Request, Response] {
	return func(ctx context.Context, nodeName string, request *Request) (*Response, error) {
		return method.Call(ctx, client, nodeName, request)
	}
}
